#include "node/services/uplink.hpp"

#include <algorithm>

#include "common/protocol/types.hpp"

namespace larkspur::node {
namespace {

constexpr Duration kSampleInterval = 250ms;
// A sample covers at least this much, or it would measure how fast the socket buffers fill.
constexpr Duration kMinSampleDuration = 1s;
constexpr uint64_t kMinSampleSize = 4 * kMiB;
constexpr Duration kMaxSampleDuration = 8s;
// Per sample while the window is full, so that the rate follows a link that has become slower.
constexpr double kRateDecay = 0.995;
// The copies of one chunk.
constexpr uint64_t kInitialWindowSize = 6 * kMaxChunkSize;
// Loss-based TCP needs less than this for a chunk on a typical path, so the window grows until the
// uplink is full. More flows would finish later without finishing more.
constexpr Duration kWindowDuration = 4s;
// These flows fill a slow uplink while others dial, or wait for their receivers' disks.
constexpr uint64_t kBaseWindowSize = 4 * kMaxChunkSize;
// A window with less than this has room that the critical copies would not use.
constexpr Duration kEarlyWindowDuration = 2s;
// The queue of an uplink up to kSlowRate. A longer one would let a surge of uploads be saved far
// faster than the nodes can complete their copies.
constexpr uint64_t kBaseQueueSize = 10 * kMaxChunkSize;
constexpr uint64_t kSlowRate = 1'000'000;
// Of the further rate. Copies stay queued while other holders get the chunk and take them.
constexpr Duration kQueueDuration = 22s;

uint64_t scale_count(uint64_t count, double factor) {
  return static_cast<uint64_t>(static_cast<double>(count) * factor);
}

ForwardWindow::Capacity compute_capacity(uint64_t rate, Duration min_duration) {
  if (rate == 0) return {kInitialWindowSize * 3 / 2, kInitialWindowSize, kInitialWindowSize};
  const uint64_t size = kBaseWindowSize + rate * (kWindowDuration / 1s);
  // On short paths a few flows fill the uplink.
  const uint64_t filling_size =
      std::max(kInitialWindowSize, scale_count(rate, 4 * to_seconds(min_duration)));
  return {size * 3 / 2, size, std::min<uint64_t>(rate * (kEarlyWindowDuration / 1s), filling_size)};
}

}  // namespace

Uplink::Uplink(EventLoop& loop, uint64_t known_rate, Callbacks callbacks)
    : loop_(loop),
      known_rate_(known_rate),
      rate_(known_rate),
      callbacks_(std::move(callbacks)),
      window_(loop, compute_capacity(rate_, kWindowDuration), [this] { schedule_update(); }) {
  update_limits();
}

void Uplink::add_queued_bytes(int64_t byte_count) {
  queued_bytes_ += byte_count;
  // An admission must see the copies of the previous one.
  if (byte_count > 0) update_limits();
  schedule_update();
}

Duration Uplink::get_overdue_duration() const {
  const Duration window_duration = from_seconds(
      rate_ == 0 ? 0 : static_cast<double>(window_.get_used_bytes()) / static_cast<double>(rate_));
  return std::max<Duration>(3 * std::max(durations_.get_smoothed_rtt(), window_duration), 3s);
}

size_t Uplink::count_spare_forwards() const {
  const uint64_t capacity = window_.get_capacity(CopyClass::kRegular);
  return (capacity - std::min(capacity, window_.get_used_bytes() + queued_bytes_)) / kMaxChunkSize;
}

// The end of a copy changes priorities and starts further ones, all within one turn of the loop.
void Uplink::schedule_update() {
  update_timer_.schedule(0s, [this] {
    window_.serve_waiters();
    update_limits();
    if (samples_.empty()) sample_rate();
  });
}

void Uplink::update_limits() {
  const uint64_t limit = window_.get_capacity(CopyClass::kRegular) + kBaseQueueSize +
                         (rate_ - std::min(rate_, kSlowRate)) * (kQueueDuration / 1s);
  callbacks_.on_spare_bytes(limit - std::min(limit, window_.get_used_bytes() + queued_bytes_));
}

void Uplink::sample_rate() {
  const Sample latest{loop_.get_time(), callbacks_.get_sent_bytes()};
  const bool is_full = window_.is_full();
  const auto is_complete_since = [&](const Sample& first) {
    const Duration duration = latest.time - first.time;
    return duration >= kMaxSampleDuration ||
           (duration >= kMinSampleDuration &&
            latest.sent_bytes - first.sent_bytes >= kMinSampleSize);
  };
  samples_.push_back(latest);
  while (samples_.size() > 1 && is_complete_since(samples_[1])) samples_.pop_front();
  // Without a queue, the rate shows the demand and not the uplink.
  if (is_full) rate_ = scale_count(rate_, kRateDecay);
  if (const Sample& first = samples_.front();
      is_complete_since(first) &&
      (is_full || latest.sent_bytes - first.sent_bytes >= kMinSampleSize)) {
    rate_ = std::max(rate_, scale_count(latest.sent_bytes - first.sent_bytes,
                                        1 / to_seconds(latest.time - first.time)));
  }
  // A fast uplink sends in bursts that are shorter than a sample.
  const bool has_sent = std::ranges::any_of(samples_, [&](const Sample& sample) {
    return latest.time - sample.time <= kMinSampleDuration && sample.sent_bytes < latest.sent_bytes;
  });
  if (has_sent || window_.get_used_bytes() + queued_bytes_ > 0) {
    sample_timer_.schedule(kSampleInterval, [this] { sample_rate(); });
  } else {
    samples_.clear();
    rate_ = std::max(rate_, known_rate_);
  }
  window_.set_capacity(compute_capacity(rate_, get_min_duration()));
  update_limits();
}

}  // namespace larkspur::node
