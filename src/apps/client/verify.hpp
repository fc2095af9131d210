#pragma once

#include <string>

#include "apps/client/session.hpp"
#include "archive/source.hpp"

namespace larkspur::client_app {

struct VerifyOptions {
  std::string link;
  std::optional<std::filesystem::path> source;
};

// Fails if a chunk is missing. With a source, fails unless the source is safe to erase.
Task<Result<>> run_verify(Session& session, VerifyOptions options);

// As run_verify with a source, but lists no chunks and waits for the copies that nodes complete in
// the background.
Task<Result<>> verify_new_upload(Session& session, Link link, const SourceSnapshot& source);

}  // namespace larkspur::client_app
