#include "testing/support/virtual_loop.hpp"

#include <algorithm>

namespace larkspur {

UnixTime VirtualLoop::get_unix_time() const {
  constexpr UnixTime kStartTime(1'800'000'000s);
  return kStartTime + time_.time_since_epoch() + unix_offset_;
}

TimerId VirtualLoop::schedule_timer(Duration delay, Callback callback) {
  return timers_.add_timer(time_ + std::max(delay, Duration::zero()), std::move(callback));
}

void VirtualLoop::offload_work(WorkKind /*kind*/, Callback work, Callback completion) {
  schedule_timer(0s, [work = std::move(work), completion = std::move(completion)]() mutable {
    work();
    completion();
  });
}

void VirtualLoop::run_for(Duration duration) {
  const TimePoint end_time = time_ + duration;
  while (timers_.get_next_deadline().value_or(TimePoint::max()) <= end_time) run_next_timer();
  time_ = std::max(time_, end_time);
}

void VirtualLoop::run_next_timer() {
  const auto deadline = timers_.get_next_deadline();
  check_invariant(deadline.has_value(), "a suspended task has a pending timer");
  time_ = std::max(time_, *deadline);
  timers_.pop_callback()();
}

}  // namespace larkspur
