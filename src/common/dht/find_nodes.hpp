#pragma once

#include <map>
#include <span>
#include <vector>

#include "common/core/task_scope.hpp"
#include "common/dht/record_index.hpp"
#include "common/dht/records.hpp"

// Both ends of the FindNodes exchange.
namespace larkspur::dht {

inline constexpr size_t kMaxListedCount = 40;
// A listing has at least this many nodes that are not relayed, beyond its `count` if necessary.
inline constexpr size_t kMinListedHopCount = 3;

// One node's answer for one target.
struct NodeListing {
  RecordPtr responder;  // Its current record.
  std::vector<RecordPtr> records;
  bool is_authoritative = false;
};

// Sends the concurrent queries for one node in one call.
class QueryBatcher {
 public:
  explicit QueryBatcher(NetworkContext context) : context_(context), calls_(context.loop) {}

  // Asks one node. `responder` is its record, or null for a bootstrap endpoint. The reply does not
  // repeat `known_records`. A batch has the `timeout` of its first query.
  Task<Result<NodeListing>> query_node(Destination destination, RecordPtr responder, Query query,
                                       std::vector<RecordPtr> known_records, Duration timeout);

  uint64_t get_call_count() const { return call_count_; }

 private:
  struct Batch;
  using BatchKey =
      std::tuple<Endpoint, std::optional<PublicKey>, size_t, PositionSet, FailureDomain>;

  Task<Result<std::vector<NodeListing>>> send_batch(BatchKey key, std::shared_ptr<Batch> batch,
                                                    Destination destination, Duration timeout);

  NetworkContext context_;
  uint64_t call_count_ = 0;
  std::map<BatchKey, std::shared_ptr<Batch>> open_batches_;
  TaskScope calls_;
};

Result<std::vector<Query>> decode_queries(const wire::FindNodesRequest& request,
                                          const NetworkParameters& parameters);
// `listings` has one element for each query.
wire::FindNodesResponse encode_listings(const wire::FindNodesRequest& request,
                                        std::span<const NodeListing> listings);

}  // namespace larkspur::dht
