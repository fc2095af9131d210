#pragma once

#include <string>

#include "apps/client/command_context.hpp"

namespace larkspur::client_app {

struct MountArguments {
  std::string directory;
  bool allows_other_users = false;
};

// Serves `link` as a file system until that is unmounted or the Task is cancelled.
Task<Result<>> run_mount(CommandContext& context, std::string link, MountArguments arguments);

}  // namespace larkspur::client_app
