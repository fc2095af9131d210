#pragma once

#include "node/forward_links.hpp"
#include "node/node_status.hpp"
#include "protocol/network_context.hpp"
#include "replication/replicator.hpp"
#include "routing/membership.hpp"

namespace larkspur::node {

// What the chunk services of one node share. Cheap to copy.
struct ServiceContext : NetworkContext {
  const NodeIdentity& identity;
  Membership& membership;
  Replicator& replicator;
  const ChunkStore& store;
  ChunkServiceStatistics& statistics;
  ForwardLinks& forward_links;

  // A timeout is not reported, because this node's own uplink may have caused it.
  void report_call_error(const NodeId& peer_id, const Error& error) const {
    if (!error.is_answer && error.code == ErrorCode::kConnectionFailed) {
      membership.report_failure(peer_id);
    }
  }
};

}  // namespace larkspur::node
