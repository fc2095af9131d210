#include "gateway/http_connection.hpp"

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>

#include "core/async.hpp"
#include "core/bytes.hpp"
#include "gateway/http_syntax.hpp"

namespace larkspur::gateway {
namespace {

namespace http = boost::beast::http;

// A path of 4 KiB, percent-encoded, and the other headers.
constexpr uint32_t kMaxHeaderSize = 32 * kKiB;
constexpr Duration kRequestTimeout = 30s;
// A paused player stops reading; after this time it has to reconnect.
constexpr Duration kSendTimeout = 10min;
constexpr Duration kDisconnectPollInterval = 100ms;

std::string join_lines(const http::fields& fields, http::field name) {
  std::string value;
  for (auto [line, end] = fields.equal_range(name); line != end; ++line) {
    value.append(value.empty() ? "" : ", ").append(line->value());
  }
  return value;
}

Result<HttpRequest> convert_request(const http::request_header<>& header) {
  const size_t host_count = header.count(http::field::host);
  if (host_count > 1 || (host_count == 0 && header.version() >= 11)) {
    return make_error(ErrorCode::kInvalidArgument, "the request has {} Host headers, expected 1",
                      host_count);
  }
  HttpRequest request{.method = header.method_string(),
                      .target = header.target(),
                      .host = header[http::field::host],
                      .range = join_lines(header, http::field::range),
                      .if_range = join_lines(header, http::field::if_range),
                      .if_match = join_lines(header, http::field::if_match),
                      .if_none_match = join_lines(header, http::field::if_none_match),
                      .if_modified_since = join_lines(header, http::field::if_modified_since),
                      .if_unmodified_since = join_lines(header, http::field::if_unmodified_since)};
  // A target may be a whole URL, whose host then replaces the header.
  if (constexpr std::string_view kScheme = "http://"; request.target.starts_with(kScheme)) {
    const size_t path_start = request.target.find('/', kScheme.size());
    request.host = request.target.substr(kScheme.size(), path_start - kScheme.size());
    request.target = path_start == std::string::npos ? "/" : request.target.substr(path_start);
  }
  return request;
}

}  // namespace

HttpConnection::HttpConnection(AsioLoop& loop, int descriptor)
    : loop_(loop),
      is_readable_(loop),
      is_writable_(loop),
      socket_(
          loop, descriptor, [this] { is_readable_.notify_all(); },
          [this] { is_writable_.notify_all(); }) {}

Task<Result<HttpRequest>> HttpConnection::read_request() {
  is_keep_alive_ = is_head_ = false;
  http::request_parser<http::empty_body> parser;
  parser.header_limit(kMaxHeaderSize);
  const TimePoint deadline = loop_.get_time() + kRequestTimeout;
  while (true) {
    boost::beast::error_code error;
    if (!input_.empty()) input_.erase(0, parser.put(boost::asio::buffer(input_), error));
    if (parser.is_header_done() && !error) break;
    if (error && error != http::error::need_more) {
      co_return make_error(ErrorCode::kInvalidArgument, "malformed request: {}", error.message());
    }
    CO_RETURN_IF_ERROR(
        co_await run_with_timeout(loop_, deadline - loop_.get_time(), receive_bytes()));
  }
  const auto& message = parser.get();
  // An unread body would be taken for the next request.
  is_keep_alive_ = message.keep_alive() && parser.is_done();
  is_head_ = message.method() == http::verb::head;
  can_chunk_ = message.version() >= 11;
  co_return convert_request(message);
}

Task<Result<>> HttpConnection::write_header(HttpResponse response) {
  is_chunked_ = !response.content_length && can_chunk_;
  is_keep_alive_ = is_keep_alive_ && (response.content_length || is_chunked_);
  auto& headers = response.headers;
  if (is_chunked_) headers.emplace_back("Transfer-Encoding", "chunked");
  if (response.content_length) {
    headers.emplace_back("Content-Length", std::to_string(*response.content_length));
  }
  if (const auto date = format_http_date(to_unix_seconds(loop_.get_unix_time()))) {
    headers.emplace_back("Date", *date);
  }
  headers.emplace_back("Connection", is_keep_alive_ ? "keep-alive" : "close");
  std::string text =
      fmt::format("HTTP/1.1 {} {}\r\n", response.status, get_status_text(response.status));
  for (const auto& [name, value] : headers) text += fmt::format("{}: {}\r\n", name, value);
  co_return co_await send_bytes(text + "\r\n");
}

Task<Result<>> HttpConnection::write_body(std::string_view bytes) {
  if (is_head_ || bytes.empty()) co_return {};
  if (!is_chunked_) co_return co_await send_bytes(bytes);
  co_return co_await send_bytes(fmt::format("{:x}\r\n{}\r\n", bytes.size(), bytes));
}

Task<Result<>> HttpConnection::finish_body() {
  return send_bytes(is_chunked_ && !is_head_ ? "0\r\n\r\n" : "");
}

Task<> HttpConnection::wait_for_disconnect() {
  // With no requested event, poll reports only errors and the end of both directions.
  pollfd request{.fd = socket_.get_descriptor()};
  while (poll(&request, 1, 0) <= 0) co_await sleep_for(loop_, kDisconnectPollInterval);
}

Task<Result<>> HttpConnection::receive_bytes() {
  std::array<char, 4096> buffer{};
  while (true) {
    const ssize_t count = recv(socket_.get_descriptor(), buffer.data(), buffer.size(), 0);
    if (count > 0) {
      input_.append(buffer.data(), count);
      co_return {};
    }
    if (count == 0 || errno != EAGAIN) {
      co_return make_error(ErrorCode::kConnectionFailed, "the peer closed the connection");
    }
    socket_.watch_readable();
    co_await is_readable_.wait();
  }
}

Task<Result<>> HttpConnection::send_bytes(std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = send(socket_.get_descriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (count >= 0) {
      bytes.remove_prefix(count);
      continue;
    }
    if (errno != EAGAIN) {
      co_return make_error(ErrorCode::kConnectionFailed, "the peer closed the connection");
    }
    socket_.watch_writable();
    if (!co_await is_writable_.wait_for(kSendTimeout)) {
      co_return make_error(ErrorCode::kTimeout, "the peer stopped reading");
    }
  }
  co_return {};
}

std::string get_status_text(unsigned status) {
  return http::obsolete_reason(http::int_to_status(status));
}

}  // namespace larkspur::gateway
