#pragma once

#include <optional>
#include <string>

#include "client/app/command_context.hpp"

// The commands that need only a link. Each `link` is an argument of resolve_location.
namespace larkspur::client_app {

Task<Result<>> run_cat(CommandContext& context, std::string link, uint64_t offset,
                       std::optional<uint64_t> length);
Task<Result<>> run_share(CommandContext& context, std::string link);
Task<Result<>> run_list_tree(CommandContext& context, std::string link);

}  // namespace larkspur::client_app
