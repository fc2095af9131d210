#pragma once

#include "core/moving_average.hpp"
#include "core/semaphore.hpp"

namespace larkspur::client {

// Limits the concurrent transfers in one direction of the client's link. The limit grows while
// transfers take less than `target_duration` and shrinks while they take more, so it settles at
// the link's rate times `target_duration`: enough to fill the link, too few to time out on it.
class TransferWindow {
 public:
  TransferWindow(EventLoop& loop, Duration target_duration);

  // A retry passes the queued first attempts, so that an outage ends within one retry budget.
  Task<Semaphore::Permit> acquire_slot(bool is_retry);
  void record_success(Duration duration);
  void record_timeout();

  size_t get_limit() const { return slots_.get_capacity(); }
  Duration get_typical_duration() const { return duration_.get_value(); }
  // Estimates how long acquire_slot would wait now.
  Duration estimate_queue_delay() const;

 private:
  void set_limit(double limit);

  Duration target_duration_;
  double limit_;
  Semaphore slots_;
  Semaphore first_attempt_gate_;  // Lets one first attempt at a time wait for a slot.
  MovingAverage duration_;
};

}  // namespace larkspur::client
