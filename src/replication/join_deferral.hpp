#pragma once

#include "replication/replication_context.hpp"

namespace larkspur::replication {

// Defers the copies that this node would hold only until nearer syncing nodes are active. Without
// it, each joiner of a mass join fetches the share of one of the few active nodes.
//
// The nodes nearest to an address among the active ones never defer it. So a joiner cannot displace
// the only copy, and the final holders find the chunk in the active group. See
// journal/mass-join.md.
class JoinDeferral {
 public:
  explicit JoinDeferral(ReplicationContext context) : context_(context) {}

  // Only a node that is joining or has just joined defers, so the others repair failures at once.
  void record_own_activation();
  // Extends a running deferral, because the nearer nodes are still becoming active.
  void record_group_change();
  // Returns when the deferral ends unless groups change again. Joiners may never become active.
  TimePoint get_end_time() const;
  bool is_deferred(const ChunkAddress& address) const;

 private:
  ReplicationContext context_;
  TimePoint end_time_;
};

}  // namespace larkspur::replication
