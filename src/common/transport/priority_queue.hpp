#pragma once

#include "common/rpc/transport.hpp"
#include "common/transport/intrusive_list.hpp"

namespace larkspur::transport {

// The order of payloads: client and urgent repair elements take turns, and background ones yield
// to both. kControl counts as kClient.
template <typename T>
class PriorityQueue {
 public:
  IntrusiveList<T>& get_list(Priority priority) { return this->*select_list(priority); }
  const IntrusiveList<T>& get_list(Priority priority) const { return this->*select_list(priority); }

  bool is_empty() const { return get_list(get_top_priority()).empty(); }
  // Returns kBackground for an empty queue.
  Priority get_top_priority() const {
    if (!client_list_.empty()) return Priority::kClient;
    return repair_list_.empty() ? Priority::kBackground : Priority::kUrgentRepair;
  }

  // Returns the element that has the next turn, and leaves it queued. Requires !is_empty().
  T& take_turn() {
    if (!(is_repair_turn_ ? client_list_ : repair_list_).empty())
      is_repair_turn_ = !is_repair_turn_;
    IntrusiveList<T>& foreground = is_repair_turn_ ? repair_list_ : client_list_;
    return (foreground.empty() ? background_list_ : foreground).front();
  }

 private:
  static IntrusiveList<T> PriorityQueue::* select_list(Priority priority) {
    if (priority == Priority::kBackground) return &PriorityQueue::background_list_;
    return priority == Priority::kUrgentRepair ? &PriorityQueue::repair_list_
                                               : &PriorityQueue::client_list_;
  }

  IntrusiveList<T> client_list_;
  IntrusiveList<T> repair_list_;
  IntrusiveList<T> background_list_;
  bool is_repair_turn_ = false;
};

}  // namespace larkspur::transport
