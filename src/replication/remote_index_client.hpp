#pragma once

#include <vector>

#include "placement/key_pattern.hpp"
#include "protocol/chunk_store.hpp"
#include "replication/source_tracker.hpp"
#include "rpc/replication_rpc.hpp"

namespace larkspur::replication {

Result<placement::KeyPattern> decode_pattern(const wire::KeyPattern& pattern);
wire::PatternSummary encode_summary(const RangeSummary& summary);

// Queries the chunk indexes of peers. A failure or a malformed answer suspends the peer, and a
// query of a suspended peer fails at once.
class RemoteIndexClient {
 public:
  static constexpr Duration kTimeout = 8s;

  RemoteIndexClient(ReplicationContext context, SourceTracker& sources)
      : context_(context), sources_(sources) {}

  // Returns one summary per pattern. `own_counts` is empty or has one chunk count per pattern.
  Task<Result<std::vector<RangeSummary>>> summarize_patterns(
      RecordPtr peer, std::vector<placement::KeyPattern> patterns,
      std::vector<uint64_t> own_counts = {});
  // Returns at most kMaxListedAddressCount ascending addresses that match `pattern`.
  Task<Result<std::vector<ChunkAddress>>> list_pattern(RecordPtr peer,
                                                       placement::KeyPattern pattern);
  // Suspends a peer whose answers contradict each other, and returns the error.
  std::unexpected<Error> reject_answer(const NodeId& id, std::string_view reason);

 private:
  template <typename Request>
  Task<Result<ResponseOf<Request>>> query_peer(RecordPtr peer, Request request);

  ReplicationContext context_;
  SourceTracker& sources_;
};

}  // namespace larkspur::replication
