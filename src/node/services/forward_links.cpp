#include "node/services/forward_links.hpp"

namespace larkspur::node {
namespace {

// A shorter interval would measure how fast the socket buffers fill.
constexpr Duration kMinSampleInterval = 900ms;
// The window of a slow uplink, which a few flows fill. Further copies are better delegated.
constexpr Duration kWindowDuration = 5s;
// The peak includes bytes that only filled the socket buffers.
constexpr uint64_t kMeanPercentOfPeak = 70;
constexpr uint64_t kInitialWindowSize = 6 * kMaxChunkSize;
// The other flows fill the uplink while one dials, or waits for its receiver's disk.
constexpr uint64_t kMinWindowSize = 3 * kMaxChunkSize;
// A short queue keeps the uplink busy between two delegations.
constexpr size_t kSpareQueueSize = 2;
// Beyond the rate of a few flows, each flow is limited by its path. These exceed the time that
// loss-based TCP needs for a chunk on a typical and on a lossy path, so the window grows until the
// uplink is full.
constexpr uint64_t kFewFlowsRate = 1'250'000;
constexpr Duration kTypicalChunkDuration = 7s;
constexpr Duration kLossyChunkDuration = 15s;

ForwardWindow::Capacity compute_capacity(uint64_t peak_rate) {
  const uint64_t excess_rate = peak_rate - std::min(peak_rate, kFewFlowsRate);
  const uint64_t byte_count = std::max<uint64_t>(
      {kMinWindowSize, peak_rate * kMeanPercentOfPeak / 100 * (kWindowDuration / 1s),
       excess_rate * (kTypicalChunkDuration / 1s)});
  return {byte_count, std::max<uint64_t>(byte_count, excess_rate * (kLossyChunkDuration / 1s))};
}

}  // namespace

ForwardLinks::ForwardLinks(EventLoop& loop, uint64_t known_rate)
    : loop_(loop),
      known_rate_(known_rate),
      window_(loop, {kInitialWindowSize}),
      capacity_(window_.get_capacity()) {}

size_t ForwardLinks::count_spare_forwards() const {
  const size_t limit = window_.get_capacity().byte_count / kMaxChunkSize + kSpareQueueSize;
  return limit - std::min<size_t>(
                     limit, window_.get_used_bytes() / kMaxChunkSize + window_.get_waiter_count());
}

void ForwardLinks::record_success(const NodeId& peer_id) {
  if (is_failing(peer_id)) peers_.update_health(peer_id).record_success();
}

void ForwardLinks::record_abandonment(const NodeId& peer_id) {
  peers_.update_health(peer_id).record_error({ErrorCode::kTimeout, ""}, loop_.get_time());
}

void ForwardLinks::record_sent_bytes(uint64_t total_bytes) {
  const Duration interval = loop_.get_time() - sample_time_;
  if (interval < kMinSampleInterval) return;
  const auto rate = static_cast<uint64_t>(
      static_cast<double>(total_bytes - std::exchange(total_bytes_, total_bytes)) /
      to_seconds(interval));
  sample_time_ = loop_.get_time();
  if (interval > 2 * kMinSampleInterval) return;
  latest_rate_ = rate;
  if (rate >= get_peak_rate()) {
    peak_rate_ = rate;
    peak_time_ = sample_time_;
  }
  // Without a queue, the rate shows the demand and not the uplink.
  const bool has_queue = window_.get_waiter_count() > 0;
  const ForwardWindow::Capacity capacity = compute_capacity(peak_rate_);
  if (capacity.byte_count > capacity_.byte_count || has_queue) capacity_ = capacity;
  // Dead receivers can hold the whole window. The rate of a full uplink varies by over a half.
  const bool is_stalled = has_queue && 8 * rate <= peak_rate_;
  const uint64_t min_bytes = is_stalled ? window_.get_used_bytes() + kMinWindowSize / 2 : 0;
  window_.set_capacity({std::max(capacity_.byte_count, min_bytes),
                        std::max(capacity_.critical_byte_count, min_bytes)});
}

bool ForwardLinks::is_uplink_busy() const {
  return window_.get_waiter_count() > 0 ||
         (2 * latest_rate_ > get_peak_rate() &&
          2 * window_.get_used_bytes() >= window_.get_capacity().critical_byte_count);
}

bool ForwardLinks::is_failing(const NodeId& peer_id) const {
  return peers_.get_health(peer_id).is_backing_off(loop_.get_time());
}

bool ForwardLinks::is_overdue(const NodeId& receiver_id, TimePoint start_time) const {
  const Duration window_duration =
      from_seconds(static_cast<double>(window_.get_used_bytes()) /
                   static_cast<double>(window_.get_capacity().critical_byte_count) *
                   to_seconds(kWindowDuration));
  return is_failing(receiver_id) ||
         loop_.get_time() - start_time >
             std::max<Duration>(4 * std::max(durations_.get_smoothed_rtt(), window_duration), 3s);
}

uint64_t ForwardLinks::get_send_rate() const { return std::max(known_rate_, get_peak_rate()); }

uint64_t ForwardLinks::get_peak_rate() const {
  return loop_.get_time() - peak_time_ < 1h ? peak_rate_ : 0;
}

}  // namespace larkspur::node
