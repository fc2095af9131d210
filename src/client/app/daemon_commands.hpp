#pragma once

#include "client/app/command_builder.hpp"

namespace larkspur::client_app {

// Adds `daemon` and `ui`.
void add_daemon_commands(CommandBuilder& builder);

}  // namespace larkspur::client_app
