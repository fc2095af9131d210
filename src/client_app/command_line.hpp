#pragma once

#include "cli_support/program.hpp"

namespace larkspur::app {

// Adds the client's options and commands.
void add_commands(Program& program);

}  // namespace larkspur::app
