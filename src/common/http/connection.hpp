#pragma once

#include <memory>
#include <optional>
#include <string>

#include "common/http/message.hpp"
#include "common/http/socket.hpp"

namespace larkspur::http {

// The server side of one HTTP/1.1 connection. Each operation fails with kTimeout if the peer makes
// no progress.
class Connection {
 public:
  Connection(EventLoop& loop, std::unique_ptr<Socket> socket);
  Connection(Connection&&) noexcept;
  ~Connection();

  // Returns kInvalidArgument for a malformed request or an oversized header. With `buffers_body`,
  // it also reads a small body, and leaves a large one unread.
  Task<Result<Request>> read_request(bool buffers_body = true);
  // Reads some of the body that read_request has left. Returns 0 only at its end.
  Task<Result<size_t>> read_body(std::span<char> buffer);
  Task<Result<>> write_header(Response response);
  // Both write nothing in the response to a HEAD request.
  Task<Result<>> write_body(std::string_view bytes);
  Task<Result<>> finish_body();
  // Writes the header, with the length of `body`, and the body.
  Task<Result<>> write_response(Response response, std::string body);
  // Ends the output and discards the input for a moment. A close with unread input would reset the
  // connection, and the peer would lose the response.
  Task<> close_gracefully();

  // Returns the path of the current request, which is empty if none could be read.
  const std::string& get_request_path() const { return request_path_; }
  // Returns whether the current request's Accept header names HTML, as a browser's navigation does.
  bool accepts_html() const { return accepts_html_; }
  bool is_keep_alive() const { return is_keep_alive_; }
  // Returns since when the connection awaits a request or the peer's reading, or has sent nothing
  // to a peer that has closed its side.
  std::optional<TimePoint> get_stall_time() const;
  Task<> wait_for_reset() { return socket_->wait_for_reset(); }
  // Returns once a handler has sent nothing for `timeout` to a peer that has closed its side. Only
  // sending would show whether that peer is gone.
  Task<> wait_for_abandonment(Duration timeout);

 private:
  struct Parser;

  template <typename T>
  Task<Result<T>> wait_for_peer(Duration timeout, Task<Result<T>> operation);
  Task<Result<Request>> parse_request(bool buffers_body);
  Task<Result<size_t>> parse_body(std::span<char> buffer);
  // Passes input to the parser, or receives up to `receive_size` bytes if it needs more.
  Task<Result<>> advance_parser(size_t receive_size);
  // Sends "100 Continue" once, if the request asks for it.
  Task<Result<>> answer_expectation();
  Task<Result<>> receive_bytes(size_t max_size);
  Task<Result<>> discard_input();
  Task<Result<>> send_bytes(std::string_view bytes);

  EventLoop& loop_;
  std::unique_ptr<Socket> socket_;
  std::unique_ptr<Parser> parser_;  // Of the current request.
  std::string input_;
  std::string request_path_;
  std::optional<TimePoint> stall_time_;
  TimePoint progress_time_ = loop_.get_time();
  bool is_keep_alive_ = false;
  bool is_head_ = false;
  bool accepts_html_ = false;
  bool can_chunk_ = false;
  bool is_chunked_ = false;
};

// Returns the reason phrase, such as "Not Found".
std::string get_status_text(unsigned status);

}  // namespace larkspur::http
