#pragma once

#include <filesystem>

#include "client/s3/signature.hpp"
#include "common/http/server.hpp"

namespace larkspur {

class Catalog;
class Job;

namespace s3 {

struct EndpointOptions {
  Credentials credentials;
  std::filesystem::path spool_directory;
  std::optional<uint64_t> spool_size{};  // See Spool::open.
};

// Returns the handler that serves the projects of `catalog` as buckets. Its Server must not buffer
// bodies. See docs/design/s3.md.
Task<Result<std::unique_ptr<http::Handler>>> open_endpoint(Job& job, Catalog& catalog,
                                                           EndpointOptions options);

}  // namespace s3
}  // namespace larkspur
