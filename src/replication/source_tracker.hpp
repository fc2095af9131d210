#pragma once

#include <map>
#include <optional>

#include "replication/replication_context.hpp"

namespace larkspur::replication {

// What repair knows about the peers that it has recently asked. A peer that fails or lies is
// suspended for a growing time, so that it cannot stall repair. It keeps its rank and its entry in
// the routing table.
class SourceTracker {
 public:
  explicit SourceTracker(ReplicationContext context) : context_(context) {}

  bool is_suspended(const NodeId& id) const;
  // Returns the expected wait for one more chunk from the peer, or nothing if it takes no further
  // request now. An untried peer costs nothing, so every source is tried.
  std::optional<Duration> get_transfer_cost(const NodeId& id) const;

  void start_transfer(const NodeId& id) { ++get_source(id).transfer_count; }
  void end_transfer(const NodeId& id) { --get_source(id).transfer_count; }
  void record_success(const NodeId& id, Duration duration);
  // A peer that stays busy is suspended only when the caller has no alternative to wait for.
  void record_busy(const NodeId& id, Duration retry_delay, bool has_alternative);
  // Records that the peer did not supply a chunk that it had listed. Disks cause that too.
  void record_refusal(const NodeId& id);
  // Suspends the peer, and reports it to routing if `error` shows that it cannot be dialled.
  void record_failure(const NodeId& id, const Error& error);

  void remove_idle_sources();

 private:
  struct Source {
    TimePoint update_time;
    TimePoint suspension_end;
    TimePoint retry_time;
    std::optional<TimePoint> busy_start;
    std::optional<Duration> mean_duration;
    int transfer_count = 0;
    int refusal_count = 0;
    int suspension_count = 0;
  };

  Source& get_source(const NodeId& id);
  void suspend_source(const NodeId& id);

  ReplicationContext context_;
  std::map<NodeId, Source> sources_;
};

}  // namespace larkspur::replication
