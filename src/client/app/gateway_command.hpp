#pragma once

#include <string>
#include <vector>

#include "client/app/command_context.hpp"
#include "client/cache/workspace.hpp"

namespace larkspur::client_app {

struct GatewayOptions {
  HostPort listen_address{"127.0.0.1", 8080};
  std::vector<std::string> allowed_hosts;
  bool serves_names = false;        // To whoever can connect.
  bool serves_local_names = false;  // See gateway::check_own_request.
};

// A name is no secret, so only a gateway that is told to serve names opens the account.
Access choose_gateway_access(const GatewayOptions& options);

// Serves until it is cancelled.
Task<Result<>> run_gateway(GatewayOptions options, CommandContext& context,
                           cache::Workspace& workspace);

}  // namespace larkspur::client_app
