#pragma once

#include "common/rpc/network_context.hpp"
#include "common/rpc/rpc.hpp"
#include "node/membership/membership.hpp"
#include "node/replication/replication_status.hpp"

namespace larkspur::replication {

// What every part of replication is constructed with. Cheap to copy.
struct ReplicationContext : NetworkContext {
  Membership& membership;
  ReplicationCounters& counters;

  TimePoint get_time() const { return loop.get_time(); }
  NodeId get_own_id() const { return membership.get_own_record()->id; }
};

}  // namespace larkspur::replication
