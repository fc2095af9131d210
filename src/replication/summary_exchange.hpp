#pragma once

#include <vector>

#include "replication/fetcher.hpp"
#include "replication/remote_index_client.hpp"

namespace larkspur::replication {

// What a peer says that it stores in a pattern.
struct PeerSummary {
  RecordPtr peer;
  RangeSummary summary;
};

// The comparison of one pattern with some peers.
struct Comparison {
  placement::KeyPattern pattern;
  RangeSummary own_summary;
  std::vector<PeerSummary> differing;  // The peers that may store a chunk that this node lacks.
  std::vector<NodeId> unanswered_ids;  // The peers that could not be compared.

  // Returns a lower bound of what this node lacks.
  FetchProgress estimate_deficit() const;
  // Estimates the copies of the rarest missing chunk by the number of peers that have the most.
  size_t estimate_copy_count() const;
  void add_answer(const RecordPtr& peer, const RangeSummary& summary);
};

struct SummaryQuery {
  placement::KeyPattern pattern;
  std::vector<RecordPtr> peers;
};

// Returns one Comparison per item. The patterns for one peer share a request.
Task<std::vector<Comparison>> exchange_summaries(EventLoop& loop, ChunkStore& store,
                                                 RemoteIndexClient& remote_index,
                                                 std::vector<SummaryQuery> items);

}  // namespace larkspur::replication
