// An accepted network file is valid and survives a round trip.

#include "fuzz_target.hpp"
#include "protocol/network_config.hpp"

namespace larkspur::fuzz {

std::vector<std::string> generate_seeds() {
  const NetworkConfig network{.ledger_endpoints = {{"ledger.example", 7401}},
                              .bootstrap_endpoints = {{"192.0.2.1", 7400}, {"2001:db8::1", 7400}}};
  return {network.to_json()};
}

bool run_input(std::string_view input) {
  const Result<NetworkConfig> network = NetworkConfig::from_json(input);
  if (!network) return false;
  check_invariant(network->parameters.validate().has_value(), "accepted parameters are valid");
  check_invariant(NetworkConfig::from_json(network->to_json()) == network,
                  "a network file survives a round trip");
  return true;
}

}  // namespace larkspur::fuzz
