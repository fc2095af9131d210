#pragma once

#include "protocol/network_context.hpp"
#include "protocol/rpc.hpp"
#include "replication/replication_status.hpp"
#include "routing/membership.hpp"

namespace larkspur::replication {

// What every part of replication is constructed with. Cheap to copy.
struct ReplicationContext : NetworkContext {
  Membership& membership;
  ReplicationCounters& counters;

  TimePoint get_time() const { return loop.get_time(); }
  NodeId get_own_id() const { return membership.get_own_record()->id; }
};

}  // namespace larkspur::replication
