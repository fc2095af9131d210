#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "common/core/event_loop.hpp"

namespace larkspur::dht {

// A bounded set whose keys expire `lifetime` after their insertion. When it is full it is cleared,
// so it suits only hints whose loss costs time.
class ExpiringSet {
 public:
  ExpiringSet(EventLoop& loop, Duration lifetime, size_t capacity)
      : loop_(loop), lifetime_(lifetime), capacity_(capacity) {}

  void insert_key(uint64_t key) {
    const TimePoint now = loop_.get_time();
    if (now >= next_sweep_time_) {
      erase_if(expiry_times_, [&](const auto& entry) { return entry.second <= now; });
      expiry_times_.rehash(0);
      next_sweep_time_ = now + lifetime_;
    }
    if (expiry_times_.size() >= capacity_) expiry_times_.clear();
    expiry_times_[key] = now + lifetime_;
  }
  void erase_key(uint64_t key) { expiry_times_.erase(key); }
  bool contains(uint64_t key) const {
    const auto entry = expiry_times_.find(key);
    return entry != expiry_times_.end() && entry->second > loop_.get_time();
  }

 private:
  EventLoop& loop_;
  Duration lifetime_;
  size_t capacity_;
  TimePoint next_sweep_time_;
  boost::unordered_flat_map<uint64_t, TimePoint> expiry_times_;
};

}  // namespace larkspur::dht
