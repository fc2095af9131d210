#include "ledger/forced_set.hpp"

#include <nlohmann/json.hpp>

namespace larkspur::ledger {

using Json = nlohmann::ordered_json;

// Only a file that the ledger has signed keeps this member, so it is well-formed.
ForcedSet ForcedSet::from_network(const NetworkConfig& network) {
  const Json member = Json::parse(network.to_json())["ledger"]["forced_log"];
  if (member.is_null()) return {};
  ForcedSet set{member.at("term")};
  for (const Json& address : member.at("replicas"))
    set.replicas.push_back(HostPort::from_text(address.get<std::string>()).value());
  return set;
}

NetworkConfig ForcedSet::add_to_network(NetworkConfig network) const {
  Json addresses = Json::array();
  for (const HostPort& replica : replicas) addresses.push_back(replica.to_text());
  Json document = Json::parse(network.to_json());
  document["ledger"]["forced_log"] = {{"term", term}, {"replicas", addresses}};
  network.signed_json = document.dump();
  // An older copy of the ledger may publish files before it learns of this one.
  constexpr uint64_t kSequenceStep = 1000;
  network.sequence += kSequenceStep;
  return network;
}

}  // namespace larkspur::ledger
