#pragma once

#include "client/app/command_builder.hpp"

namespace larkspur::client_app {

// Adds `serve s3`.
void add_serve_command(CommandBuilder& builder);

}  // namespace larkspur::client_app
