#pragma once

#include <span>
#include <vector>

#include "dht/record_index.hpp"
#include "dht/records.hpp"

// Both ends of one FindNodes exchange.
namespace larkspur::dht {

inline constexpr size_t kMaxListedCount = 40;
// The number of nearest nodes for which an authoritative reply is complete.
inline constexpr size_t kCoreCount = 7;

struct NodeListing {
  RecordPtr responder;  // Its current record.
  std::vector<RecordPtr> records;
  bool is_authoritative = false;
};

// Asks one node. `responder` is its record, or null for a bootstrap endpoint. The reply does not
// repeat `known_records`.
Task<Result<NodeListing>> query_node(NetworkContext context, Destination destination,
                                     RecordPtr responder, Query query,
                                     std::vector<RecordPtr> known_records, Duration timeout);

Result<Query> decode_query(const wire::FindNodesRequest& request,
                           const NetworkParameters& parameters);
wire::FindNodesResponse encode_listing(const wire::FindNodesRequest& request,
                                       const NodeListing& listing);

}  // namespace larkspur::dht
