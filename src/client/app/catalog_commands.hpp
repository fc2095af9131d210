#pragma once

#include <string>

#include "client/app/command_context.hpp"

// The commands that list and edit the catalog. Each `upload` is a name or a link.
namespace larkspur::client_app {

Task<Result<>> run_list_uploads(CommandContext& context, UploadState state);
Task<Result<>> run_rename(CommandContext& context, std::string upload, std::string new_name);
Task<Result<>> run_forget(CommandContext& context, std::string upload);

}  // namespace larkspur::client_app
