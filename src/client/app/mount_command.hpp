#pragma once

#include <string>

#include "client/app/command_context.hpp"
#include "client/cache/workspace.hpp"

namespace larkspur::client_app {

struct MountArguments {
  std::string directory;
  bool allows_other_users = false;
};

// Serves `upload` as a file system until that is unmounted or the Task is cancelled.
Task<Result<>> run_mount(std::string upload, MountArguments arguments, CommandContext& context,
                         cache::Workspace& workspace);

}  // namespace larkspur::client_app
