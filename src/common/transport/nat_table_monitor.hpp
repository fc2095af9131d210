#pragma once

#include <algorithm>

#include "common/core/time.hpp"

namespace larkspur::transport {

// Detects that the router's NAT table is full: it then drops the first packet of a new connection,
// and no other. It does no I/O.
class NatTableMonitor {
 public:
  struct Dial {
    TimePoint start_time;
    bool has_lost_syn = false;
    bool has_lost_hello = false;
  };

  // Records an established connection. Returns whether the table is full.
  bool record_handshake(const Dial& dial, TimePoint now) {
    record_success();
    if (dial.start_time < detection_time_) return false;
    // A lossy link drops a ClientHello as often as a SYN.
    const int change =
        (dial.has_lost_syn ? kLossWeight : -1) - (dial.has_lost_hello ? 2 * kLossWeight : 0);
    loss_score_ = std::max(0, loss_score_ + change);
    return loss_score_ >= kMinFailureCount * kLossWeight && record_detection(now);
  }

  // Records a dial that no host has answered. Dead peers and outages cause that too, so it shows a
  // full table only if no dial at all succeeds, and open connections keep receiving bytes.
  bool record_timeout(TimePoint now, bool has_received_bytes = true) {
    if (timeout_count_ == 0) first_timeout_time_ = now;
    timeout_count_ = has_received_bytes ? timeout_count_ + 1 : 0;
    return timeout_count_ >= kMinFailureCount && now - first_timeout_time_ >= kMinBlockedDuration &&
           record_detection(now);
  }

  void record_success() { timeout_count_ = 0; }

 private:
  static constexpr int kMinFailureCount = 16;
  // The score rises only while over a fifth of the SYNs are lost.
  static constexpr int kLossWeight = 4;
  // A node probes several ports in this time.
  static constexpr Duration kMinBlockedDuration = 45s;

  bool record_detection(TimePoint now) {
    *this = {};
    detection_time_ = now;
    return true;
  }

  TimePoint detection_time_;
  TimePoint first_timeout_time_;
  int loss_score_ = 0;
  int timeout_count_ = 0;
};

}  // namespace larkspur::transport
