#include "client/transfer_window.hpp"

#include <algorithm>

namespace larkspur::client {
namespace {

constexpr double kMinLimit = 2;
constexpr double kInitialLimit = 8;
constexpr double kMaxLimit = 256;
// The bounds of the change per transfer: per window of transfers, halving and quadrupling.
constexpr double kMinStep = -0.5;
constexpr double kMaxStep = 3;
constexpr int kDurationWindowSize = 16;

}  // namespace

TransferWindow::TransferWindow(EventLoop& loop, Duration target_duration)
    : target_duration_(target_duration),
      limit_(kInitialLimit),
      slots_(loop, static_cast<uint64_t>(kInitialLimit)),
      first_attempt_gate_(loop, 1),
      duration_(target_duration, kDurationWindowSize) {}

Task<Semaphore::Permit> TransferWindow::acquire_slot(bool is_retry) {
  Semaphore::Permit gate;
  if (!is_retry) gate = co_await first_attempt_gate_.acquire();
  co_return co_await slots_.acquire();
}

void TransferWindow::record_success(Duration duration) {
  duration_.add_sample(duration);
  const double speedup = to_seconds(target_duration_) / to_seconds(std::max(duration, Duration(1)));
  const double step = std::clamp(speedup - 1, kMinStep, kMaxStep);
  // A limit that is not reached has not been tested.
  if (step < 0 || slots_.get_waiter_count() + first_attempt_gate_.get_waiter_count() > 0)
    set_limit(limit_ + step);
}

void TransferWindow::record_timeout() { set_limit(limit_ - 1); }

Duration TransferWindow::estimate_queue_delay() const {
  return get_typical_duration() * static_cast<int64_t>(first_attempt_gate_.get_waiter_count()) /
         static_cast<int64_t>(get_limit());
}

void TransferWindow::set_limit(double limit) {
  limit_ = std::clamp(limit, kMinLimit, kMaxLimit);
  slots_.set_capacity(static_cast<uint64_t>(limit_));
}

}  // namespace larkspur::client
