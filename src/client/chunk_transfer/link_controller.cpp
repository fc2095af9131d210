#include "client/chunk_transfer/link_controller.hpp"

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
// Beyond this many flows, each gets kLossyFlowFactor times that window unless a probe gains.
constexpr double kManyFlowCount = 64;
// The flows' round trips can be this many times that of the few probed nodes, within these bounds.
// In a LAN, further flows would only keep more chunks incomplete, which a lost connection discards.
constexpr int kMaxRttSpread = 30;
constexpr Duration kMinFlowRtt = 10ms;
constexpr Duration kTypicalFlowRtt = 60ms;

// A probe compares two rounds. The elasticity is the rate's relative change over that of the flows.
constexpr double kMinFlowChange = 1.1;
constexpr double kMinElasticity = 0.3;
constexpr double kFullElasticity = 0.7;
constexpr double kBlindProbeIncrease = 1.25;
constexpr double kProbeIncrease = 1.5;
constexpr double kProbeDecrease = 0.8;
constexpr double kMinRoundChunkCount = 0.25;
constexpr double kRoundChunkCountPerBuffer = 0.5;
constexpr int kRoundCountPerProbe = 16;
// No probe leaves a flow less than a chunk in this time.
constexpr Duration kMaxTransferDuration = 30s;

// Each window holds this many times the chunks that are in its stage at the present rate.
constexpr int kStageGain = 2;
// Payments run this far ahead of the link, and quotes as far ahead of those.
constexpr Duration kLeadDuration = 3s;
constexpr int kLeadRoundTripCount = 3;
constexpr size_t kMinLeadCount = 16;
constexpr size_t kInitialLeadCount = 32;
constexpr size_t kMinQuoteCount = 64;
// A slow link keeps more seconds in memory, so that a few stalled groups cannot idle it.
constexpr uint64_t kMinMemoryBytes = 96 * kMiB;
constexpr Duration kMemoryDuration = 20s;
// About twice the round trips of a chunk's quote, payment and transfer under loss-based TCP.
constexpr int kMemoryRoundTripCount = 60;
// The process may take the larger of kBaseProcessBytes, and kFixedProcessBytes plus 6 s of the
// link's rate. A twentieth of that is for the chunks' quotes and coroutines. A LAN needs none.
constexpr uint64_t kBaseProcessBytes = 512 * kMiB;
constexpr uint64_t kFixedProcessBytes = 256 * kMiB;
constexpr uint64_t kIdleProcessBytes = 64 * kMiB;
constexpr Duration kMaxBufferedDuration = 5700ms;
constexpr int kBufferedRoundTripCount = 200;

constexpr Duration kDeepQueueDelay = 150ms;
constexpr double kMaxPacedRate = 6;

constexpr Duration kInstantTimeConstant = 300ms;
constexpr Duration kSmoothedTimeConstant = 1s;
constexpr Duration kPeakTimeConstant = 15s;
constexpr Duration kSustainedTimeConstant = 2min;
constexpr Duration kPeriodDuration = 350ms;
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

LinkController::LinkController(Limits limits)
    : limits_(limits), delay_limit_(kInitialLimit), probe_limit_(kInitialLimit) {}

void LinkController::add_sample(const Sample& sample) {
  latest_ = sample;
  const double chunk_count = static_cast<double>(sample.byte_count) / kMaxChunkSize;
  update_rates(sample, chunk_count);
  // The bursts of a long link's flows are long too. Distant nodes must not raise the target, which
  // could exceed the whole queue of a short link.
  const Duration target_delay = std::max(kTargetDelay, sample.link_rtt / 4);
  // From 1 for an empty queue, through 0 at `target_delay`, to -1.
  const double headroom =
      std::max(1 - to_seconds(sample.queueing_delay.value_or(0s)) / to_seconds(target_delay), -1.0);
  // The lookups and quotes before the first transfers cause a transient queue.
  if (headroom < kStartHeadroom && total_chunk_count_ > 2) {
    is_starting_ = false;
    // The delay governs a link whose queue is visible.
    const double clean_count = count_clean_flows();
    probe_limit_ =
        kMinLimit + clean_count + (kLossyFlowFactor - 1) * std::max(clean_count - 1, 0.0);
  }
  has_queue_ = headroom < 0.75;
  has_deep_queue_ |= sample.queueing_delay > kDeepQueueDelay / kTargetDelay * target_delay;
  update_delay_limit(sample, chunk_count, headroom);
  update_probe(sample, chunk_count);
}

