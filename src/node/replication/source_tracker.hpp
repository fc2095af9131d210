#pragma once

#include "common/rpc/peer_health.hpp"
#include "node/replication/replication_context.hpp"
#include "node/replication/timing.hpp"

namespace larkspur::replication {

// What repair knows about the peers that it has recently asked. A peer that fails or lies is
// suspended for a growing time, so that it cannot stall repair. It keeps its rank and its entry in
// the routing table.
class SourceTracker {
 public:
  struct Source : PeerHealth {
    Source() : PeerHealth({kMinPeerBackoff, kMaxPeerBackoff}) {}
    std::optional<TimePoint> request_time;  // Of the first fetch since it last delivered a chunk.
    int busy_count = 0;                     // Since then too.
    TimePoint decline_deadline;
  };

  explicit SourceTracker(ReplicationContext context) : context_(context) {}

  const Source& get_source(uint64_t id_prefix) const { return sources_.get_health(id_prefix); }
  // Returns whether the peer has failed or was busy, and should get no request now.
  bool is_backing_off(uint64_t id_prefix) const {
    return get_source(id_prefix).is_backing_off(context_.get_time());
  }
  // The same, but only after a failure.
  bool is_suspended(uint64_t id_prefix) const {
    return get_source(id_prefix).get_failure_count() > 0 && is_backing_off(id_prefix);
  }
  bool is_suspended(const NodeId& id) const { return is_suspended(id.get_prefix()); }
  // Returns whether the peer has delivered no chunk for kTransferIdleTimeout, despite a request.
  bool is_stalled(uint64_t id_prefix) const;
  // Returns whether the peer has asked for a long pause, which yields to a lack of other sources.
  bool has_declined(uint64_t id_prefix) const {
    return context_.get_time() < get_source(id_prefix).decline_deadline;
  }

  void record_request(const NodeId& id);
  void record_transfer(const NodeId& id, Duration duration);
  // A peer that stays busy fails only if it is the only source of a chunk.
  void record_busy(const NodeId& id, const Error& error, bool is_only_source);
  // Also reports the peer to routing if `error` shows that it cannot be dialled.
  void record_failure(const NodeId& id, const Error& error);

 private:
  static constexpr size_t kCapacity = 1024;

  ReplicationContext context_;
  PeerHealthTable<uint64_t, Source> sources_{kCapacity};
};

}  // namespace larkspur::replication
