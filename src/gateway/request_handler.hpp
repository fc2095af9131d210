#pragma once

#include <string>
#include <vector>

#include "archive/reader.hpp"
#include "gateway/http_connection.hpp"

namespace larkspur::gateway {

// Answers requests for /LINK[/PATH].
class RequestHandler {
 public:
  RequestHandler(ArchiveReader& reader, std::vector<std::string> allowed_hosts)
      : reader_(reader), allowed_hosts_(std::move(allowed_hosts)) {}

  // An error means that the response is incomplete, which the peer learns only if the caller
  // closes the connection.
  Task<Result<>> handle_request(HttpConnection& connection, HttpRequest request);

 private:
  Task<Result<>> serve_link(HttpConnection& connection, const HttpRequest& request,
                            std::string_view encoded_path);
  Task<Result<>> serve_listing(HttpConnection& connection, const LinkPath& location,
                               const Entry& directory);
  Task<Result<>> serve_file(HttpConnection& connection, const HttpRequest& request,
                            const Entry& file);
  Task<Result<>> send_range(HttpConnection& connection, HttpResponse response, const Entry& file,
                            uint64_t offset);

  ArchiveReader& reader_;
  std::vector<std::string> allowed_hosts_;
  size_t stream_count_ = 0;
};

Task<Result<>> send_error(HttpConnection& connection, Error error);

}  // namespace larkspur::gateway
