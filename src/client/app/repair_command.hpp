#pragma once

#include <string>

#include "client/app/command_context.hpp"

namespace larkspur::client_app {

// Repairs `link`, or with `repairs_all` every upload. Only then does `accepts_lost_records` apply.
Task<Result<>> run_repair(CommandContext& context, std::optional<std::string> link,
                          bool repairs_all, bool accepts_lost_records);

}  // namespace larkspur::client_app
