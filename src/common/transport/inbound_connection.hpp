#pragma once

#include "common/transport/calling_connection.hpp"

namespace larkspur::transport {

// An accepted connection. Once the peer has offered it, it is in
// ConnectionContext::offered_connections.
class InboundConnection final : public CallingConnection {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // Returns whether `connection` now counts toward the connection limit. Until it does, its
    // requests are refused, and it is closed at the handshake timeout.
    virtual bool admit_connection(InboundConnection& connection) = 0;
    virtual void remove_connection(InboundConnection& connection) = 0;
  };

  InboundConnection(ConnectionContext& context, Owner& owner, const Endpoint& peer_endpoint);

  // Takes ownership of `descriptor`.
  void start(int descriptor);
  // Returns whether the peer connected by `time`, and has still not sent a whole ClientHello.
  bool lacks_hello_since(TimePoint time) const {
    return connect_time_ <= time && get_counters().sent_bytes == 0 && !has_unread_bytes();
  }

 private:
  Result<> on_established() override;
  Result<> on_frame(const Frame& frame) override;
  void on_closed(const Error& error) override;
  bool try_admit() override;
  void on_stream_ended() override;
  Result<bool> inspect_first_bytes() override;
  void schedule_idle_check(Duration delay);

  Owner& owner_;
  TimePoint connect_time_;  // The end of the TCP handshake.
  bool is_admitted_ = false;
  std::optional<OfferedConnections::iterator> offer_;
  // The handshake timeout, and later the idle timeout.
  Timer timer_;
};

}  // namespace larkspur::transport
