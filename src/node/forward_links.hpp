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
  void record_duration(Duration duration) {
    sample_time_ = loop_.get_time();
    durations_.add_sample(duration, sample_time_);
  }

  // Returns whether a forward takes unusually long, or a recent one to its receiver was abandoned.
  bool is_overdue(const NodeId& receiver_id, TimePoint start_time) const {
    // If all forwards are slow, this node's uplink is the cause, and it could carry no further
    // upload.
    if (durations_.get_smoothed_rtt() > 7s) return false;
    return is_failing(receiver_id) || loop_.get_time() - start_time >
                                          std::max<Duration>(4 * durations_.get_smoothed_rtt(), 3s);
  }
  // Returns nothing after an hour without a sample, so that clients try a once slow node again.
  std::optional<Duration> find_recent_duration() const {
    if (!durations_.has_sample() || loop_.get_time() - sample_time_ > 1h) return std::nullopt;
    return durations_.get_smoothed_rtt();
  }

 private:
  bool is_failing(const NodeId& receiver_id) const {
    return receivers_.get_health(receiver_id).is_backing_off(loop_.get_time());
  }

  EventLoop& loop_;
  RttEstimator durations_{4s};
  TimePoint sample_time_;
  PeerHealthTable<NodeId> receivers_{64, PeerHealth({10s, 5min})};
};

}  // namespace larkspur::node
