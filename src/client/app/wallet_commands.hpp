#pragma once

#include "client/app/command_builder.hpp"

namespace larkspur::client_app {

void add_wallet_commands(CommandBuilder& builder);

}  // namespace larkspur::client_app
