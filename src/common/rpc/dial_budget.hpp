#pragma once

#include <algorithm>
#include <cmath>
#include <deque>
#include <optional>

#include "common/core/time.hpp"

// What keeps a process within its router's NAT table. The real and the simulated transport share
// it. It does no I/O.
namespace larkspur {

// A router may keep the entry of a closed connection for this long.
inline constexpr Duration kNatEntryLifetime = 120s;
// A client that is told no size assumes this one, until a DialStallMonitor finds the table full. It
// permits 180 dials a second. A client resets its connections, and Linux then keeps their entries
// for only 10 s, so such a router needs far fewer.
inline constexpr size_t kAssumedNatEntryCount = 32'768;

// Returns how many connections a client keeps open at most. The other entries are for closed ones.
inline size_t compute_client_connection_count(size_t nat_entry_count) {
  return std::min<size_t>(nat_entry_count * 3 / 8, 4096);
}

// Paces dials, so that the connections that are open or were closed within kNatEntryLifetime take
// at most `entry_count` entries. The first `reserved_count` open connections have entries of their
// own, and are charged only when they close. Any other is charged when it is dialled, and not again
// if it outlasts kNatEntryLifetime. A quarter of the unreserved entries may be charged at once.
class DialBudget {
 public:
  DialBudget(size_t entry_count, size_t reserved_count) { set_limits(entry_count, reserved_count); }

  // Keeps the share of the burst that is used.
  void set_limits(size_t entry_count, size_t reserved_count) {
    constexpr double kBurstShare = 0.25;
    reserved_count_ = std::min(reserved_count, entry_count / 2);
    const auto paced_count = static_cast<double>(entry_count - reserved_count_);
    const double used_share = std::min(charge_ / burst_count_, 1.0);
    rate_ = paced_count * (1 - kBurstShare) / to_seconds(kNatEntryLifetime);
    burst_count_ = std::max(1.0, paced_count * kBurstShare);
    charge_ = used_share * burst_count_;
  }

  // See Transport::get_dial_budget.
  double get_share(size_t queued_dial_count, TimePoint now) const {
    return std::min(1.0,
                    (count_dials(now) - static_cast<double>(queued_dial_count)) / burst_count_);
  }
  // Returns the time until a dial may start.
  Duration get_delay(TimePoint now) const {
    const std::chrono::duration<double> delay(std::max(0.0, 1 - count_dials(now)) / rate_);
    return std::chrono::ceil<Duration>(delay);
  }

  void record_open(TimePoint now) {
    if (open_count_++ >= reserved_count_) charge_dial(now);
  }
  void record_close(TimePoint now) {
    if (--open_count_ < reserved_count_) charge_dial(now);
  }
  // For a dial without record_open and record_close.
  void charge_dial(TimePoint now) {
    charge_ = get_charge(now) + 1;
    charge_time_ = now;
  }
  // Leaves no dial for the moment.
  void exhaust(TimePoint now) {
    charge_ = get_charge(now) + std::max(0.0, count_dials(now));
    charge_time_ = now;
  }

 private:
  double get_charge(TimePoint now) const {
    return std::max(0.0, charge_ - (rate_ * to_seconds(now - charge_time_)));
  }
  double count_dials(TimePoint now) const {
    const size_t unused_count = reserved_count_ - std::min(open_count_, reserved_count_);
    return burst_count_ - get_charge(now) + static_cast<double>(unused_count);
  }

  size_t reserved_count_ = 0;
  double rate_ = 0;
  double burst_count_ = 1;
  size_t open_count_ = 0;
  double charge_ = 0;
  TimePoint charge_time_;
};

// Detects within seconds that a client has filled its router's NAT table: most dials then get no
// answer, or an ICMP error, while the open connections still receive bytes.
class DialStallMonitor {
 public:
  using DialId = uint64_t;

  // Longer than a handshake whose first SYN is lost.
  static constexpr Duration kStallTimeout = 3s;

  DialId record_dial(TimePoint now, uint64_t received_bytes) {
    if (received_bytes != received_bytes_) receive_time_ = now;
    received_bytes_ = received_bytes;
    recent_dial_count_ = 1 + (recent_dial_count_ * std::exp(-to_seconds(now - dial_time_) /
                                                            to_seconds(kNatEntryLifetime)));
    dial_time_ = now;
    // In the order of their starts, because answers come before stalls are known.
    for (; !dials_.empty() && now - dials_.front().time >= kStallTimeout; ++first_id_) {
      const Dial& dial = dials_.front();
      if (dial.is_answered) {
        stall_score_ = std::max(0, stall_score_ - 1);
      } else if (dial.was_receiving && received_bytes > dial.received_bytes) {
        ++stall_score_;
      }
      dials_.pop_front();
    }
    dials_.push_back({now, received_bytes, is_receiving(now, 1s)});
    return first_id_ + dials_.size() - 1;
  }

  // A refusal is an answer too.
  void record_answer(DialId id) {
    if (id >= first_id_) dials_[id - first_id_].is_answered = true;
  }

  // Returns whether a dial in the last `duration` found that bytes had arrived.
  bool is_receiving(TimePoint now, Duration duration) const {
    return receive_time_ && now - *receive_time_ < duration;
  }

  // If the table has become full since the last call, returns about how many entries the recent
  // dials have taken.
  std::optional<size_t> take_detection() {
    if (stall_score_ < kMaxStallScore) return std::nullopt;
    stall_score_ = 0;
    first_id_ += dials_.size();
    dials_.clear();
    return static_cast<size_t>(recent_dial_count_);
  }

 private:
  struct Dial {
    TimePoint time;
    uint64_t received_bytes;
    bool was_receiving;
    bool is_answered = false;
  };

  // The score rises only while over half of the dials stall, which dead nodes do not explain.
  static constexpr int kMaxStallScore = 16;

  std::deque<Dial> dials_;
  DialId first_id_ = 0;
  int stall_score_ = 0;
  uint64_t received_bytes_ = 0;
  std::optional<TimePoint> receive_time_;
  double recent_dial_count_ = 0;
  TimePoint dial_time_;
};

// Returns the entry count for a client whose `used_count` entries have filled the table, or nothing
// if so few dials more likely met dead nodes, or if it is no lower than `entry_count`.
inline std::optional<size_t> lower_nat_entry_count(size_t entry_count, size_t used_count) {
  constexpr size_t kMinLoweredCount = 1000;
  constexpr size_t kMaxLoweredCount = 4000;
  // The other half is for other devices, and for the error of the estimate.
  const size_t lowered_count =
      std::clamp(std::min(used_count, entry_count) / 2, kMinLoweredCount, kMaxLoweredCount);
  if (used_count < kMinLoweredCount || lowered_count >= entry_count) return std::nullopt;
  return lowered_count;
}

}  // namespace larkspur
