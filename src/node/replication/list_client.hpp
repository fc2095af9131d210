#pragma once

#include "common/rpc/replication_rpc.hpp"
#include "node/placement/chunk_list.hpp"
#include "node/replication/attestation_state.hpp"
#include "node/replication/source_tracker.hpp"

namespace larkspur::replication {

// Asks peers for the lists that they keep for this node. A failure or a malformed answer suspends
// the peer.
class ListClient {
 public:
  struct Comparison {
    // In key order. Absent if the request's known_fingerprint is current.
    std::optional<std::vector<placement::ListSummary>> summaries;
    PeerReport report;
  };
  struct Entry : ChunkEntry {
    bool is_night_member = false;  // In the view of the peer; see placement::Duty.
  };
  struct Listing {
    std::vector<Entry> missing_entries;
    bool is_complete = false;
    Position last_position = 0;  // Of the last listed address.
    uint64_t fingerprint = 0;    // The sum over the lists, if the listing is complete.
  };

  ListClient(ReplicationContext context, ChunkStore& store, SourceTracker& sources)
      : context_(context), store_(store), sources_(sources) {}

  // Returns only summaries in the known range of `view`.
  Task<Result<Comparison>> compare_lists(RecordPtr peer, wire::CompareListsRequest request,
                                         placement::ViewPtr view);
  // Returns the first chunks of the lists of `keys`, from `first_position`, that the own store
  // lacks.
  Task<Result<Listing>> list_missing_chunks(RecordPtr peer, std::vector<placement::ListKey> keys,
                                            Position first_position, placement::ViewPtr view);

 private:
  template <typename Request>
  Task<Result<ResponseOf<Request>>> query_peer(RecordPtr peer, Request request);
  // Appends those of `entries`, which are ascending, that the own store lacks.
  Task<Result<>> append_missing_entries(std::vector<Entry> entries,
                                        const placement::SectionView& view,
                                        std::vector<Entry>& missing_entries);
  std::unexpected<Error> reject_answer(const NodeId& id, std::string_view reason);

  ReplicationContext context_;
  ChunkStore& store_;
  SourceTracker& sources_;
};

}  // namespace larkspur::replication
