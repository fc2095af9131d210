#pragma once

#include <string>

#include "session/session.hpp"

namespace larkspur::client_app {

struct PutOptions {
  std::vector<std::string> paths;  // "-" is standard input.
  std::string name;                // Defaults to the last component of the path.
  std::optional<std::string> project_path;
  std::vector<std::string> excluded;
  bool is_dry_run = false;
  bool should_verify = false;
  bool trusts_cache = false;
  std::optional<uint64_t> stream_size;
  // `paths` is a command. run_put moves it to `command_line`, and saves its output as "-".
  bool runs_command = false;
  std::vector<std::string> command_line;
};

// Saves the sources one after another. The failure of one does not stop the others.
Task<Result<>> run_put(Session& session, PutOptions options);

}  // namespace larkspur::client_app
