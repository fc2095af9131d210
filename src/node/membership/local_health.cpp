#include "node/membership/local_health.hpp"

#include <spdlog/spdlog.h>

namespace larkspur::membership {
namespace {

constexpr int kMinLateDialCount = 5;
// A dial and its first answer need about a dozen turns of the event loops at both ends.
constexpr Duration kMaxLag = kMaxQueueingDelay / 12;
constexpr size_t kMaxPathCount = 8192;
constexpr size_t kMaxConditionCount = 32;
constexpr double kMinWindowSize = 2;
constexpr uint64_t kInitialWindowSize = 8;
constexpr double kMaxWindowSize = 56;
constexpr double kWindowDecreaseFactor = 0.8;

uint32_t hash_address(const IpAddress& address) {
  return static_cast<uint32_t>(boost::hash_value(address.bytes));
}

}  // namespace

LocalHealth::LocalHealth(EventLoop& loop)
    : loop_(loop),
      lag_timer_(loop),
      contact_time_(loop.get_time()),
      contact_unix_time_(loop.get_unix_time()),
      dial_window_size_(kInitialWindowSize),
      dial_slots_(loop, kInitialWindowSize) {
  for (RttEstimator* lag : {&loop_lag_, &timer_lag_}) lag->add_sample(0s, contact_time_);
}

void LocalHealth::record_contact() {
  const bool was_cut_off = is_cut_off();
  contact_time_ = loop_.get_time();
  contact_unix_time_ = loop_.get_unix_time();
  if (!std::exchange(is_measuring_lag_, true)) {
    lag_timer_.schedule(0s, [this, time = contact_time_] {
      is_measuring_lag_ = false;
      record_lag(loop_lag_, loop_.get_time() - time);
    });
  }
  if (was_cut_off) on_reconnect();
}

void LocalHealth::record_peer_condition(uint64_t id_prefix, bool is_overloaded) {
  const TimePoint now = loop_.get_time();
  std::erase_if(peer_conditions_, [&](const PeerCondition& condition) {
    return condition.id_prefix == id_prefix || now - condition.time > kMaxFailureDetectionTime;
  });
  if (peer_conditions_.size() == kMaxConditionCount)
    peer_conditions_.erase(peer_conditions_.begin());
  peer_conditions_.push_back({id_prefix, now, is_overloaded});
  overloaded_peer_count_ =
      std::ranges::count(peer_conditions_, true, &PeerCondition::is_overloaded);
}

// A sample is capped, so that one or two pauses of the process do not count as overload.
void LocalHealth::record_lag(RttEstimator& estimator, Duration lag) {
  estimator.add_sample(std::min(lag, 4 * kMaxLag), loop_.get_time());
  if (is_lagging()) extend_overload();
  if (lag <= kProbeTimeout - kProbeHedgeDelay) return;
  starvation_end_time_ = loop_.get_time() + kMaxFailureDetectionTime;
  record_starvation();
}

// Starved peers do not answer at all, so the measurement expires sooner than their starvation.
void LocalHealth::record_starvation() {
  saturation_end_time_ = loop_.get_time() + kMaxGracePeriod;
  if (has_measured_overload()) measured_saturation_end_time_ = saturation_end_time_;
}

bool LocalHealth::is_lagging() const {
  return std::max(loop_lag_.get_smoothed_rtt(), timer_lag_.get_smoothed_rtt()) > kMaxLag;
}

void LocalHealth::extend_overload() {
  if (!is_overloaded())
    spdlog::info("this node is overloaded: {}",
                 is_lagging() ? "it lacks CPU time" : "its dials are late");
  overload_end_time_ = loop_.get_time() + kMaxFailureDetectionTime;
}

void LocalHealth::record_ping(const IpAddress& address, Duration duration) {
  const auto path = path_minimums_ms_.find(hash_address(address));
  if (path == path_minimums_ms_.end()) return;
  const Duration minimum = std::max<Duration>(get_path_delay(), path->second * 1ms);
  if (duration - minimum > kMaxQueueingDelay) record_late_answer(duration);
}

// A call that overlapped a prompt dial does not count, because the slow ones among concurrent calls
// always end in a row.
void LocalHealth::record_late_answer(Duration duration) {
  if (loop_.get_time() - duration >= prompt_dial_time_) ++late_dial_count_;
  if (duration < kProbeTimeout)
    late_answer_expiry_time_ =
        std::max(late_answer_expiry_time_, loop_.get_time() + kMaxFailureDetectionTime);
  if (is_delayed()) extend_overload();
}

// The monotonic clock stops while the machine is suspended, so the wall clock counts too.
bool LocalHealth::is_cut_off() const {
  return std::max(loop_.get_time() - contact_time_, loop_.get_unix_time() - contact_unix_time_) >
         kEvictionDelay;
}

void LocalHealth::record_dial(const IpAddress& address, Duration duration,
                              bool is_peer_overloaded) {
  const TimePoint now = loop_.get_time();
  dial_duration_.add_sample(std::min(duration, kProbeTimeout), now);
  if (path_minimums_ms_.size() >= kMaxPathCount) path_minimums_ms_.clear();
  const auto duration_ms = static_cast<uint32_t>(duration / 1ms);
  const auto [path, is_new] = path_minimums_ms_.try_emplace(hash_address(address), duration_ms);
  path->second = std::min(path->second, duration_ms);
  // The node's own minimum expires, so a link that has become slower for good is no load either.
  const Duration minimum = std::max<Duration>(get_path_delay(), is_new ? 0ms : path->second * 1ms);
  const bool is_late = duration - minimum > kMaxQueueingDelay;
  if (!is_late) {
    late_dial_count_ = 0;
    prompt_dial_time_ = now;
  } else if (!is_new || is_peer_overloaded) {
    record_late_answer(duration);
  }
  if (is_delayed()) {
    dial_window_size_ = std::max(dial_window_size_ * kWindowDecreaseFactor, kMinWindowSize);
  } else if (!is_late) {
    // As in TCP Hybla, a long path grows the window as fast per second as a short one.
    const double increase = std::max(1.0, to_seconds(get_path_delay()));
    dial_window_size_ = std::min(dial_window_size_ + increase, kMaxWindowSize);
  }
  dial_slots_.set_capacity(static_cast<uint64_t>(dial_window_size_));
}

Duration LocalHealth::get_path_delay() const {
  return dial_duration_.has_sample() ? dial_duration_.get_min_rtt() : 0s;
}

Duration LocalHealth::get_hedge_delay() const {
  return is_delayed() ? kProbeTimeout
                      : std::min(kProbeHedgeDelay + 2 * get_path_delay(), kProbeTimeout);
}

bool LocalHealth::is_delayed() const {
  return is_lagging() || late_dial_count_ >= kMinLateDialCount;
}

}  // namespace larkspur::membership
