#pragma once

#include <optional>
#include <string>

#include "ledger/app/ledger_directory.hpp"
#include "ledger/services/node_alert.hpp"

namespace larkspur::ledger_app {

struct ServeOptions {
  std::string database_url;
  std::optional<HostPort> listen_endpoint;
  std::optional<Duration> audit_interval;
  std::optional<Duration> suspension_grace_period;
  std::vector<std::string> initial_replicas;
  bool is_standby = false;
  std::string alert_command;
  ledger::AlertOptions alerts;  // Without deliver_alert.
};

// Runs a ledger process until SIGINT or SIGTERM.
Result<> serve_ledger(const LedgerDirectory& directory, const ServeOptions& options);

}  // namespace larkspur::ledger_app
