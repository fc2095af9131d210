#pragma once

#include <map>

#include "core/condition.hpp"
#include "core/task.hpp"
#include "protocol/types.hpp"

namespace larkspur::node {

// A coordinator's forwards by receiver. A forward holds a payload from the node's pool, so this
// bounds how many payloads one slow or silent receiver can hold.
class ForwardLinks {
 public:
  // One forward to one receiver, over all its attempts.
  class Forward {
   public:
    Forward(ForwardLinks& links, const NodeId& receiver_id);
    Forward(const Forward&) = delete;
    ~Forward();

    // Returns whether this forward now has one of the receiver's transfer slots.
    Task<bool> acquire_slot(Duration timeout);
    void record_success();

   private:
    ForwardLinks& links_;
    NodeId receiver_id_;
    bool has_slot_ = false;
    bool is_successful_ = false;
  };

  explicit ForwardLinks(EventLoop& loop) : loop_(loop) {}

  // Returns whether no forward to the receiver has succeeded for too long.
  bool is_stalled(const NodeId& receiver_id) const;

 private:
  // Exists while a forward is pending, and after a failed one.
  struct Link {
    explicit Link(EventLoop& loop) : progress_time(loop.get_time()), slot_released(loop) {}
    size_t forward_count = 0;
    size_t used_slot_count = 0;
    TimePoint progress_time;
    Condition slot_released;
  };

  EventLoop& loop_;
  std::map<NodeId, Link> links_;
};

}  // namespace larkspur::node
