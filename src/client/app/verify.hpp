#pragma once

#include <string>

#include "client/app/command_context.hpp"

namespace larkspur::client_app {

struct VerifyOptions {
  std::optional<std::string> link;  // Absent with `checks_all`.
  bool checks_all = false;
  std::optional<std::string> source;
  std::vector<std::string> excluded;
  bool trusts_cache = false;
  std::optional<uint64_t> sample_size;  // In chunks of each upload.
  std::optional<std::string> report_path;
};

// Fails if a chunk is missing. With a source, fails unless the source is safe to erase.
Task<Result<>> run_verify(CommandContext& context, VerifyOptions options);

}  // namespace larkspur::client_app
