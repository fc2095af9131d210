#pragma once

#include <string>

#include "client/app/command_context.hpp"

namespace larkspur::client_app {

// `link` is an argument of resolve_location.
Task<Result<>> run_get(CommandContext& context, std::string link, DownloadOptions options);

}  // namespace larkspur::client_app
