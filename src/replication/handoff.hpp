#pragma once

#include <map>
#include <set>

#include "replication/offer_sender.hpp"
#include "replication/section_tracker.hpp"

namespace larkspur::replication {

// Pushes the chunks that no peer can fetch from this node: those outside its known range, and all
// while it has no positions. It lists their sections periodically, and offers each chunk to the
// nodes that have become its members since.
class Handoff {
 public:
  Handoff(ReplicationContext context, ChunkStore& store, OfferSender& sender);

  // Returns whether the members of every such chunk have confirmed it.
  bool is_complete() const { return is_complete_; }

 private:
  struct Section {
    placement::SectionView confirmed_view;  // Its members have the chunks, except `failed_ids`.
    std::set<NodeId> failed_ids;
    TimePoint listing_time;
  };

  Task<> run_passes();
  // Returns the sections that have such chunks.
  Task<Result<std::vector<AddressRange>>> list_sections();
  Task<Result<>> offer_section(AddressRange range, Section& section);

  ReplicationContext context_;
  ChunkStore& store_;
  OfferSender& sender_;
  std::map<AddressRange, Section> sections_;
  bool is_complete_ = false;
  TaskScope tasks_;
};

}  // namespace larkspur::replication
