#pragma once

#include <string>

#include "archive/reader.hpp"
#include "http/connection.hpp"

namespace larkspur::gateway {

// The text of one listing: its start, one item per entry, and its end.
class ListingRenderer {
 public:
  virtual ~ListingRenderer() = default;
  virtual std::string render_start() = 0;
  virtual std::string render_item(const Entry& entry) = 0;
  virtual std::string render_end() = 0;
};

// Streams the listing of `directory`. A failure before the first bytes gets an error page instead.
Task<Result<>> send_listing(http::Connection& connection, http::Response response,
                            ArchiveReader& reader, const Entry& directory,
                            ListingRenderer& renderer);

}  // namespace larkspur::gateway