void LinkController::update_rates(const Sample& sample, double chunk_count) {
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

  period_.duration += sample.interval;
  period_.chunk_count += chunk_count;
  if (period_.duration < kPeriodDuration) return;
  sustained_rate_ *= compute_decay(period_.duration, kSustainedTimeConstant);
  const double period_rate = std::exchange(period_, {}).get_rate();
  sustained_rate_ =
      std::max(sustained_rate_, std::min(period_rate, std::ranges::min(previous_period_rates_)));
  previous_period_rates_ = {previous_period_rates_[1], period_rate};
}

void LinkController::update_delay_limit(const Sample& sample, double chunk_count, double headroom) {
  const double rate_limit = compute_rate_limit();
  empty_duration_ = has_queue_ && !is_starting_ ? 0s : empty_duration_ + sample.interval;
  if (headroom < 0) {
    delay_limit_ = std::max(
        std::min(delay_limit_, rate_limit) + kDecreaseGain * headroom * chunk_count, kMinLimit);
  } else if (sample.has_waiter && delay_limit_ < rate_limit) {
    delay_limit_ += kIncreaseGain * headroom * chunk_count;
    // The rate that the link has had shows how many flows it lacks.
    const double deficit = peak_rate_ / std::max(smoothed_rate_, kNegligibleRate);
    const double growth_factor =
        is_starting_ ? kStartGrowthFactor
                     : std::clamp(deficit * deficit, kIdleGrowthFactor, kMaxIdleGrowthFactor);
    if (is_starting_ || empty_duration_ > get_response_duration())
      delay_limit_ *= std::pow(growth_factor,
                               to_seconds(sample.interval) / to_seconds(get_response_duration()));
  }
  if (is_starting_)
    delay_limit_ = std::max(delay_limit_, instant_rate_ * to_seconds(kStartDuration));
}

void LinkController::update_probe(const Sample& sample, double chunk_count) {
  if (!sample.has_waiter || delay_limit_ < compute_rate_limit() / kMinFlowChange) {
    settling_duration_ = {};
    round_ = {};
    return;
  }
  settling_duration_ += sample.interval;
  if (settling_duration_ <= get_response_duration()) return;
  round_.duration += sample.interval;
  round_.chunk_count += chunk_count;
  round_.flow_seconds += static_cast<double>(sample.flow_count) * to_seconds(sample.interval);
  const double min_chunk_count = limits_.counts_buffered_bytes
                                     ? kRoundChunkCountPerBuffer * round_.get_flow_count()
                                     : kMinRoundChunkCount;
  if (round_.duration < get_response_duration() || round_.chunk_count < min_chunk_count) return;
  settling_duration_ = {};
  finish_probe_round(std::exchange(round_, {}));
}

// A flow lasts for its chunk, which on a slow link is long, so a probe without evidence adds few.
void LinkController::finish_probe_round(const Round& round) {
  const double flow_count = round.get_flow_count();
  const Round reference = reference_round_.value_or(round);
  const double flow_change = std::log(flow_count / reference.get_flow_count());
  const double rate_change = std::log(round.get_rate() / reference.get_rate());
  if (std::abs(flow_change) < std::log(kMinFlowChange)) {
    if (reference_round_ && ++unchanged_round_count_ < kRoundCountPerProbe) return;
    probe_limit_ = std::ceil(kBlindProbeIncrease * std::min(flow_count, compute_rate_limit()));
  } else if (const double elasticity = rate_change / flow_change;
             elasticity > (has_probe_gained_ ? kMinElasticity : kFullElasticity)) {
    const bool is_proportional = flow_change > 0 && elasticity > kFullElasticity;
    probe_limit_ = flow_count * (is_proportional ? kStartGrowthFactor : kProbeIncrease);
    has_probe_gained_ = true;
  } else if (has_probe_gained_) {
    probe_limit_ = flow_change > 0 ? reference.get_flow_count() : kProbeDecrease * flow_count;
  } else {
    probe_limit_ = 0;
  }
  if (latest_.is_at_rate_limit) probe_limit_ = std::min(probe_limit_, kProbeDecrease * flow_count);
  if (is_starting_) delay_limit_ = std::max(delay_limit_, probe_limit_);
  reference_round_ = round;
  unchanged_round_count_ = 0;
}

