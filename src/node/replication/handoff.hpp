#pragma once

#include <functional>
#include <map>
#include <set>

#include "node/replication/offer_sender.hpp"
#include "node/replication/section_tracker.hpp"
#include "node/replication/source_announcer.hpp"

namespace larkspur::replication {

// Pushes the chunks that no peer can fetch from this node: those outside its known range, and all
// while it has no positions. It lists their sections periodically, and offers each chunk to the
// nodes that have become its members since. That can take days, so readers find the node meanwhile
// through its SourceAnnouncer.
class Handoff {
 public:
  Handoff(ReplicationContext context, ChunkStore& store, OfferSender& sender);

  // Returns whether the members of every such chunk have confirmed it.
  bool is_complete() const { return is_complete_; }

 private:
  struct Scan {
    std::optional<ChunkAddress> last_address;
    bool is_finished = false;
  };
  struct Section {
    // Its members have the chunks that `first_scan` has passed, except `failed_ids`.
    placement::SectionView confirmed_view;
    std::set<NodeId> failed_ids;
    Scan first_scan;
    TimePoint listing_time;
    uint64_t chunk_count = 0;    // At the last pass.
    bool is_rescan_due = false;  // The store has gained chunks since `first_scan` began.

    bool is_confirmed() const {
      return first_scan.is_finished && failed_ids.empty() && !is_rescan_due;
    }
  };
  using TargetSelector = std::function<std::vector<RecordPtr>(const ChunkAddress&)>;

  Task<> run_passes();
  // Has each section scanned again that has gained chunks.
  Task<Result<>> follow_store(std::vector<AddressRange> ranges);
  // Returns the sections that have such chunks.
  Task<Result<std::vector<AddressRange>>> list_sections();
  // Lists the section, and makes the offers to its new members and to those that have failed.
  Task<Result<>> follow_changes(AddressRange range, Section& section);
  // Offers further chunks to all their members. It pauses after `duration`, because a large store
  // takes longer than a change may wait.
  Task<Result<>> continue_first_scan(AddressRange range, Section& section, Duration duration);
  Task<Result<>> offer_next_chunks(AddressRange range, Scan& scan, TargetSelector select_targets,
                                   std::set<NodeId>& failed_ids);

  ReplicationContext context_;
  ChunkStore& store_;
  OfferSender& sender_;
  SourceAnnouncer announcer_{context_, store_, sender_};
  std::map<AddressRange, Section> sections_;
  uint64_t recovery_count_ = 0;  // Of the store, at the last pass.
  bool is_complete_ = false;
  TaskScope tasks_;
};

}  // namespace larkspur::replication
