#pragma once

#include <string>

#include "session/session.hpp"

namespace larkspur::client_app {

// Lists the files of all uploads whose names match the glob `pattern` in any letter case. The home
// keeps the file list of each link, so only the manifests of new uploads are fetched.
Task<Result<>> run_find(Session& session, std::string pattern);

}  // namespace larkspur::client_app
