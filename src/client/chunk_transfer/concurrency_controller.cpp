#include "client/chunk_transfer/concurrency_controller.hpp"

#include <cmath>
#include <utility>

#include "common/protocol/types.hpp"

namespace larkspur::chunk_transfer {
namespace {

// One transfer sends while the other waits for a round trip.
constexpr double kMinLimit = 2;
constexpr double kInitialLimit = 8;
constexpr Duration kInitialDuration = 500ms;
constexpr Duration kTargetDelay = 30ms;
// The bounds of the limit's change per chunk moved.
constexpr double kIncreaseGain = 1;
constexpr double kDecreaseGain = 0.5;
// Until the first queue appears, the limit follows this much of the rate.
constexpr Duration kStartDuration = 3s;
constexpr double kStartHeadroom = 0.5;
// A new flow shows in the queue after its dial, its admission and its slow start.
constexpr Duration kMinResponseDuration = 300ms;
constexpr int kResponseRoundTripCount = 6;
// The limit's growth within that time, before the first queue and while the queue stays empty.
constexpr double kStartGrowthFactor = 2;
constexpr double kIdleGrowthFactor = 1.3;
constexpr double kMaxIdleGrowthFactor = 3;
// What a flow keeps in flight on a clean link. A lossy one needs up to this many times the flows.
constexpr double kMinFlowWindowBytes = 8 * 1448;
constexpr double kLossyFlowFactor = 3;
// Where no queue is visible, that factor follows the rate's response to a change of the limit.
constexpr int kResponseCountPerRound = 3;
constexpr double kMinLimitChange = 1.1;
constexpr double kMinElasticity = 0.3;
constexpr double kFactorIncrease = 1.5;
constexpr double kFactorDecrease = 0.8;
// The flows' round trips can be this many times that of the few probed nodes, within these bounds.
// In a LAN, further flows would only keep more chunks incomplete, which a lost connection discards.
constexpr int kMaxRttSpread = 30;
constexpr Duration kMinFlowRtt = 10ms;
constexpr Duration kTypicalFlowRtt = 60ms;
// Flows that are faster than a chunk in this time share connections, which hides their round trips.
constexpr Duration kPipelineDuration = 750ms;
constexpr Duration kDeepQueueDelay = 150ms;
constexpr double kMaxPacedRate = 6;

constexpr Duration kInstantTimeConstant = 300ms;
constexpr Duration kSmoothedTimeConstant = 1s;
constexpr Duration kPeakTimeConstant = 15s;
constexpr double kUnderusedShare = 0.7;
constexpr double kFullShare = 0.85;
// Sockets take bytes in bursts, so the instant rate of a slow link varies by this much.
constexpr double kRateNoise = 1.0 / 16;
constexpr double kNegligibleRate = 1.0 / 512;

double compute_decay(Duration interval, Duration time_constant) {
  return std::exp(-to_seconds(interval) / to_seconds(time_constant));
}

// `path_rtt` is zero while it is unknown.
Duration estimate_flow_rtt(Duration path_rtt) {
  if (path_rtt == 0s) return kTypicalFlowRtt;
  return std::max(path_rtt, std::clamp(kMaxRttSpread * path_rtt, kMinFlowRtt, kTypicalFlowRtt));
}

}  // namespace

ConcurrencyController::ConcurrencyController(size_t max_limit)
    : max_limit_(std::max(static_cast<double>(max_limit), kInitialLimit)),
      delay_limit_(kInitialLimit),
      rate_limit_(kInitialLimit) {}

void ConcurrencyController::add_sample(const Sample& sample) {
  const double chunk_count = static_cast<double>(sample.byte_count) / kMaxChunkSize;
  const double rate = chunk_count / to_seconds(sample.interval);
  total_chunk_count_ += chunk_count;
  // A manifest is too small to show the link's rate.
  if (total_chunk_count_ > 0.125) active_duration_ += sample.interval;
  instant_rate_ =
      std::lerp(rate, instant_rate_, compute_decay(sample.interval, kInstantTimeConstant));
  smoothed_rate_ =
      std::lerp(rate, smoothed_rate_, compute_decay(sample.interval, kSmoothedTimeConstant));
  // While the chunks wait for something else, a low rate says nothing about the link.
  if (sample.has_waiter || has_queue_)
    peak_rate_ *= compute_decay(sample.interval, kPeakTimeConstant);
  peak_rate_ = std::max(peak_rate_, smoothed_rate_);

  const double bytes_in_flight =
      get_peak_rate() * kMaxChunkSize * to_seconds(estimate_flow_rtt(sample.path_rtt));
  // Without a visible queue, nothing would take back the flows that a fast link does not need.
  const double max_limit =
      std::max(is_starting_ ? std::max(max_limit_ / 2, kInitialLimit) : max_limit_,
               get_peak_rate() * to_seconds(kPipelineDuration));
  const double clean_flow_count = bytes_in_flight / kMinFlowWindowBytes;
  rate_limit_ = std::clamp(
      kMinLimit + clean_flow_count + (flow_factor_ - 1) * std::max(clean_flow_count - 1, 0.0),
      active_duration_ < kInitialDuration ? kInitialLimit : kMinLimit, max_limit);

  // The bursts of a long link's flows are long too. Distant nodes must not raise the target, which
  // could exceed the whole queue of a short link.
  const Duration target_delay = std::max(kTargetDelay, sample.link_rtt / 4);
  // From 1 for an empty queue, through 0 at `target_delay`, to -1.
  const double headroom =
      std::max(1 - to_seconds(sample.queueing_delay.value_or(0s)) / to_seconds(target_delay), -1.0);
  // The lookups and quotes before the first transfers cause a transient queue.
  if (headroom < kStartHeadroom && total_chunk_count_ > 2) {
    is_starting_ = false;
    flow_factor_ = kLossyFlowFactor;
  }
  has_queue_ = headroom < 0.75;
  has_deep_queue_ |= sample.queueing_delay > kDeepQueueDelay / kTargetDelay * target_delay;
  const Duration response_duration =
      kMinResponseDuration + kResponseRoundTripCount * sample.path_rtt;
  empty_duration_ = has_queue_ && !is_starting_ ? 0s : empty_duration_ + sample.interval;
  if (headroom < 0) {
    delay_limit_ = std::max(
        std::min(delay_limit_, rate_limit_) + kDecreaseGain * headroom * chunk_count, kMinLimit);
  } else if (sample.has_waiter && delay_limit_ < rate_limit_) {
    delay_limit_ += kIncreaseGain * headroom * chunk_count;
    // The rate that the link has had shows how many flows it lacks.
    const double deficit = peak_rate_ / std::max(smoothed_rate_, kNegligibleRate);
    const double growth_factor =
        is_starting_ ? kStartGrowthFactor
                     : std::clamp(deficit * deficit, kIdleGrowthFactor, kMaxIdleGrowthFactor);
    if (is_starting_ || empty_duration_ > response_duration)
      delay_limit_ *=
          std::pow(growth_factor, to_seconds(sample.interval) / to_seconds(response_duration));
  }
  if (is_starting_)
    delay_limit_ = std::max(delay_limit_, instant_rate_ * to_seconds(kStartDuration));
  round_.duration += sample.interval;
  round_.chunk_count += chunk_count;
  round_.flow_seconds += rate_limit_ * to_seconds(sample.interval);
  if (!sample.has_waiter || delay_limit_ < rate_limit_ / kMinLimitChange) round_ = {};
  if (round_.duration >= kResponseCountPerRound * response_duration) finish_round();
}

void ConcurrencyController::finish_round() {
  const Round round = std::exchange(round_, {});
  if (round.chunk_count == 0) return;
  bool is_limited_by_flows = false;
  if (reference_round_) {
    const double scale = to_seconds(reference_round_->duration) / to_seconds(round.duration);
    const double limit_change =
        std::log(scale * round.flow_seconds / reference_round_->flow_seconds);
    const double rate_change = std::log(scale * round.chunk_count / reference_round_->chunk_count);
    if (std::abs(limit_change) < std::log(kMinLimitChange)) return;
    is_limited_by_flows = rate_change / limit_change > kMinElasticity;
  }
  reference_round_ = round;
  flow_factor_ =
      std::clamp(flow_factor_ * (is_limited_by_flows ? kFactorIncrease : kFactorDecrease), 1.0,
                 kLossyFlowFactor);
}

size_t ConcurrencyController::get_limit() const {
  return static_cast<size_t>(std::lround(std::min(delay_limit_, rate_limit_)));
}

size_t ConcurrencyController::get_flow_limit() const {
  if (is_link_full()) return 0;
  // The rate of an underused link says nothing about the flows that it can carry.
  if (is_link_underused() || active_duration_ < kInitialDuration)
    return std::max(2 * get_limit(), static_cast<size_t>(kInitialLimit));
  return std::min(get_limit() * 3 / 2, static_cast<size_t>(rate_limit_));
}

bool ConcurrencyController::needs_pacing() const {
  return has_deep_queue_ && get_peak_rate() < kMaxPacedRate;
}

bool ConcurrencyController::is_link_full() const {
  if (is_link_underused()) return false;
  return is_starting_ ? has_steady_rate() && instant_rate_ >= kFullShare * peak_rate_ - kRateNoise
                      : has_queue_;
}

bool ConcurrencyController::is_link_underused() const {
  return instant_rate_ < std::max(kUnderusedShare * peak_rate_ - kRateNoise, kNegligibleRate);
}

}  // namespace larkspur::chunk_transfer
