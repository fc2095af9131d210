#pragma once

#include "membership/membership.hpp"
#include "node/forward_links.hpp"
#include "node/node_status.hpp"
#include "node/replicator.hpp"
#include "rpc/network_context.hpp"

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
