#include "client/transfer_window.hpp"

#include <algorithm>
#include <cmath>

namespace larkspur::client {
namespace {

constexpr double kMinLimit = 4;
constexpr double kInitialLimit = 12;
constexpr double kMaxLimit = 256;
// Covers the round trips of a dial and of TCP's slow start at 200 ms. A longer path raises the
// target to a multiple of the base duration.
constexpr Duration kDefaultTargetDuration = 2s;
// For a fast link and short paths. The end of a file waits for a full window to drain.
constexpr Duration kMinTargetDuration = 1200ms;
constexpr Duration kMaxTargetDuration = 20s;
constexpr Duration kInitialDuration = 4s;
// The bounds of the change per transfer.
constexpr double kMinStep = -1;
constexpr double kMaxStep = 3;
constexpr double kStepGain = 1.5;
constexpr int kDurationWindowSize = 16;
constexpr int kShortSeriesLength = 6;
// A rate is measured over at least this many transfers and this long.
constexpr size_t kRateTransferCount = 256;
constexpr Duration kRateInterval = 4s;
// Per measurement, so that the peak of a link that has become slower is forgotten.
constexpr double kPeakRateDecay = 0.998;
// Rates above this share of the peak are normal variation.
constexpr double kNormalRateShare = 0.9;
constexpr double kMaxTargetFactor = 2.5;

}  // namespace

TransferWindow::TransferWindow(EventLoop& loop)
    : loop_(loop),
      limit_(kInitialLimit),
      slots_(loop, static_cast<uint64_t>(kInitialLimit)),
      first_attempt_gate_(loop, 1),
      duration_(kInitialDuration, kDurationWindowSize),
      lowest_typical_duration_(kInitialDuration),
      base_duration_(0s),
      rate_start_time_(loop.get_time()) {}

Task<Semaphore::Permit> TransferWindow::acquire_slot(bool is_retry) {
  Semaphore::Permit gate;
  if (!is_retry) gate = co_await first_attempt_gate_.acquire();
  co_return co_await slots_.acquire();
}

void TransferWindow::record_success(Duration duration, Duration relay_delay) {
  duration_.add_sample(duration);
  // The first transfers to finish are not typical.
  if (duration_.is_full())
    lowest_typical_duration_ = std::min(lowest_typical_duration_, duration_.get_value());
  update_base_duration(duration);
  update_peak_rate();
  const Duration short_path_target = from_seconds(
      compute_target_factor() * to_seconds(std::clamp(2 * lowest_typical_duration_,
                                                      kMinTargetDuration, kDefaultTargetDuration)));
  const Duration target = std::clamp(base_duration_.get_value() * 3 / 2,
                                     short_path_target + relay_delay, kMaxTargetDuration);
  const double speedup = to_seconds(target) / to_seconds(std::max(duration, Duration(1)));
  const double step = std::clamp(kStepGain * std::log(speedup), kMinStep, kMaxStep);
  // A limit that is not reached has not been tested.
  if (step < 0 || get_waiter_count() > 0) set_limit(limit_ + step);
}

void TransferWindow::record_timeout() { set_limit(limit_ + kMinStep); }

Duration TransferWindow::estimate_queue_delay() const {
  return get_typical_duration() * static_cast<int64_t>(get_waiter_count()) /
         static_cast<int64_t>(get_limit());
}

void TransferWindow::update_base_duration(Duration duration) {
  if (lowest_limit_time_ && *lowest_limit_time_ + duration <= loop_.get_time()) {
    base_duration_.add_sample(duration);
  }
  // A series of far shorter transfers shows that the base was measured during a passing stall.
  // Single ones do not: under loss-based congestion control, durations vary tenfold.
  short_transfer_count_ = duration < base_duration_.get_value() / 2 ? short_transfer_count_ + 1 : 0;
  if (short_transfer_count_ == kShortSeriesLength) base_duration_ = MovingAverage(0s);
}

void TransferWindow::update_peak_rate() {
  const Duration interval = loop_.get_time() - rate_start_time_;
  if (++rate_transfer_count_ < kRateTransferCount || interval < kRateInterval) return;
  const auto transfer_count = static_cast<double>(std::exchange(rate_transfer_count_, 0));
  peak_rate_ = std::max(transfer_count / to_seconds(interval), peak_rate_ * kPeakRateDecay);
  rate_start_time_ = loop_.get_time();
}

// A queue on the link lengthens transfers but keeps their rate. If the window cannot carry the peak
// rate, slow nodes are the likelier cause, and a smaller window would only lower the rate further.
double TransferWindow::compute_target_factor() const {
  const double needed_limit = kNormalRateShare * peak_rate_ * to_seconds(duration_.get_value());
  return std::clamp(std::pow(needed_limit / limit_, 2), 1.0, kMaxTargetFactor);
}

size_t TransferWindow::get_waiter_count() const {
  return slots_.get_waiter_count() + first_attempt_gate_.get_waiter_count();
}

void TransferWindow::set_limit(double limit) {
  limit_ = std::clamp(limit, kMinLimit, kMaxLimit);
  slots_.set_capacity(static_cast<uint64_t>(limit_));
  if (limit_ >= kMinLimit + 1) {
    lowest_limit_time_.reset();
  } else if (!lowest_limit_time_) {
    lowest_limit_time_ = loop_.get_time();
  }
}

}  // namespace larkspur::client
