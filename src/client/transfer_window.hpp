#pragma once

#include "core/moving_average.hpp"
#include "core/semaphore.hpp"

namespace larkspur::client {

// Limits the concurrent transfers in one direction of the client's link. The limit grows while
// transfers take less than a target duration and shrinks while they take more, so it settles at
// the link's rate times that duration. More transfers would only overflow the link's queue, and
// the losses stall single connections for many seconds.
class TransferWindow {
 public:
  explicit TransferWindow(EventLoop& loop);

  // A retry passes the queued first attempts, so that an outage ends within one retry budget.
  Task<Semaphore::Permit> acquire_slot(bool is_retry);
  // `relay_delay` is the part of a typical transfer that does not use the client's link.
  void record_success(Duration duration, Duration relay_delay = 0s);
  void record_timeout();

  size_t get_limit() const { return slots_.get_capacity(); }
  // Returns whether over a quarter of the slots are free, as behind the late chunk of a reader.
  bool is_underused() const { return 4 * slots_.get_used_count() < 3 * get_limit(); }
  // Returns whether the link has room for more than the running transfers and `upcoming_count`.
  bool is_draining(size_t upcoming_count = 0) const {
    return 4 * (slots_.get_used_count() + upcoming_count) <= get_limit();
  }
  Duration get_typical_duration() const { return duration_.get_value(); }
  // Estimates how long acquire_slot would wait now.
  Duration estimate_queue_delay() const;

 private:
  size_t get_waiter_count() const;
  void update_base_duration(Duration duration);
  void update_peak_rate();
  double compute_target_factor() const;
  void set_limit(double limit);

  EventLoop& loop_;
  double limit_;
  Semaphore slots_;
  Semaphore first_attempt_gate_;  // Lets one first attempt at a time wait for a slot.
  MovingAverage duration_;
  Duration lowest_typical_duration_;
  // Of the transfers that ran entirely at the lowest limit, which fewer transfers cannot shorten.
  MovingAverage base_duration_;
  std::optional<TimePoint> lowest_limit_time_;
  int short_transfer_count_ = 0;  // Consecutive transfers of under half the base duration.
  TimePoint rate_start_time_;
  size_t rate_transfer_count_ = 0;
  double peak_rate_ = 0;  // In transfers per second.
};

}  // namespace larkspur::client
