#pragma once

#include <map>

#include "core/moving_average.hpp"
#include "core/semaphore.hpp"
#include "protocol/types.hpp"

namespace larkspur::node {

// A coordinator's forwards by receiver. A forward holds a payload from the node's pool, so this
// bounds how many payloads one slow or silent receiver can hold, and for how long.
class ForwardLinks {
  struct Link;

 public:
  // One forward to one receiver, over all its attempts.
  class Forward {
   public:
    Forward(ForwardLinks& links, const NodeId& receiver_id);
    Forward(const Forward&) = delete;
    ~Forward();

    // Waits for one of the receiver's transfer slots, and keeps it.
    Task<> acquire_slot();
    bool has_slot() const { return slot_time_.has_value(); }
    // Call it if the duration of this forward shows the receiver's speed, and not this node's.
    void exclude_from_typical_duration() { is_typical_ = false; }
    void record_success();
    // Returns whether the receiver is stalled, and this forward has no slot or has had it too long.
    bool is_stuck() const;

   private:
    ForwardLinks& links_;
    NodeId receiver_id_;
    Link& link_;
    Semaphore::Permit slot_;
    std::optional<TimePoint> slot_time_;
    bool is_successful_ = false;
    bool is_typical_ = true;
  };

  // Until a forward has been measured, the uplink counts as slow.
  explicit ForwardLinks(EventLoop& loop) : loop_(loop), duration_(1500ms) {}

  // Returns whether no forward to the receiver has succeeded for unusually long.
  bool is_stalled(const NodeId& receiver_id) const;
  Duration get_typical_duration() const { return duration_.get_value(); }
  // Returns nothing after an hour without a success, so that clients try a once slow node again.
  std::optional<Duration> find_recent_duration() const;

 private:
  // Exists while a forward is pending, and for a while after a failed one.
  struct Link {
    Semaphore slots;
    TimePoint progress_time;
    size_t forward_count = 0;
  };

  Link& open_link(const NodeId& receiver_id);
  bool is_overdue(TimePoint start_time) const;

  EventLoop& loop_;
  MovingAverage duration_;
  std::optional<TimePoint> success_time_;
  std::map<NodeId, Link> links_;
};

}  // namespace larkspur::node
