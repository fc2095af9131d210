#include "client/gateway/responses.hpp"

#include "client/archive/link.hpp"
#include "client/gateway/pages.hpp"
#include "common/core/hash.hpp"
#include "common/core/utf8.hpp"
#include "common/http/syntax.hpp"

namespace larkspur::gateway {
namespace {

// No stored file has the media type of a script, so 'self' admits only the gateway's own.
constexpr std::string_view kPagePolicy =
    "default-src 'none'; style-src 'unsafe-inline'; script-src 'self'; media-src 'self'; "
    "connect-src 'self'; img-src data:; form-action 'self'; frame-ancestors 'none'";

// Returns no URL for a request that could not be read, whose depth is unknown.
std::string format_home_url(const http::Connection& connection) {
  const std::string& path = connection.get_request_path();
  return path.empty() ? "" : format_root_url(path);
}

// Only a browser gets a page. WebDAV clients and download tools print the body or log it.
Task<Result<>> send_failure(http::Connection& connection, unsigned status,
                            const std::string& message, std::optional<http::Header> header,
                            std::optional<ErrorCode> code, std::string_view parent_url) {
  const bool is_page = connection.accepts_html();
  http::Response response =
      is_page ? make_page_response(status) : make_response(status, "text/plain; charset=utf-8");
  response.headers.emplace_back("Vary", "Accept");
  if (header) response.headers.push_back(*std::move(header));
  return connection.write_response(
      std::move(response),
      is_page ? render_error_page(status, message, format_home_url(connection), code, parent_url)
              : escape_text(message) + "\n");
}

}  // namespace

std::string format_root_url(std::string_view request_path) {
  std::string url = "./";
  for (auto count = std::ranges::count(request_path, '/'); count > 1; --count) url += "../";
  return url;
}

http::Response make_response(unsigned status, std::string_view media_type) {
  // The address is the key to the footage, so it must not reach other sites or shared caches.
  return {.status = status,
          .headers = {{"Content-Type", std::string(media_type)},
                      {"X-Content-Type-Options", "nosniff"},
                      {"X-Robots-Tag", "noindex, nofollow"},
                      {"Referrer-Policy", "no-referrer"},
                      {"Cache-Control", "private, no-cache"}}};
}

http::Response make_page_response(unsigned status) {
  http::Response response = make_response(status, "text/html; charset=utf-8");
  response.headers.emplace_back("Content-Security-Policy", kPagePolicy);
  return response;
}

http::Header make_disposition_header(std::string_view disposition, std::string_view file_name) {
  return {"Content-Disposition",
          fmt::format("{}; filename*=UTF-8''{}", disposition, http::encode_percent(file_name))};
}

Task<Result<>> send_status(http::Connection& connection, unsigned status,
                           const std::string& message, std::optional<http::Header> header) {
  return send_failure(connection, status, message, std::move(header), std::nullopt, "");
}

Task<Result<>> send_error(http::Connection& connection, const Error& error,
                          std::string_view parent_url) {
  return send_failure(connection, http::get_error_status(error.code), error.message, std::nullopt,
                      error.code, parent_url);
}

std::string compute_content_digest(const Entry& entry) {
  // A span's key depends on the content below it.
  std::string keys;
  for (const Span& span : entry.spans) keys += span.slice.key.get_view();
  return std::string(compute_sha256({"entity tag", keys}).get_view().substr(0, 16));
}

std::string compute_entity_tag(const Entry& file) {
  return fmt::format("\"{}\"", encode_hex(compute_content_digest(file)));
}

// A camera's clock may be ahead, and Last-Modified must not be later than Date. The current time
// cannot replace it, because a validator must not change.
std::optional<int64_t> get_modification_time(const Entry& file, UnixTime now) {
  const auto& time = file.metadata.modification_time;
  if (!time || time->seconds > to_unix_seconds(now)) return std::nullopt;
  return time->seconds;
}

}  // namespace larkspur::gateway
