#pragma once

#include <limits>

#include "common/core/rtt_estimator.hpp"

namespace larkspur::sim {

inline constexpr size_t kSegmentSize = 1448;

enum class CongestionControl {
  kFixedWindow,  // Ignores loss and has no slow start. It costs a tenth of the others' events.
  kReno,
  kCubic,
  kBbr,  // Ignores random loss, and keeps two bandwidth-delay products in flight.
};

// The window of one TCP sender. The unit of acknowledgement and loss is a burst of segments.
class CongestionWindow {
 public:
  enum class Loss { kNone, kRandom, kOverflow };

  explicit CongestionWindow(CongestionControl algorithm) : algorithm_(algorithm) {}

  size_t get_size() const;
  size_t get_burst_size() const;
  // Call it before sending with nothing in flight. As in RFC 2861, the
  // window halves for each RTO without an acknowledgement.
  void restart_after_idle(TimePoint now);
  void record_acknowledgement(size_t byte_count, TimePoint send_time, TimePoint now, Loss loss);

 private:
  static constexpr double kInitialSegmentCount = 10;

  double compute_growth_per_segment(Duration rtt, TimePoint now) const;

  CongestionControl algorithm_;
  double segment_count_ = kInitialSegmentCount;
  double slow_start_threshold_ = std::numeric_limits<double>::infinity();
  double segment_count_at_loss_ = 0;
  TimePoint loss_time_;
  TimePoint acknowledgement_time_;
  RttEstimator rtt_;
};

}  // namespace larkspur::sim
