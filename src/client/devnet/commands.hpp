#pragma once

#include "common/cli/program.hpp"

namespace larkspur::devnet {

// Adds `devnet` and its subcommands.
void add_commands(Program& program);

}  // namespace larkspur::devnet
