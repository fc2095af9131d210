#pragma once

#include <string>

#include "client/app/command_context.hpp"

namespace larkspur::client_app {

// See Account::find_files.
Task<Result<>> run_find(CommandContext& context, std::string pattern);

}  // namespace larkspur::client_app
