#pragma once

#include <unordered_map>
#include <utility>

#include "common/core/backoff.hpp"
#include "common/core/rtt_estimator.hpp"
#include "common/rpc/error_class.hpp"

namespace larkspur {

// What a caller's own requests have shown about one peer: its latency, and until when it should get
// no optional request. It does no I/O, and never affects a peer's rank.
class PeerHealth {
 public:
  explicit PeerHealth(Backoff failure_backoff = {1s, 1min}) : failure_backoff_(failure_backoff) {}

  // Ends any backoff.
  void record_success();
  // The same, and adds a latency sample.
  void record_success(Duration rtt, TimePoint now);
  // Starts a backoff if classify_error blames the peer. The errors of concurrent requests lengthen
  // it once, because those that arrive during a backoff are not counted.
  void record_error(const Error& error, TimePoint now);

  const RttEstimator& get_rtt() const { return rtt_; }
  // Returns the consecutive failures. An answer, kBusy included, is not a failure.
  int get_failure_count() const { return failure_count_; }
  TimePoint get_retry_time() const { return retry_time_; }
  bool is_backing_off(TimePoint now) const { return now < retry_time_; }

 private:
  static constexpr Duration kMaxBusyDelay = 2s;

  RttEstimator rtt_;
  Backoff failure_backoff_;
  Backoff busy_backoff_{20ms, kMaxBusyDelay};
  TimePoint retry_time_;
  int failure_count_ = 0;
};

// The PeerHealth, or a `Health` that extends it, of the most recently used peers: at least
// `capacity` of them and at most twice as many. A forgotten peer counts as healthy.
template <typename Key, typename Health = PeerHealth>
class PeerHealthTable {
 public:
  explicit PeerHealthTable(size_t capacity, Health initial_health = Health())
      : capacity_(capacity), initial_health_(std::move(initial_health)) {}

  // Both references are valid until the next call of update_health.
  const Health& get_health(const Key& key) const {
    if (const auto entry = recent_.find(key); entry != recent_.end()) return entry->second;
    const auto entry = older_.find(key);
    return entry == older_.end() ? initial_health_ : entry->second;
  }
  Health& update_health(const Key& key) {
    if (const auto entry = recent_.find(key); entry != recent_.end()) return entry->second;
    Health health = get_health(key);
    if (recent_.size() >= capacity_) older_ = std::exchange(recent_, {});
    return recent_.emplace(key, std::move(health)).first->second;
  }

 private:
  size_t capacity_;
  Health initial_health_;
  std::unordered_map<Key, Health> recent_;
  std::unordered_map<Key, Health> older_;
};

}  // namespace larkspur
