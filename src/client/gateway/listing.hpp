#pragma once

#include <string>

#include "client/archive/reader.hpp"
#include "common/http/connection.hpp"

namespace larkspur::gateway {

// The text of one listing: its start, one item per entry, and its end.
class ListingRenderer {
 public:
  virtual ~ListingRenderer() = default;
  virtual std::string render_start() = 0;
  virtual std::string render_item(const Entry& entry) = 0;
  virtual std::string render_end() = 0;
  // Replaces the end of a listing that is cut short, unless the lack of that end shows the failure.
  virtual std::string render_failure(const Error& /*error*/) { return ""; }
};

// Streams the listing of `directory`. A failure gets an error page instead, unless it is late in a
// very large directory.
Task<Result<>> send_listing(http::Connection& connection, http::Response response,
                            ArchiveReader& reader, const Entry& directory,
                            ListingRenderer& renderer);

}  // namespace larkspur::gateway
