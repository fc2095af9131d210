#pragma once

#include "client/account_api/account.hpp"
#include "client/app/report.hpp"
#include "client/network_session/socket_transports.hpp"

namespace larkspur::client_app {

// The values of the options that commands share.
struct CommandOptions {
  AccountOptions account;
  SocketOptions sockets;
  bool is_server = false;
  // As typed, because only the network file names the currency.
  std::optional<std::string> max_price;
  std::optional<std::string> max_total;
  ProgressMode progress_mode = ProgressMode::kNone;
  bool is_json = false;
};

// What one command runs with.
struct CommandContext {
  // For a command's last step, after which it could not be resumed: lets that step finish.
  void defer_stop_signal() {
    // This wait outlasts the command's own, so that no signal kills the process before its report.
    deferred_signal.emplace(loop.wait_for_stop_signal()).start();
  }

  const CommandOptions& options;
  AsioLoop& loop;
  SocketTransports& transports;
  Account& account;
  Job& job;
  ProgressReporter& progress;
  Report report{options.is_json, progress};
  std::function<void()> on_success_reported = [] {};
  std::optional<Task<int>> deferred_signal{};
};

}  // namespace larkspur::client_app
