#pragma once

#include "client/app/command_builder.hpp"

namespace larkspur::client_app {

// Adds `queue` and `watch`.
void add_queue_commands(CommandBuilder& builder);

}  // namespace larkspur::client_app
