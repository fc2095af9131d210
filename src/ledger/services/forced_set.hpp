#pragma once

#include "common/protocol/network_config.hpp"
#include "ledger/log/entry.hpp"

namespace larkspur::ledger {

// The last `replica force`, as the member ledger.forced_log of the signed network file states it.
// Nodes and clients read only its term.
struct ForcedSet {
  ledger_log::Term term = 0;  // 0 if the file states none.
  std::vector<HostPort> replicas{};

  static ForcedSet from_network(const NetworkConfig& network);
  // Returns a copy of `network` whose sign_successor states this set.
  NetworkConfig add_to_network(NetworkConfig network) const;
};

// The same for the member ledger.last_payout_number, which is 0 if it is absent.
int64_t get_last_payout_number(const NetworkConfig& network);
NetworkConfig add_last_payout_number(NetworkConfig network, int64_t number);
// Returns whether `network` states payout `number` or a later one, and outranks each file that
// states an earlier one.
bool states_payout(const NetworkConfig& network, int64_t number);

}  // namespace larkspur::ledger
