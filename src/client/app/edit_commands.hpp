#pragma once

#include "client/app/command_builder.hpp"

namespace larkspur::client_app {

// Adds mv, rm and undo.
void add_edit_commands(CommandBuilder& builder);

}  // namespace larkspur::client_app
