#include "common/http/client.hpp"

#include <boost/asio/ip/tcp.hpp>

#include "common/core/bytes.hpp"
#include "common/core/endpoint.hpp"

namespace larkspur::http {
namespace {

constexpr std::string_view kScheme = "http://";
// The positions in a node's status can take 9 MB.
constexpr size_t kMaxResponseSize = 16 * kMiB;

}  // namespace

Result<std::string> fetch_url(std::string_view url, Duration timeout) {
  const auto failure = make_error(ErrorCode::kUnavailable, "cannot fetch {}", url);
  const size_t path_start = url.find('/', kScheme.size());
  if (!url.starts_with(kScheme) || path_start == url.npos) return failure;
  const std::string_view host = url.substr(kScheme.size(), path_start - kScheme.size());
  const auto endpoint = HostPort::from_text(host);
  if (!endpoint) return failure;

  using boost::asio::ip::tcp;
  tcp::iostream stream;
  stream.expires_after(timeout);
  stream.connect(endpoint->host, std::to_string(endpoint->port), tcp::resolver::numeric_service);
  // The response to HTTP/1.0 has no chunked encoding, and ends with the connection.
  stream << fmt::format("GET {} HTTP/1.0\r\nHost: {}\r\n\r\n", url.substr(path_start), host);
  std::string response;
  for (char byte = 0; response.size() < kMaxResponseSize && stream.get(byte);) response += byte;
  constexpr std::string_view kHeaderEnd = "\r\n\r\n";
  const size_t header_size = response.find(kHeaderEnd);
  if (stream.error() != boost::asio::error::eof || !response.starts_with("HTTP/1.1 200 ") ||
      header_size == response.npos) {
    return failure;
  }
  return response.substr(header_size + kHeaderEnd.size());
}

}  // namespace larkspur::http
