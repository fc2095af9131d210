#pragma once

#include <string>
#include <vector>

#include "apps/client/command_context.hpp"

namespace larkspur::client_app {

struct GatewayOptions {
  HostPort listen_address{"127.0.0.1", 8080};
  std::vector<std::string> allowed_hosts;
};

// Serves until it is cancelled.
Task<Result<>> run_gateway(CommandContext& context, GatewayOptions options);

}  // namespace larkspur::client_app
