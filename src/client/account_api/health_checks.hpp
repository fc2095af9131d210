#pragma once

#include "client/account_api/account.hpp"
#include "client/network_session/socket_transports.hpp"

namespace larkspur {

struct HealthCheck {
  std::string name;
  Result<std::string> outcome;  // What was found, or the cause of the failure.
};

// Checks the home, unless `options` has a network file, and the paths to the ledger and the nodes.
// `account` was opened with `options` and `transports`.
Task<std::vector<HealthCheck>> run_health_checks(Account& account, const AccountOptions& options,
                                                 const SocketTransports& transports);

}  // namespace larkspur
