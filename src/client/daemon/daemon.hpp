#pragma once

#include "client/home/home.hpp"
#include "client/network_session/socket_transports.hpp"

namespace larkspur::user_daemon {

struct DaemonOptions {
  HostPort listen_address{"127.0.0.1", 0};
  std::optional<std::string> bandwidth_limit;  // A RateTimetable. Overrides that of the pages.
  std::string completion_command;              // See run_completion_hook.
  std::vector<std::string> arguments;          // Of this program, for the same daemon as a service.
};

// Fails unless `text` is a loopback address with a port.
Result<HostPort> parse_listen_address(std::string_view text);

// Runs the queue, the watches and the pages of `home`, which may be empty, until a stop signal or
// stop_daemon. See docs/design/daemon.md.
Task<Result<>> run_daemon(AsioLoop& loop, Home home, SocketOptions sockets, DaemonOptions options);

}  // namespace larkspur::user_daemon
