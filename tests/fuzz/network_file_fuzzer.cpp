// An accepted network file is valid and survives a round trip.

#include "common/protocol/network_config.hpp"
#include "fuzz_target.hpp"
#include "testing/world/world.hpp"

namespace larkspur::fuzz {
namespace {

const SignatureScheme& get_scheme() { return sim::World::get_signatures(); }

NetworkConfig make_network() {
  return {.ledger_key = get_scheme().derive_key_pair({}).public_key,
          .ledger_endpoints = {{"ledger.example", 7401}},
          .bootstrap_endpoints = {{"192.0.2.1", 7400}, {"2001:db8::1", 7400}}};
}

}  // namespace

std::vector<std::string> generate_seeds() {
  NetworkConfig network = make_network();
  const std::string update = network.sign_successor(get_scheme(), get_scheme().derive_key_pair({}));
  network.parameters.currency.code = "EUR";
  return {network.to_json(), update};
}

bool run_input(std::string_view input) {
  const Result<NetworkConfig> network = NetworkConfig::from_json(input, get_scheme());
  if (!network) return false;
  check_invariant(network->parameters.validate().has_value(), "accepted parameters are valid");
  check_invariant(NetworkConfig::from_json(network->to_json(), get_scheme()) == network,
                  "a network file survives a round trip");
  if (const NetworkConfig current = make_network(); current.verify_update(input, get_scheme())) {
    check_invariant(network->sequence > 0 && network->ledger_key == current.ledger_key &&
                        network->parameters.group_size == current.parameters.group_size &&
                        network->parameters.slot_count == current.parameters.slot_count,
                    "an update is newer, and keeps the ledger and the permanent parameters");
  }
  return true;
}

}  // namespace larkspur::fuzz
