#include "ledger/services/forced_set.hpp"

#include <nlohmann/json.hpp>

#include "common/rpc/network_file_exchange.hpp"

namespace larkspur::ledger {

namespace {

using Json = nlohmann::ordered_json;

// A node keeps only the file with the highest sequence number. This step exceeds that of a force,
// so the file of a database that lacks a payout never replaces one that states it.
constexpr uint64_t kPayoutSequenceStep = 1'000'000;

// An older copy of the ledger may publish files before it learns of this one, which therefore skips
// `sequence_step` numbers.
NetworkConfig add_ledger_member(NetworkConfig network, const char* name, const Json& value,
                                uint64_t sequence_step) {
  Json document = Json::parse(network.to_json());
  document["ledger"][name] = value;
  network.signed_json = document.dump();
  network.sequence += sequence_step;
  return network;
}

}  // namespace

// Only a file that the ledger has signed keeps this member, so it is well-formed.
ForcedSet ForcedSet::from_network(const NetworkConfig& network) {
  const Json member = Json::parse(network.to_json())["ledger"]["forced_log"];
  if (member.is_null()) return {};
  ForcedSet set{get_forced_log_term(network)};
  for (const Json& address : member.at("replicas"))
    set.replicas.push_back(HostPort::from_text(address.get<std::string>()).value());
  return set;
}

NetworkConfig ForcedSet::add_to_network(NetworkConfig network) const {
  Json addresses = Json::array();
  for (const HostPort& replica : replicas) addresses.push_back(replica.to_text());
  constexpr uint64_t kSequenceStep = 1000;
  return add_ledger_member(std::move(network), "forced_log",
                           {{"term", term}, {"replicas", addresses}}, kSequenceStep);
}

int64_t get_last_payout_number(const NetworkConfig& network) {
  return Json::parse(network.to_json())["ledger"].value("last_payout_number", int64_t{0});
}

NetworkConfig add_last_payout_number(NetworkConfig network, int64_t number) {
  const int64_t step_count =
      std::max<int64_t>(number - static_cast<int64_t>(network.sequence / kPayoutSequenceStep), 1);
  return add_ledger_member(std::move(network), "last_payout_number", number,
                           step_count * kPayoutSequenceStep - 1);
}

bool states_payout(const NetworkConfig& network, int64_t number) {
  return get_last_payout_number(network) >= number &&
         std::cmp_greater_equal(network.sequence / kPayoutSequenceStep, number);
}

}  // namespace larkspur::ledger
