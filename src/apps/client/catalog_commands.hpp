#pragma once

#include <string>

#include "home/catalog_index.hpp"
#include "session/session.hpp"

// The commands that list and edit the catalog. Each `upload` is a name or a link.
namespace larkspur::client_app {

Task<Result<>> run_list_uploads(Session& session, UploadState state);
Task<Result<>> run_rename(Session& session, std::string upload, std::string new_name);
Task<Result<>> run_forget(Session& session, std::string upload);

}  // namespace larkspur::client_app
