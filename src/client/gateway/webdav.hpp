#pragma once

#include "client/archive/reader.hpp"
#include "common/http/connection.hpp"

// Read-only WebDAV of class 1 (RFC 4918). Without locks, macOS mounts it read-only by itself.
namespace larkspur::gateway {

inline constexpr const char* kAllowedMethods = "GET, HEAD, OPTIONS, PROPFIND";

Task<Result<>> send_options(http::Connection& connection);

// Answers PROPFIND of `entry`, whose percent-encoded `url` has no final slash. A client ignores
// entries outside the URL that it asked for, so `url` must be spelled as in `request`.
// Symbolic links are omitted, because WebDAV has none.
Task<Result<>> send_properties(http::Connection& connection, const http::Request& request,
                               ArchiveReader& reader, std::string url, Entry entry);

}  // namespace larkspur::gateway
