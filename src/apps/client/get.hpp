#pragma once

#include <string>

#include "session/session.hpp"

namespace larkspur::client_app {

struct GetOptions {
  std::string output_path;
  bool is_update = false;
  std::vector<std::string> included;
  bool writes_mhl = false;
  bool trusts_cache = false;
};

// `link` is an argument of resolve_location.
Task<Result<>> run_get(Session& session, std::string link, GetOptions options);

}  // namespace larkspur::client_app
