#include "testing/world/congestion_window.hpp"

#include <cmath>

#include "common/core/bytes.hpp"

namespace larkspur::sim {
namespace {

constexpr size_t kMaxBurstSize = 128 * kKiB;
constexpr size_t kBurstCountPerWindow = 4;
constexpr double kMinSegmentCount = 4;
constexpr double kMaxSegmentCount = 2.0 * kMiB / kSegmentSize;
// From RFC 9438.
constexpr double kCubicBeta = 0.7;
constexpr double kCubicScale = 0.4;
constexpr double kCubicRenoFriendlyGrowth = 3 * (1 - kCubicBeta) / (1 + kCubicBeta);

}  // namespace

size_t CongestionWindow::get_size() const {
  if (algorithm_ == CongestionControl::kFixedWindow) return kBurstCountPerWindow * kMaxBurstSize;
  return static_cast<size_t>(segment_count_) * kSegmentSize;
}

size_t CongestionWindow::get_burst_size() const {
  return std::clamp(get_size() / kBurstCountPerWindow, 3 * kSegmentSize, kMaxBurstSize);
}

void CongestionWindow::restart_after_idle(TimePoint now) {
  const auto timeout_count = (now - acknowledgement_time_) / (rtt_.get_smoothed_rtt() + 200ms);
  if (timeout_count == 0) return;
  slow_start_threshold_ = std::max(slow_start_threshold_, 0.75 * segment_count_);
  segment_count_ = std::max(segment_count_ / std::exp2(static_cast<double>(timeout_count)),
                            std::min(segment_count_, kInitialSegmentCount));
}

void CongestionWindow::record_acknowledgement(size_t byte_count, TimePoint send_time, TimePoint now,
                                              Loss loss) {
  acknowledgement_time_ = now;
  rtt_.add_sample(now - send_time, now);
  if (loss == Loss::kNone || (loss == Loss::kRandom && algorithm_ == CongestionControl::kBbr)) {
    // The window does not grow during loss recovery.
    if (send_time < loss_time_) return;
    segment_count_ += compute_growth_per_segment(now - send_time, now) *
                      static_cast<double>(byte_count) / kSegmentSize;
  } else if (send_time >= loss_time_) {
    loss_time_ = now;
    segment_count_at_loss_ = segment_count_;
    segment_count_ *= algorithm_ == CongestionControl::kReno ? 0.5 : kCubicBeta;
    slow_start_threshold_ = segment_count_;
  }
  segment_count_ = std::clamp(segment_count_, kMinSegmentCount, kMaxSegmentCount);
}

double CongestionWindow::compute_growth_per_segment(Duration rtt, TimePoint now) const {
  if (algorithm_ == CongestionControl::kBbr) {
    return 2 * to_seconds(rtt_.get_min_rtt()) / to_seconds(rtt) - 1;
  }
  if (segment_count_ < slow_start_threshold_) return 1;
  if (algorithm_ != CongestionControl::kCubic) return 1 / segment_count_;
  const double plateau_seconds = std::cbrt(segment_count_at_loss_ * (1 - kCubicBeta) / kCubicScale);
  const double target =
      segment_count_at_loss_ +
      kCubicScale * std::pow(to_seconds(now + rtt - loss_time_) - plateau_seconds, 3);
  return std::clamp(target - segment_count_, kCubicRenoFriendlyGrowth, segment_count_ / 2) /
         segment_count_;
}

}  // namespace larkspur::sim
