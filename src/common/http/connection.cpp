#include "common/http/connection.hpp"

#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/beast/http/buffer_body.hpp>
#include <boost/beast/http/parser.hpp>

#include "common/core/async.hpp"
#include "common/core/bytes.hpp"
#include "common/core/payload.hpp"
#include "common/core/scope_exit.hpp"
#include "common/http/syntax.hpp"

namespace larkspur::http {
namespace {

namespace beast = boost::beast::http;

// A path of 4 KiB, percent-encoded, and the other headers.
constexpr uint32_t kMaxHeaderSize = 32 * kKiB;
// The property list of a WebDAV request.
constexpr uint64_t kMaxBodySize = 64 * kKiB;
constexpr size_t kHeaderReceiveSize = 4 * kKiB;
constexpr size_t kBodyReceiveSize = 256 * kKiB;
constexpr Duration kRequestTimeout = 30s;
// A paused player stops reading. A Server that needs its slot closes the connection sooner.
constexpr Duration kSendTimeout = 12h;
constexpr Duration kLingerTimeout = 2s;

Result<Request> convert_request(const beast::request_header<>& header) {
  const size_t host_count = header.count(beast::field::host);
  if (host_count > 1 || (host_count == 0 && header.version() >= 11)) {
    return make_error(ErrorCode::kInvalidArgument, "the request has {} Host headers, expected 1",
                      host_count);
  }
  Request request{.method = header.method_string(), .host = header[beast::field::host]};
  for (const auto& line : header) {
    std::string& value = request.headers[boost::to_lower_copy(std::string(line.name_string()))];
    value.append(value.empty() ? "" : ",").append(line.value());
  }
  std::string target = header.target();
  // A target may be a whole URL, whose host then replaces the header.
  if (constexpr std::string_view kScheme = "http://"; target.starts_with(kScheme)) {
    const size_t path_start = target.find('/', kScheme.size());
    request.host = target.substr(kScheme.size(), path_start - kScheme.size());
    target = path_start == std::string::npos ? "/" : target.substr(path_start);
  }
  request.path = target.substr(0, target.find('?'));
  request.query = target.substr(std::min(request.path.size() + 1, target.size()));
  return request;
}

}  // namespace

struct Connection::Parser : beast::request_parser<beast::buffer_body> {};

Connection::Connection(EventLoop& loop, std::unique_ptr<Socket> socket)
    : loop_(loop), socket_(std::move(socket)) {}
Connection::Connection(Connection&&) noexcept = default;
Connection::~Connection() = default;

template <typename T>
Task<Result<T>> Connection::wait_for_peer(Duration timeout, Task<Result<T>> operation) {
  stall_time_ = loop_.get_time();
  const ScopeExit end_stall([this] {
    stall_time_.reset();
    progress_time_ = loop_.get_time();
  });
  co_return co_await run_with_timeout(loop_, timeout, std::move(operation));
}

std::optional<TimePoint> Connection::get_stall_time() const {
  return !stall_time_ && socket_->has_peer_closed() ? progress_time_ : stall_time_;
}

Task<> Connection::wait_for_abandonment(Duration timeout) {
  do {
    co_await sleep_for(loop_, timeout / 10);
  } while (stall_time_ || loop_.get_time() - progress_time_ < timeout ||
           !socket_->has_peer_closed());
}

Task<Result<Request>> Connection::read_request(bool buffers_body) {
  return wait_for_peer(kRequestTimeout, parse_request(buffers_body));
}

Task<Result<size_t>> Connection::read_body(std::span<char> buffer) {
  return wait_for_peer(kRequestTimeout, parse_body(buffer));
}

Task<Result<>> Connection::advance_parser(size_t receive_size) {
  boost::beast::error_code error = beast::error::need_more;
  if (!input_.empty()) input_.erase(0, parser_->put(boost::asio::buffer(input_), error));
  if (!error || error == beast::error::need_buffer) co_return {};
  if (error != beast::error::need_more || input_.size() > kMaxHeaderSize) {
    co_return make_error(ErrorCode::kInvalidArgument, "malformed request: {}", error.message());
  }
  // Such a client sends no body before it gets an answer.
  if (parser_->is_header_done()) CO_RETURN_IF_ERROR(co_await answer_expectation());
  co_return co_await receive_bytes(receive_size);
}

Task<Result<>> Connection::answer_expectation() {
  if (parser_->get().version() < 11 || parser_->get().erase(beast::field::expect) == 0)
    co_return {};
  CO_RETURN_IF_ERROR(co_await send_bytes("HTTP/1.1 100 Continue\r\n\r\n"));
  stall_time_ = loop_.get_time();
  co_return {};
}

Task<Result<size_t>> Connection::parse_body(std::span<char> buffer) {
  auto& output = parser_->get().body();
  output.data = buffer.data();
  output.size = buffer.size();
  while (!parser_->is_done() && output.size == buffer.size()) {
    CO_RETURN_IF_ERROR(
        co_await advance_parser(std::clamp(buffer.size(), kHeaderReceiveSize, kBodyReceiveSize)));
  }
  co_return buffer.size() - output.size;
}

Task<Result<Request>> Connection::parse_request(bool buffers_body) {
  is_keep_alive_ = is_head_ = accepts_html_ = false;
  request_path_.clear();
  input_.shrink_to_fit();
  parser_ = std::make_unique<Parser>();
  parser_->header_limit(kMaxHeaderSize);
  parser_->body_limit(std::numeric_limits<uint64_t>::max());
  while (!parser_->is_header_done())
    CO_RETURN_IF_ERROR(co_await advance_parser(kHeaderReceiveSize));
  const auto& message = parser_->get();
  is_head_ = message.method() == beast::verb::head;
  can_chunk_ = message.version() >= 11;
  CO_ASSIGN_OR_RETURN(Request request, convert_request(message));
  if (buffers_body && parser_->content_length().value_or(0) <= kMaxBodySize) {
    parser_->body_limit(kMaxBodySize);
    request.body.emplace();
    for (std::array<char, kHeaderReceiveSize> buffer{}; !parser_->is_done();) {
      CO_ASSIGN_OR_RETURN(const size_t count, co_await parse_body(buffer));
      request.body->append(buffer.data(), count);
    }
  }
  is_keep_alive_ = message.keep_alive();
  std::tie(request.peer_endpoint, request.server_endpoint) = socket_->get_endpoints();
  request_path_ = request.path;
  accepts_html_ = request.get_header("accept").contains("html");
  co_return request;
}

Task<Result<>> Connection::write_header(Response response) {
  is_chunked_ = !response.content_length && can_chunk_;
  // An unread body would be taken for the next request.
  is_keep_alive_ = is_keep_alive_ && parser_->is_done() && (response.content_length || is_chunked_);
  // Without this after an empty body, botocore 1.29 reports this response's status for the next
  // request too.
  if (is_keep_alive_) CO_RETURN_IF_ERROR(co_await answer_expectation());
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
  for (const auto& [name, value] : headers) {
    std::string line = fmt::format("{}: {}", name, value);
    std::ranges::replace_if(line, [](unsigned char byte) { return byte < ' '; }, ' ');
    text += line + "\r\n";
  }
  co_return co_await send_bytes(text + "\r\n");
}

Task<Result<>> Connection::write_body(std::string_view bytes) {
  if (is_head_ || bytes.empty()) co_return {};
  if (!is_chunked_) co_return co_await send_bytes(bytes);
  co_return co_await send_bytes(fmt::format("{:x}\r\n{}\r\n", bytes.size(), bytes));
}

Task<Result<>> Connection::finish_body() {
  return send_bytes(is_chunked_ && !is_head_ ? "0\r\n\r\n" : "");
}

Task<Result<>> Connection::write_response(Response response, std::string body) {
  response.content_length = body.size();
  CO_RETURN_IF_ERROR(co_await write_header(std::move(response)));
  co_return co_await write_body(body);
}

Task<> Connection::close_gracefully() {
  socket_->shut_down_sending();
  co_await wait_for_peer(kLingerTimeout, discard_input());
}

Task<Result<>> Connection::receive_bytes(size_t max_size) {
  // Each read yields first, because a peer that never stops sending would occupy the loop.
  co_await sleep_for(loop_, 0s);
  PayloadBuffer buffer(max_size);
  CO_ASSIGN_OR_RETURN(const size_t count, co_await socket_->receive_some(buffer.get_span()));
  input_.append(buffer.get_span().data(), count);
  co_return {};
}

Task<Result<>> Connection::discard_input() {
  for (;; input_.clear()) CO_RETURN_IF_ERROR(co_await receive_bytes(kBodyReceiveSize));
}

Task<Result<>> Connection::send_bytes(std::string_view bytes) {
  while (!bytes.empty()) {
    CO_ASSIGN_OR_RETURN(const size_t count,
                        co_await wait_for_peer(kSendTimeout, socket_->send_some(bytes)));
    bytes.remove_prefix(count);
  }
  co_return {};
}

std::string get_status_text(unsigned status) {
  return beast::obsolete_reason(beast::int_to_status(status));
}

}  // namespace larkspur::http
