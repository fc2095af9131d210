#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <vector>

#include "common/core/endpoint.hpp"
#include "common/core/rtt_estimator.hpp"
#include "common/core/semaphore.hpp"
#include "node/membership/timers.hpp"

namespace larkspur::membership {

// Tells whether this node is itself delayed or cut off, in which case a missing answer says less
// about the peer, as in Lifeguard (DSN 2018). Load is the lag of the event loop, or a dial's
// delay above the path's own minimum, so a long path alone never counts.
class LocalHealth {
 public:
  explicit LocalHealth(EventLoop& loop);

  // Is called when a message arrives after the node was cut off, paused or suspended.
  std::function<void()> on_reconnect;

  void record_contact();
  // Requires an admitted peer.
  void record_peer_condition(uint64_t id_prefix, bool is_overloaded);
  // `duration` ends with the first answer. The first dial on a path cannot tell distance from load,
  // so it is late only if `is_peer_overloaded`, and it exceeds the node's shortest dial to any
  // peer.
  void record_dial(const IpAddress& address, Duration duration, bool is_peer_overloaded = false);
  // The same for an open connection. It counts only if it would be late even as a dial.
  void record_ping(const IpAddress& address, Duration duration);
  // Records that a running node has been silent for about as long as a probe waits.
  void record_starvation();
  // Records that the own probe of such a node has timed out.
  void record_disputed_timeout() { late_answer_expiry_time_ = loop_.get_time() + kMaxGracePeriod; }
  // Unlike the lag of a running loop, that of a timer includes the wait for a core.
  void record_timer_lag(Duration lag) { record_lag(timer_lag_, lag); }

  TimePoint get_contact_time() const { return contact_time_; }
  bool is_cut_off() const;
  // Returns the node's shortest recent dial, or zero before the first.
  Duration get_path_delay() const;
  // Returns the time after which a dial is late.
  Duration get_hedge_delay() const;
  // Returns whether the event loop lags, or each of the last few dials was late, which no single
  // slow peer explains.
  bool is_delayed() const;
  bool is_lagging() const;
  bool is_overloaded() const { return loop_.get_time() < overload_end_time_; }
  // Returns whether most of the recently heard peers, and at least three, have announced overload,
  // and this node has measured it.
  bool is_overload_widespread() const {
    return 2 * overloaded_peer_count_ > std::max<size_t>(peer_conditions_.size(), 4) &&
           has_measured_delay();
  }
  // Returns whether this node is overloaded, or a peer has recently said that it is.
  bool is_near_overload() const { return is_overloaded() || overloaded_peer_count_ > 0; }
  // The same, but one or two peers do not suffice, and this node must have measured it.
  bool is_overload_shared() const {
    return (is_overloaded() || overloaded_peer_count_ > 2) && has_measured_delay();
  }
  // Returns whether anything but this node's own late dials, which a firewall can cause too,
  // suggests overload.
  bool is_overload_corroborated() const { return is_lagging() || overloaded_peer_count_ > 2; }
  // Returns whether the event loop has recently been late by most of kProbeTimeout.
  bool is_starved() const { return loop_.get_time() < starvation_end_time_; }
  // Returns whether this node is overloaded, or has measured a delay while a peer is.
  bool has_measured_overload() const {
    return is_overloaded() || (is_near_overload() && has_measured_delay());
  }
  // Returns whether overload has recently made a running node look like a stopped one.
  bool is_saturated() const {
    return loop_.get_time() <
           (has_measured_overload() ? saturation_end_time_ : measured_saturation_end_time_);
  }

  // Bounds the concurrent admission dials by additive increase and multiplicative decrease.
  // Otherwise handshakes that queue for a CPU time out, and their repetitions sustain the queue.
  Task<Semaphore::Permit> acquire_dial_slot() { return dial_slots_.acquire(); }

 private:
  struct PeerCondition {
    uint64_t id_prefix;
    TimePoint time;
    bool is_overloaded;
  };

  void record_lag(RttEstimator& estimator, Duration lag);
  void record_late_answer(Duration duration);
  void extend_overload();

  // Returns whether this node is delayed, or an answer has recently arrived late. While all answers
  // are prompt, an announced overload explains no timeout.
  bool has_measured_delay() const {
    return is_delayed() || loop_.get_time() < late_answer_expiry_time_;
  }

  EventLoop& loop_;
  Timer lag_timer_;
  bool is_measuring_lag_ = false;
  RttEstimator loop_lag_;
  RttEstimator timer_lag_;
  TimePoint contact_time_;
  UnixTime contact_unix_time_;
  RttEstimator dial_duration_;
  // The shortest dial on each path, in ms, by a hash of the address. A collision misjudges a dial.
  boost::unordered_flat_map<uint32_t, uint32_t> path_minimums_ms_;
  int late_dial_count_ = 0;  // Consecutive.
  TimePoint prompt_dial_time_;
  TimePoint overload_end_time_;
  TimePoint late_answer_expiry_time_;
  TimePoint starvation_end_time_;
  TimePoint saturation_end_time_;
  TimePoint measured_saturation_end_time_;  // Counts only starvation during a measured overload.
  std::vector<PeerCondition> peer_conditions_;  // One per peer, the oldest first.
  size_t overloaded_peer_count_ = 0;
  double dial_window_size_;
  Semaphore dial_slots_;
};

}  // namespace larkspur::membership
