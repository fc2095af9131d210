#pragma once

#include <memory>
#include <string>

#include "core/endpoint.hpp"
#include "core/hash.hpp"
#include "transport/asio_loop.hpp"
#include "transport/tls_context.hpp"

namespace larkspur::transport {

// A reliable, encrypted byte stream in each direction, beside an established TLS connection.
class PayloadChannel {
 public:
  struct Options {
    Digest secret;  // From the TLS exporter. It authenticates both ends.
    TlsRole role;
    Endpoint peer_endpoint;  // A listener replaces it with the source of the first packet.
    // Is called after received bytes, more capacity or a failure. It must not use the channel.
    Callback on_changed;
  };

  virtual ~PayloadChannel() = default;

  // Stays false if the peer or the path does not support the channel.
  virtual bool is_open() const = 0;
  // Fails if a channel that was open has lost bytes.
  virtual Result<> check_state() const = 0;
  virtual size_t get_send_capacity() const = 0;
  virtual void send_bytes(std::string bytes) = 0;
  // The caller erases the bytes that it has used.
  virtual std::string& get_received_bytes() = 0;
};

class PayloadChannelFactory {
 public:
  virtual ~PayloadChannelFactory() = default;
  // A dialler's channel starts its handshake, and a listener's awaits it.
  virtual std::unique_ptr<PayloadChannel> create_channel(PayloadChannel::Options options) = 0;
};

// Returns a factory of QUIC channels on one UDP socket. Requires the build option LARKSPUR_QUIC.
Result<std::unique_ptr<PayloadChannelFactory>> open_quic_socket(AsioLoop& loop,
                                                                const Endpoint& local_endpoint);

}  // namespace larkspur::transport
