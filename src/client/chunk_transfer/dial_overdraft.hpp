#pragma once

#include "common/core/backoff.hpp"
#include "common/core/token_bucket.hpp"

namespace larkspur::chunk_transfer {

// The dials of transfers beyond the dial budget. The budget assumes that a router keeps a closed
// connection for 120 s, but a client resets its connections, and Linux then keeps them for 10 s. On
// another router the table may fill, and dials stall: a circuit breaker then stops the overdraft.
// It does no I/O.
class DialOverdraft {
 public:
  // Longer than a dial whose first SYN is lost.
  static constexpr Duration kStallTimeout = 2s;

  explicit DialOverdraft(TimePoint now) : bucket_(kDialsPerSecond, kDialsPerSecond, now) {}

  bool is_stopped(TimePoint now) const { return now < resume_time_; }

  bool try_charge_dial(TimePoint now) {
    if (is_stopped(now) || bucket_.count_tokens(now) < 1) return false;
    bucket_.remove_tokens(1, now);
    return true;
  }

  void record_success() { stall_score_ = std::max(0, stall_score_ - 1); }
  // Returns whether this stall stops the overdraft.
  bool record_stall(TimePoint now) {
    if (is_stopped(now)) return false;
    stall_score_ += kStallWeight;
    if (stall_score_ < kMaxStallScore) return false;
    stall_score_ = 0;
    resume_time_ = now + backoff_.take_delay();
    return true;
  }

 private:
  // Half of the default NAT entries in 10 s, which serves a read of over 1.5 Gbit/s.
  static constexpr double kDialsPerSecond = 200;
  // The score rises only while over a fifth of the dials stall, which dead nodes do not explain.
  static constexpr int kStallWeight = 4;
  static constexpr int kMaxStallScore = 16 * kStallWeight;

  TokenBucket bucket_;
  Backoff backoff_{30min, 24h};
  TimePoint resume_time_;
  int stall_score_ = 0;
};

}  // namespace larkspur::chunk_transfer
