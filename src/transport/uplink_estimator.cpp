#include "transport/uplink_estimator.hpp"

#include <algorithm>
#include <utility>

#include "core/bytes.hpp"

namespace larkspur::transport {
namespace {

constexpr Duration kInterval = 1s;
// Well above the random loss of a home link.
constexpr double kCongestedLossFraction = 0.06;
constexpr int kMinLossyFlowCount = 3;
// Random loss can fill one interval of a link that is nearly idle, but hardly two in a row.
constexpr int kMinCongestedIntervalCount = 2;

constexpr double kMinRate = 64 * kKiB;
constexpr double kBackoffFactor = 0.92;
// Connections that wait for a retransmission timer deliver less than the link could.
constexpr double kMaxBackoffFactor = 0.8;
// The rate grows slowly near the last congestion, then quickly, and then the limit ends.
constexpr double kSlowGrowthFactor = 1.03;
constexpr int kSlowGrowthIntervalCount = 10;
constexpr double kFastGrowthFactor = 1.25;
constexpr int kMaxLimitedIntervalCount = 20;

}  // namespace

bool UplinkEstimator::record_counters(Flow& flow, const DeliveryCounters& counters, TimePoint now) {
  const DeliveryCounters previous = std::exchange(flow.counters, counters);
  interval_totals_.sent_bytes += counters.sent_bytes - previous.sent_bytes;
  interval_totals_.retransmitted_bytes +=
      counters.retransmitted_bytes - previous.retransmitted_bytes;
  interval_totals_.acknowledged_bytes += counters.acknowledged_bytes - previous.acknowledged_bytes;
  if (counters.retransmitted_bytes > previous.retransmitted_bytes &&
      std::exchange(flow.lossy_interval_start, interval_start_) != interval_start_) {
    ++lossy_flow_count_;
  }

  const Duration elapsed = now - interval_start_;
  if (elapsed < kInterval) return false;
  // An interval in which the link was idle says nothing about its rate.
  if (elapsed < 2 * kInterval) update_rate(elapsed);
  interval_start_ = now;
  interval_totals_ = {};
  lossy_flow_count_ = 0;
  return true;
}

void UplinkEstimator::update_rate(Duration elapsed) {
  const auto rate = static_cast<double>(rate_.value_or(0));
  const bool is_congested =
      lossy_flow_count_ >= kMinLossyFlowCount &&
      static_cast<double>(interval_totals_.retransmitted_bytes) >
          kCongestedLossFraction * static_cast<double>(interval_totals_.sent_bytes);
  congested_interval_count_ = is_congested ? congested_interval_count_ + 1 : 0;
  clear_interval_count_ = is_congested ? 0 : clear_interval_count_ + 1;

  if (congested_interval_count_ >= (rate_ ? 1 : kMinCongestedIntervalCount)) {
    const double delivery_rate =
        static_cast<double>(interval_totals_.acknowledged_bytes) / to_seconds(elapsed);
    const double link_rate = rate_ ? std::min(delivery_rate, rate) : delivery_rate;
    rate_ = static_cast<uint64_t>(
        std::max({kBackoffFactor * link_rate, kMaxBackoffFactor * rate, kMinRate}));
  } else if (rate_ && clear_interval_count_ <= kMaxLimitedIntervalCount) {
    const bool is_slow = clear_interval_count_ <= kSlowGrowthIntervalCount;
    rate_ = static_cast<uint64_t>(rate * (is_slow ? kSlowGrowthFactor : kFastGrowthFactor));
  } else {
    rate_.reset();
  }
}

}  // namespace larkspur::transport
