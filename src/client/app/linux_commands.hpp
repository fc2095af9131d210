#pragma once

#include "common/cli/program.hpp"

namespace larkspur::client_app {

// Adds the commands that work only on Linux. The build takes the definition from linux/ or from
// other_systems/, where each command only says so.
void add_linux_commands(Program& program);

}  // namespace larkspur::client_app
