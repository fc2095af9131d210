#pragma once

#include <optional>
#include <vector>

#include "common/core/event_loop.hpp"

namespace larkspur {

// The pending timers of an EventLoop implementation, ordered by deadline and then by insertion.
class TimerQueue {
 public:
  TimerId add_timer(TimePoint deadline, Callback callback);
  void cancel_timer(TimerId id);

  std::optional<TimePoint> get_next_deadline() const;
  // Removes the first timer and returns its callback. The queue must not be empty.
  Callback pop_callback();

 private:
  struct Entry {
    TimePoint deadline;
    uint64_t sequence;
    uint32_t slot_index;
    auto operator<=>(const Entry&) const = default;
  };
  struct Slot {
    Callback callback;
    uint32_t generation = 1;
    uint32_t heap_index = 0;
  };

  Callback remove_entry(size_t heap_index);
  // Stores `entry` in the vacant `heap_index`, or above or below it as the heap order requires.
  void sift_entry(size_t heap_index, Entry entry);
  void store_entry(size_t heap_index, Entry entry);

  std::vector<Entry> heap_;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slot_indexes_;
  uint64_t next_sequence_ = 0;
};

}  // namespace larkspur
