#pragma once

#include "common/cli/program.hpp"

namespace larkspur::client_app {

// Adds the client's options and commands.
void add_commands(Program& program);

}  // namespace larkspur::client_app
