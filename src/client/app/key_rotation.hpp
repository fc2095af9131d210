#pragma once

#include "client/app/command_context.hpp"

namespace larkspur::client_app {

// See Account::rotate_key.
Task<Result<>> run_rotate_key(CommandContext& context, std::string kit_copy);

}  // namespace larkspur::client_app
