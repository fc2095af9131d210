#pragma once

#include "client/app/command_builder.hpp"

namespace larkspur::client_app {

// Adds gateway, mount, pin and unpin.
void add_playback_commands(CommandBuilder& builder);

}  // namespace larkspur::client_app
