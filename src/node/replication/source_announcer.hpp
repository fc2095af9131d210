#pragma once

#include <map>
#include <set>

#include "common/core/task_scope.hpp"
#include "common/dht/source_coverage.hpp"
#include "node/replication/offer_sender.hpp"

namespace larkspur::replication {

// Keeps this node listed as a source in each section of its chunks whose nodes may not have it in
// their tables: all other sections, and its own while it has no positions. If no reader can reach
// the node, it pushes the chunks that readers search for, ahead of its Handoff.
class SourceAnnouncer {
 public:
  SourceAnnouncer(ReplicationContext context, ChunkStore& store, OfferSender& sender);

 private:
  // An accepted announcement. A directory node with another record may have restarted.
  struct Listing {
    uint64_t directory_sequence = 0;
    uint64_t own_sequence = 0;
    TimePoint renewal_time;
  };
  using Listings = std::map<NodeId, Listing>;

  Task<> run_passes();
  Task<> update_sections();
  Task<> announce_section(AddressRange section, Listings& listings);
  Task<dht::SourceCoverage> compute_coverage(AddressRange section);
  Task<> send_announcement(RecordPtr directory, dht::SourceCoverage coverage, Listing& listing);
  Task<> push_requested_chunks();
  Task<> push_chunk(ChunkAddress address);

  ReplicationContext context_;
  ChunkStore& store_;
  OfferSender& sender_;
  std::map<AddressRange, Listings> sections_;
  std::set<ChunkAddress> requested_addresses_;  // Stored here, and waiting for their push.
  uint64_t own_sequence_ = 0;                   // At the start of the last pass.
  uint64_t recovery_count_ = 0;                 // Of the store, at that time too.
  bool has_changed_ = false;                    // Whether that pass found new directory nodes.
  Condition own_record_changed_;
  Condition chunk_requested_;
  TaskScope tasks_;
};

}  // namespace larkspur::replication
