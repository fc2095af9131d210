#pragma once

#include <memory>

#include "client/chunk_transfer/types.hpp"
#include "common/protocol/network_config.hpp"
#include "common/rpc/transport.hpp"

namespace larkspur {

// How a client reaches the network: through sockets, or in a simulation.
class TransportFactory {
 public:
  enum class Target { kNodes, kLedger };

  virtual ~TransportFactory() = default;

  // The result authenticates as `key_pair`, and only dials.
  virtual Result<std::unique_ptr<Transport>> create_transport(Target target,
                                                              const KeyPair& key_pair,
                                                              const NetworkConfig& network) = 0;
  // Returns the options that follow from the machine and its connections.
  virtual ClientOptions make_client_options() const = 0;
};

}  // namespace larkspur
