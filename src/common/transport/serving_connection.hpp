#pragma once

#include <list>
#include <map>

#include "common/transport/connection.hpp"

namespace larkspur::transport {

// The streams of a connection that the peer opens: the requests that this side serves.
class ServingConnection : public Connection {
 public:
  ~ServingConnection() override;

  // Cancels the handlers and drops the unsent responses. The callers get kBusy.
  void cancel_requests();

 protected:
  ServingConnection(ConnectionContext& context, const Endpoint& peer_endpoint);

  // Returns whether the connection may serve requests now.
  virtual bool try_admit() = 0;
  // Is called when a stream of either direction has ended.
  virtual void on_stream_ended() = 0;

  Result<> receive_request_frame(const Frame& frame);
  void remove_request(StreamId stream_id);
  bool has_requests() const { return !requests_.empty(); }
  bool has_served() const { return has_served_; }
  void stop_serving();

 private:
  class Request;
  struct SentPayload {
    Payload payload;
    TimePoint send_time;
    std::optional<uint64_t> end_offset{};  // In the sent bytes, once the socket has the last batch.
  };

  Result<> begin_request(const RequestFrame& head);
  // A socket's buffer can take a whole chunk at once. So the payload of a repair, and with it its
  // share of the node's pool, is kept for as long as it occupies the uplink.
  void release_acknowledged_payloads();
  // Enforces the minimum transfer rate for as long as there are requests.
  void schedule_check();
  Result<> check_progress();
  bool try_charge_throttle(Priority priority, size_t byte_count) {
    using enum RequestThrottle::TrafficClass;
    return get_context().throttle.try_charge_bytes(
        get_peer_endpoint().address, priority == Priority::kControl ? kControl : kTransfer,
        byte_count);
  }

  bool has_served_ = false;
  // The requests that the throttle has refused since the last progress check.
  size_t throttled_bytes_ = 0;
  std::optional<Counters> counters_at_check_;  // Is set while a check is scheduled.
  uint64_t acknowledged_bytes_at_check_ = 0;
  Timer check_timer_;
  std::map<StreamId, std::unique_ptr<Request>> requests_;
  std::list<SentPayload> sent_payloads_;
  Timer acknowledgement_timer_{get_context().loop};
};

}  // namespace larkspur::transport
