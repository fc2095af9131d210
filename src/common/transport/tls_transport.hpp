#pragma once

#include <memory>

#include "common/rpc/transport.hpp"
#include "common/transport/asio_loop.hpp"
#include "common/transport/transport_options.hpp"

namespace larkspur {

// The Transport of a real process: TCP and mutual TLS 1.3 with Ed25519 keys. It must outlive the
// Tasks that it returns. docs/reference/transport.md has the wire format.
class TlsTransport : public Transport {
 public:
  // Fails with kIoError, naming the endpoint, if it cannot listen or the source address is not
  // local. Raises the process's limit on open files to the hard limit.
  static Result<std::unique_ptr<TlsTransport>> create(AsioLoop& loop, TransportOptions options);

  // Returns the endpoint with the port that was bound, or nothing if it does not listen.
  virtual std::optional<Endpoint> get_listen_endpoint() const = 0;
  // Replaces the limits of TransportOptions. Both are bytes per second. While either is 0, the
  // transport is offline: it has no connections, and calls fail with kConnectionFailed.
  virtual void set_rate_limits(uint64_t upload_rate, uint64_t download_rate) = 0;
  // Replaces the limits of TransportOptions, and closes idle connections beyond them. A client that
  // gets fewer NAT entries has filled its table, so its dial budget then starts empty.
  virtual void set_limits(const TransportLimits& limits) = 0;
  // Takes the oldest allowed protocol version from `parameters`, which outlive the transport and
  // change only on its loop. A connection of an older version ends when it next receives bytes.
  virtual void follow_parameters(const NetworkParameters& parameters) = 0;
};

}  // namespace larkspur
