#pragma once

#include <string>
#include <vector>

#include "archive/reader.hpp"
#include "http/server.hpp"

namespace larkspur::gateway {

// Answers requests for /LINK[/PATH].
class RequestHandler final : public http::Handler {
 public:
  explicit RequestHandler(ArchiveReader& reader) : reader_(reader) {}

  Task<Result<>> handle_request(http::Connection& connection, http::Request request) override;
  Task<Result<>> send_refusal(http::Connection& connection, Error error) override;

 private:
  Task<Result<>> serve_link(http::Connection& connection, const http::Request& request,
                            std::string_view encoded_path);
  Task<Result<>> serve_listing(http::Connection& connection, const LinkPath& location,
                               const Entry& directory);
  Task<Result<>> serve_file(http::Connection& connection, const http::Request& request,
                            const Entry& file);
  Task<Result<>> send_range(http::Connection& connection, http::Response response,
                            const Entry& file, uint64_t offset);

  ArchiveReader& reader_;
  size_t stream_count_ = 0;
};

}  // namespace larkspur::gateway
