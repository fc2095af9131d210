#pragma once

#include <algorithm>
#include <functional>

#include "core/event_loop.hpp"

namespace larkspur::membership {

// Tells whether this node is itself slow or cut off, in which case a missing answer says less about
// the peer.
class LocalHealth {
 public:
  explicit LocalHealth(EventLoop& loop) : loop_(loop), contact_time_(loop.get_time()) {}

  // Is called when a ping or its answer arrives after the node was cut off or paused.
  std::function<void()> on_reconnect;

  void record_contact() {
    const bool was_cut_off = is_cut_off();
    contact_time_ = loop_.get_time();
    if (was_cut_off) on_reconnect();
  }
  // While other answers are prompt, the late one of an overloaded peer says nothing about this
  // node.
  void record_latency(Duration latency, bool is_peer_overloaded) {
    min_latency_ = std::min(min_latency_, latency);
    if (latency <= kHealthyLatency) {
      prompt_answer_time_ = loop_.get_time();
    } else if (is_peer_overloaded &&
               loop_.get_time() - prompt_answer_time_ < kPromptAnswerLifetime) {
      return;
    }
    mean_latency_ += (std::min(latency, kMaxLatencySample) - mean_latency_) / 8;
    if (is_delayed()) overload_end_time_ = loop_.get_time() + kOverloadHoldTime;
  }

  bool is_delayed() const { return mean_latency_ > kHealthyLatency; }
  // Returns whether answers take so long that a dial with a fixed timeout may fail for that reason.
  // A long path alone does not count, on which a dial takes three times the shortest ping.
  bool is_slow() const { return mean_latency_ > std::max(2 * kHealthyLatency, 4 * min_latency_); }
  // Stays true for a while, since the load that this sheds would bring the delay back.
  bool is_overloaded() const { return loop_.get_time() < overload_end_time_; }
  Duration get_silence() const { return loop_.get_time() - contact_time_; }
  bool is_cut_off() const { return get_silence() > kMaxSilence; }
  // Returns whether a timer for `due_time` that has just fired shows that this process was paused.
  bool was_paused(TimePoint due_time) const { return loop_.get_time() - due_time > kMinPause; }

  // Maintenance that can wait becomes rarer, which ends an overload that it would otherwise feed.
  template <typename Interval>
  Interval scale_interval(Interval interval) const {
    return is_overloaded() ? kOverloadIntervalFactor * interval : interval;
  }

  Duration scale_timeout(Duration timeout) const {
    const double factor = std::clamp(to_seconds(mean_latency_) / to_seconds(kHealthyLatency),
                                     is_cut_off() ? 2.0 : 1.0, kMaxFactor);
    return from_seconds(to_seconds(timeout) * factor);
  }

 private:
  // Longer than the longest heartbeat interval.
  static constexpr Duration kMaxSilence = 35s;
  static constexpr Duration kMinPause = 5s;
  static constexpr Duration kHealthyLatency = 750ms;
  // One slow peer, or a suspension of this process during a ping, must not lengthen all timeouts
  // and so delay evictions for minutes.
  static constexpr Duration kMaxLatencySample = 5s;
  static constexpr Duration kPromptAnswerLifetime = 10s;
  static constexpr Duration kOverloadHoldTime = 2min;
  static constexpr double kMaxFactor = 4;
  static constexpr int kOverloadIntervalFactor = 4;

  EventLoop& loop_;
  TimePoint contact_time_;
  TimePoint prompt_answer_time_;
  TimePoint overload_end_time_;
  Duration mean_latency_{};
  Duration min_latency_ = kMaxLatencySample;
};

}  // namespace larkspur::membership