double LinkController::count_clean_flows() const {
  return get_peak_rate() * kMaxChunkSize * to_seconds(estimate_flow_rtt(latest_.path_rtt)) /
         kMinFlowWindowBytes;
}

double LinkController::compute_rate_limit() const {
  const double clean_count = count_clean_flows();
  const double limit =
      std::max({kMinLimit + std::min(clean_count, kManyFlowCount + clean_count / kLossyFlowFactor),
                std::min(probe_limit_, get_peak_rate() * to_seconds(kMaxTransferDuration)),
                active_duration_ < kInitialDuration ? kInitialLimit : 0});
  return std::min(limit, std::max(static_cast<double>(limits_.max_flow_count), kInitialLimit));
}

Duration LinkController::get_response_duration() const {
  return kMinResponseDuration + kResponseRoundTripCount * latest_.path_rtt;
}

size_t LinkController::count_chunks(Duration duration) const {
  return static_cast<size_t>(get_peak_rate() * to_seconds(duration));
}

uint64_t LinkController::compute_process_bytes() const {
  const Duration duration =
      std::min(kBufferedRoundTripCount * latest_.path_rtt, kMaxBufferedDuration);
  const auto link_bytes =
      static_cast<uint64_t>(sustained_rate_ * to_seconds(duration)) * kMaxChunkSize;
  return std::max(kBaseProcessBytes, kFixedProcessBytes + link_bytes);
}

uint64_t LinkController::compute_memory_limit(uint64_t base_bytes) const {
  const uint64_t process_bytes = std::min(compute_process_bytes(), limits_.max_memory_bytes);
  if (process_bytes >= kBaseProcessBytes) return base_bytes + process_bytes - kBaseProcessBytes;
  // Fewer chunks need fewer connections too, so the rest of the process shrinks with them.
  return base_bytes * (std::max(process_bytes, 2 * kIdleProcessBytes) - kIdleProcessBytes) /
         (kBaseProcessBytes - kIdleProcessBytes);
}

uint64_t LinkController::compute_memory_window(uint64_t base_bytes) const {
  const size_t chunk_count =
      std::max(count_chunks(kMemoryDuration + kMemoryRoundTripCount * latest_.path_rtt),
               get_quote_window() + get_lead_window());
  return std::min(std::max<uint64_t>(chunk_count * kMaxChunkSize, kMinMemoryBytes),
                  compute_memory_limit(base_bytes));
}

size_t LinkController::get_quote_window() const {
  return std::max({kMinQuoteCount, get_lead_window(),
                   count_chunks(kLeadDuration + kStageGain * latest_.quote_duration)});
}

size_t LinkController::get_lead_window() const {
  const size_t count = count_chunks(std::max(kLeadDuration + kLeadRoundTripCount * latest_.path_rtt,
                                             kStageGain * latest_.payment_duration));
  // Until the rate is known, the flows may multiply within one payment.
  return std::max(count, has_steady_rate() ? kMinLeadCount : kInitialLeadCount);
}

size_t LinkController::get_flow_window() const {
  return static_cast<size_t>(std::lround(std::min(delay_limit_, compute_rate_limit())));
}

size_t LinkController::get_extra_flow_limit() const {
  if (is_link_full()) return 0;
  // The rate of an underused link says nothing about the flows that it can carry.
  if (is_link_underused() || active_duration_ < kInitialDuration)
    return std::max(2 * get_flow_window(), static_cast<size_t>(kInitialLimit));
  return std::min(get_flow_window() * 3 / 2, static_cast<size_t>(compute_rate_limit()));
}

bool LinkController::needs_pacing() const {
  return has_deep_queue_ && get_peak_rate() < kMaxPacedRate;
}

bool LinkController::is_link_full() const {
  if (is_link_underused()) return false;
  return is_starting_ ? has_steady_rate() && instant_rate_ >= kFullShare * peak_rate_ - kRateNoise
                      : has_queue_;
}

bool LinkController::is_link_underused() const {
  return instant_rate_ < std::max(kUnderusedShare * peak_rate_ - kRateNoise, kNegligibleRate);
}

}  // namespace larkspur::chunk_transfer
