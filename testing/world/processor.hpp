#pragma once

#include <algorithm>
#include <atomic>

#include "common/core/time.hpp"

namespace larkspur::sim {

// The time of a whole machine that an operation takes at one of its two ends.
struct CpuCosts {
  Duration handshake{};
  Duration message{};  // A request or a response, sent or received.
  // For each received KiB of message bodies, most of which is signed records.
  Duration received_kibibyte{};
};

// One core that several hosts share. A host runs nothing until the work that it has added is done,
// so the first-in first-out queue serves the busy hosts in turn.
//
// The hosts may run on different threads. Each sees the queue as it was at the start of the
// scheduler's window, which keeps a run independent of their order.
class Processor {
 public:
  explicit Processor(const CpuCosts& costs) : costs_(costs) {}

  const CpuCosts& get_costs() const { return costs_; }
  Duration get_busy_duration() const { return busy_duration_; }

  // Returns when work of `cost` is done that cannot start before `start_time`.
  TimePoint add_work(TimePoint start_time, Duration cost) {
    added_tick_count_ += cost.count();
    return std::max(start_time, free_time_) + cost;
  }

  void finish_window(TimePoint window_start_time) {
    const Duration added_duration(added_tick_count_.exchange(0));
    free_time_ = std::max(free_time_, window_start_time) + added_duration;
    busy_duration_ += added_duration;
  }

 private:
  CpuCosts costs_;
  TimePoint free_time_;
  Duration busy_duration_{};
  std::atomic<Duration::rep> added_tick_count_ = 0;
};

}  // namespace larkspur::sim
