#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "core/condition.hpp"
#include "core/result.hpp"
#include "transport/asio_loop.hpp"

namespace larkspur::gateway {

// An absent header is empty, and the lines of a repeated one are joined by commas.
struct HttpRequest {
  std::string method;
  std::string target;
  std::string host;
  std::string range;
  std::string if_range;
  std::string if_match;
  std::string if_none_match;
  std::string if_modified_since;
  std::string if_unmodified_since;
};

struct HttpResponse {
  unsigned status = 200;
  std::vector<std::pair<std::string, std::string>> headers;
  // If absent, the body ends with finish_body.
  std::optional<uint64_t> content_length;
};

// The server side of one HTTP/1.1 connection, for requests without a body. Each operation fails
// with kTimeout if the peer makes no progress.
class HttpConnection {
 public:
  // Takes ownership of the non-blocking socket.
  HttpConnection(AsioLoop& loop, int descriptor);

  // Returns kInvalidArgument for a malformed or oversized request.
  Task<Result<HttpRequest>> read_request();
  Task<Result<>> write_header(HttpResponse response);
  // Both write nothing in the response to a HEAD request.
  Task<Result<>> write_body(std::string_view bytes);
  Task<Result<>> finish_body();

  bool is_keep_alive() const { return is_keep_alive_; }
  // Returns if the peer resets the connection, which shows that it no longer awaits a response.
  Task<> wait_for_disconnect();

 private:
  Task<Result<>> receive_bytes();
  Task<Result<>> send_bytes(std::string_view bytes);

  EventLoop& loop_;
  Condition is_readable_;
  Condition is_writable_;
  WatchedSocket socket_;
  std::string input_;
  bool is_keep_alive_ = false;
  bool is_head_ = false;
  bool can_chunk_ = false;
  bool is_chunked_ = false;
};

// Returns the reason phrase, such as "Not Found".
std::string get_status_text(unsigned status);

}  // namespace larkspur::gateway
