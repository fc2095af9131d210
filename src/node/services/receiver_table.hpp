#pragma once

#include "common/protocol/types.hpp"
#include "common/rpc/peer_health.hpp"

namespace larkspur::node {

// What a node's forwards have shown about their receivers.
class ReceiverTable {
 public:
  explicit ReceiverTable(EventLoop& loop) : loop_(loop) {}

  void record_start(const NodeId& id) {
    if (loop_.get_time() < receivers_.get_health(id).congestion_end_time)
      receivers_.update_health(id).ready_time = loop_.get_time() + kBusyInterval;
  }
  // `send_rate` is the receiver's claim in bytes per second, or 0.
  void record_success(const NodeId& id, uint64_t send_rate) {
    Receiver& receiver = receivers_.update_health(id);
    receiver.health.record_success();
    receiver.ready_time = {};
    receiver.send_rate = send_rate;
  }
  void record_busy_answer(const NodeId& id) {
    Receiver& receiver = receivers_.update_health(id);
    receiver.ready_time = loop_.get_time() + kBusyInterval;
    receiver.congestion_end_time = loop_.get_time() + kCongestionDuration;
  }
  void record_abandonment(const NodeId& id) {
    receivers_.update_health(id).health.record_error({ErrorCode::kTimeout, ""}, loop_.get_time());
  }

  // Returns false while a copy would only wait for the receiver's pool, and hold the sender's.
  bool is_ready(const NodeId& id) const {
    return loop_.get_time() >= receivers_.get_health(id).ready_time;
  }
  // Returns whether a recent transfer that involved the node was abandoned.
  bool is_failing(const NodeId& id) const {
    return receivers_.get_health(id).health.is_backing_off(loop_.get_time());
  }
  uint64_t get_send_rate(const NodeId& id) const { return receivers_.get_health(id).send_rate; }

 private:
  // For kCongestionDuration after `busy`, a receiver gets one copy in this time or per success.
  static constexpr Duration kBusyInterval = 2s;
  static constexpr Duration kCongestionDuration = 10s;

  struct Receiver {
    PeerHealth health{{10s, 5min}};
    TimePoint ready_time;
    TimePoint congestion_end_time;
    uint64_t send_rate = 0;
  };

  EventLoop& loop_;
  PeerHealthTable<NodeId, Receiver> receivers_{512};
};

}  // namespace larkspur::node
