#pragma once

#include <string>

#include "apps/client/session.hpp"

namespace larkspur::client_app {

struct PutOptions {
  std::string path;  // "-" is standard input.
  std::string name;  // Defaults to the last component of `path`.
  bool is_dry_run = false;
  bool should_verify = false;
};

Task<Result<>> run_put(Session& session, PutOptions options);

}  // namespace larkspur::client_app
