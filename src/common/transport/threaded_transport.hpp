#pragma once

#include <memory>

#include "common/rpc/transport.hpp"
#include "common/transport/asio_loop.hpp"
#include "common/transport/transport_options.hpp"

namespace larkspur {

class ThreadedTransport : public Transport {
 public:
  // Gives each thread a copy; see TlsTransport::follow_parameters.
  virtual void set_parameters(const NetworkParameters& parameters) = 0;
};

// Returns a Transport for `loop` whose TLS and sockets run on other threads, because one thread
// moves only about 8 Gbit/s. Each peer belongs to one thread, and each thread gets an equal share
// of the connection and dial limits, which it lowers if the router's NAT table fills. The rate
// limits hold for all threads together. It does not listen, and releases request payloads on its
// threads. It must outlive the Tasks that it returns. Fails as TlsTransport::create does.
Result<std::unique_ptr<ThreadedTransport>> create_threaded_transport(AsioLoop& loop,
                                                                     TransportOptions options);

}  // namespace larkspur
