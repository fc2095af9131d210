#pragma once

#include <functional>

#include "common/transport/calling_connection.hpp"

namespace larkspur::transport {

// A connection that this side dials.
class OutboundConnection final : public CallingConnection {
 public:
  // Is called when the connection is established, becomes idle, or closes.
  using Observer = std::function<void(OutboundConnection&)>;

  // The `is_primary` connection to a peer takes the calls of flow 0. If the transport has a
  // handler, it is also offered to the peer for its requests.
  OutboundConnection(ConnectionContext& context, const Destination& destination, bool is_primary,
                     Observer observer);

  void start_dial(std::optional<IpAddress> source_address);
  // The peer sends its requests here until it gets the offer of the new connection.
  void release_after_replacement();

  const Destination& get_destination() const { return destination_; }
  bool is_primary() const { return is_primary_; }
  bool is_dialling() const { return dial_time_ && !get_peer_key(); }

 private:
  Result<> on_established() override;
  Result<> on_frame(const Frame& frame) override;
  void on_closed(const Error& error) override;
  bool try_admit() override { return true; }
  void on_stream_ended() override;
  Error describe_timeout(Duration timeout) const override;

  void record_failed_dial(const Error& error);
  void watch_tunnel();
  void schedule_idle_check(Duration remaining_time);
  CallPhase get_timeout_phase(Duration timeout) const;

  Destination destination_;
  bool is_primary_;
  bool is_offered_ = false;
  bool expects_requests_ = false;
  Observer observer_;
  std::optional<TimePoint> dial_time_;
  std::optional<DialStallMonitor::DialId> dial_id_;
  TimePoint handshake_end_time_;
  // The handshake timeout, and later the idle timeout.
  Timer timer_;
  Timer tunnel_timer_;
  // See Proxy::request_tunnel.
  std::shared_ptr<const void> tunnel_waiter_;
};

}  // namespace larkspur::transport
