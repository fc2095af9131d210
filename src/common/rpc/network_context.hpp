#pragma once

#include "common/core/environment.hpp"
#include "common/protocol/network_config.hpp"
#include "common/protocol/node_record.hpp"
#include "common/protocol/signing.hpp"
#include "common/rpc/transport.hpp"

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
