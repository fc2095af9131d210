#pragma once

#include "core/event_loop.hpp"
#include "protocol/types.hpp"
#include "rpc/peer_health.hpp"

namespace larkspur::node {

// What a coordinator's forwards have shown about its own link and about its receivers.
class ForwardLinks {
 public:
  explicit ForwardLinks(EventLoop& loop) : loop_(loop) {}

  void record_success(const NodeId& receiver_id) {
    if (is_failing(receiver_id)) receivers_.update_health(receiver_id).record_success();
  }
  void record_abandonment(const NodeId& receiver_id) {
    receivers_.update_health(receiver_id).record_error({ErrorCode::kTimeout, ""}, loop_.get_time());
  }
  // `duration` is that of one copy of a chunk of the maximum size.
  void record_duration(Duration duration) { durations_.add_sample(duration, loop_.get_time()); }
  // Is called about twice a second while chunks are being forwarded, with the transport's count.
  void record_sent_bytes(uint64_t total_bytes) {
    const Duration interval = loop_.get_time() - sample_time_;
    if (interval < kMinSampleInterval) return;
    const auto rate = static_cast<uint64_t>(
        static_cast<double>(total_bytes - std::exchange(total_bytes_, total_bytes)) /
        to_seconds(interval));
    sample_time_ = loop_.get_time();
    if (interval > 2 * kMinSampleInterval || rate < get_send_rate()) return;
    peak_rate_ = rate;
    peak_time_ = sample_time_;
  }

  // Returns whether a forward takes unusually long, or a recent one to its receiver was abandoned.
  bool is_overdue(const NodeId& receiver_id, TimePoint start_time) const {
    // If all forwards are slow, this node's uplink is the cause, and it could carry no further
    // upload.
    if (durations_.get_smoothed_rtt() > 7s) return false;
    return is_failing(receiver_id) || loop_.get_time() - start_time >
                                          std::max<Duration>(4 * durations_.get_smoothed_rtt(), 3s);
  }
  // Returns the peak in bytes per second, which is a lower bound of the uplink. Returns 0 an hour
  // after it, so that the estimate follows a changed link.
  uint64_t get_send_rate() const { return loop_.get_time() - peak_time_ < 1h ? peak_rate_ : 0; }

 private:
  // A shorter interval would measure how fast the socket buffers fill.
  static constexpr Duration kMinSampleInterval = 900ms;

  bool is_failing(const NodeId& receiver_id) const {
    return receivers_.get_health(receiver_id).is_backing_off(loop_.get_time());
  }

  EventLoop& loop_;
  RttEstimator durations_{4s};
  TimePoint sample_time_;
  uint64_t total_bytes_ = 0;
  uint64_t peak_rate_ = 0;
  TimePoint peak_time_;
  PeerHealthTable<NodeId> receivers_{64, PeerHealth({10s, 5min})};
};

}  // namespace larkspur::node
