#pragma once

#include "core/environment.hpp"
#include "protocol/network_config.hpp"
#include "protocol/node_record.hpp"
#include "protocol/signing.hpp"
#include "rpc/transport.hpp"

namespace larkspur {

// What every participant in a network is constructed with. Cheap to copy; what it refers to
// outlives the participant.
struct NetworkContext : Environment {
  const NetworkConfig& network;
  Transport& transport;
  RecordVerifier& records;

  const NetworkParameters& get_parameters() const { return network.parameters; }
  StatementCodec get_codec() const { return {signatures, network}; }
};

}  // namespace larkspur
