#pragma once

#include <optional>
#include <string>

#include "common/protocol/chunk_store.hpp"
#include "common/protocol/node_record.hpp"
#include "common/rpc/transport.hpp"
#include "node/membership/router.hpp"
#include "node/replication/replication_status.hpp"

namespace larkspur {

// Counters since the start of the node.
struct ChunkServiceStatistics {
  uint64_t quote_count = 0;
  uint64_t receipt_count = 0;
  uint64_t forwarded_chunk_count = 0;
  uint64_t failed_forward_count = 0;  // Repair completes these copies.
  uint64_t served_chunk_count = 0;
  uint64_t possession_proof_count = 0;
};

struct NodeStatus {
  RecordPtr record;  // The node's id, endpoint, state and positions.
  std::string state_reason;
  std::string undialable_reason;       // Empty if other nodes can dial this one.
  bool has_one_way_admission = false;  // See Membership::check_mutual_admission.
  bool is_log_replica = false;
  Amount price;
  StoreUsage usage;
  ReplicationStatus replication;
  RoutingStatistics routing;
  ChunkServiceStatistics chunk_service;
  TransportStatistics transport;
};

}  // namespace larkspur
