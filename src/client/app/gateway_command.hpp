#pragma once

#include <string>
#include <vector>

#include "client/app/command_context.hpp"
#include "client/cache/workspace.hpp"

namespace larkspur::client_app {

struct GatewayOptions {
  HostPort listen_address{"127.0.0.1", 8080};
  std::vector<std::string> allowed_hosts;
  std::optional<bool> serves_names;
};

// A name is no secret, so by default only a gateway for this computer opens the account.
Access choose_gateway_access(const AccountOptions& account, const GatewayOptions& options);

// Serves until it is cancelled.
Task<Result<>> run_gateway(GatewayOptions options, CommandContext& context,
                           cache::Workspace& workspace);

}  // namespace larkspur::client_app
