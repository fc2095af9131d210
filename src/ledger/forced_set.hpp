#pragma once

#include "ledger_log/entry.hpp"
#include "protocol/network_config.hpp"

namespace larkspur::ledger {

// The last `replica force`, as the member ledger.forced_log of the signed network file states it.
// Nodes and clients pass that member on unread.
struct ForcedSet {
  ledger_log::Term term = 0;  // 0 if the file states none.
  std::vector<HostPort> replicas{};

  static ForcedSet from_network(const NetworkConfig& network);
  // Returns a copy of `network` whose sign_successor states this set.
  NetworkConfig add_to_network(NetworkConfig network) const;
};

}  // namespace larkspur::ledger
