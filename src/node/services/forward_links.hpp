#pragma once

#include "common/protocol/types.hpp"
#include "common/rpc/peer_health.hpp"
#include "node/services/forward_window.hpp"

namespace larkspur::node {

// What a node's forwards have shown about its uplink and about their receivers.
class ForwardLinks {
 public:
  ForwardLinks(EventLoop& loop, uint64_t known_rate);

  // The bytes of the running forwards. Its capacity is some seconds of the send rate: more flows
  // would overflow the uplink's queue, and would finish later without finishing more.
  ForwardWindow& get_window() { return window_; }
  // Returns how many further chunks of the maximum size would start soon.
  size_t count_spare_forwards() const;

  void record_success(const NodeId& peer_id);
  void record_abandonment(const NodeId& peer_id);
  // `duration` is that of one copy of a chunk of the maximum size.
  void record_duration(Duration duration) { durations_.add_sample(duration, loop_.get_time()); }
  // Is called about twice a second while chunks are being forwarded, with the transport's count.
  void record_sent_bytes(uint64_t total_bytes);

  // Returns whether the running forwards use most of the uplink.
  bool is_uplink_busy() const;
  // Returns whether a recent transfer that involved the peer was abandoned.
  bool is_failing(const NodeId& peer_id) const;
  // Returns whether a forward takes unusually long, or its receiver is failing.
  bool is_overdue(const NodeId& receiver_id, TimePoint start_time) const;
  // Returns the peak in bytes per second, which is a lower bound of the uplink. Returns
  // `known_rate` an hour after it, so that the estimate follows a changed link.
  uint64_t get_send_rate() const;

 private:
  uint64_t get_peak_rate() const;

  EventLoop& loop_;
  uint64_t known_rate_;
  ForwardWindow window_;
  ForwardWindow::Capacity capacity_;  // That of `window_` unless its forwards have stalled.
  RttEstimator durations_{4s};
  TimePoint sample_time_;
  uint64_t total_bytes_ = 0;
  uint64_t latest_rate_ = 0;
  uint64_t peak_rate_ = 0;
  TimePoint peak_time_;
  PeerHealthTable<NodeId> peers_{64, PeerHealth({10s, 5min})};
};

}  // namespace larkspur::node
