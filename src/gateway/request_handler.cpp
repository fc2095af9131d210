#include "gateway/request_handler.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "archive/range_reader.hpp"
#include "core/hash.hpp"
#include "core/scope_exit.hpp"
#include "gateway/media_type.hpp"
#include "gateway/pages.hpp"
#include "http/syntax.hpp"

namespace larkspur::gateway {
namespace {

// In pieces: of one response, and shared by all.
constexpr size_t kMaxReadAhead = 32;
constexpr size_t kTotalReadAhead = 64;
constexpr size_t kListingBufferSize = 64 * kKiB;

constexpr std::string_view kPagePolicy =
    "default-src 'none'; style-src 'unsafe-inline'; form-action 'self'; frame-ancestors 'none'";

http::Response make_response(unsigned status, std::string_view media_type) {
  // The address is the key to the footage, so it must not reach other sites or shared caches.
  return {.status = status,
          .headers = {{"Content-Type", std::string(media_type)},
                      {"X-Content-Type-Options", "nosniff"},
                      {"Referrer-Policy", "no-referrer"},
                      {"Cache-Control", "private, no-cache"}}};
}

http::Response make_page_response(unsigned status) {
  http::Response response = make_response(status, "text/html; charset=utf-8");
  response.headers.emplace_back("Content-Security-Policy", kPagePolicy);
  return response;
}

Task<Result<>> send_status(http::Connection& connection, unsigned status,
                           const std::string& message,
                           std::optional<std::pair<std::string, std::string>> header = {}) {
  http::Response response = make_page_response(status);
  if (header) response.headers.push_back(*header);
  return connection.write_response(std::move(response),
                                   render_error_page(http::get_status_text(status), message));
}

Task<Result<>> send_error(http::Connection& connection, Error error) {
  return send_status(connection, http::get_error_status(error.code),
                     fmt::format("{}: {}", get_error_name(error.code), error.message));
}

// Serves the form of the home page, and redirects what it submits.
Task<Result<>> serve_home(http::Connection& connection, std::string query) {
  const auto link = http::find_parameter(query, "link");
  if (!link) return connection.write_response(make_page_response(200), render_home_page());
  const auto location = LinkPath::from_text(*link);
  if (!location) return send_error(connection, location.error());
  std::string target = "/" + location->link.to_text();
  for (const std::string& name : split_path(location->path))
    target += "/" + http::encode_percent(name);
  return send_status(connection, 303, "", {{"Location", target}});
}

http::Response make_file_response(const Entry& file, const std::string& entity_tag,
                                  const std::optional<std::string>& date) {
  const std::string_view media_type = get_media_type(file.metadata.name);
  http::Response response = make_response(200, media_type);
  auto& headers = response.headers;
  headers.emplace_back("Accept-Ranges", "bytes");
  headers.emplace_back("ETag", entity_tag);
  headers.emplace_back("Content-Disposition",
                       "inline; filename*=UTF-8''" + http::encode_percent(file.metadata.name));
  if (date) headers.emplace_back("Last-Modified", *date);
  // A browser's own player needs the gateway's origin to fetch ranges; nothing else gets it.
  const bool is_playable = media_type.starts_with("video/") || media_type.starts_with("audio/");
  headers.emplace_back("Content-Security-Policy",
                       is_playable ? "sandbox allow-same-origin" : "sandbox");
  return response;
}

// Returns 412, 304 or 200, in the order of RFC 9110, section 13.2.2.
unsigned evaluate_preconditions(const http::Request& request, const std::string& entity_tag,
                                std::optional<int64_t> modification_time_s) {
  const auto is_modified_since = [&](const std::string& header) -> std::optional<bool> {
    const std::optional<int64_t> time_s = http::parse_http_date(header);
    if (!time_s || !modification_time_s) return std::nullopt;
    return *modification_time_s > *time_s;
  };
  if (request.get_header("if-match").empty()
          ? is_modified_since(request.get_header("if-unmodified-since")).value_or(false)
          : !http::matches_entity_tag(request.get_header("if-match"), entity_tag,
                                      http::TagComparison::kStrong)) {
    return 412;
  }
  const bool is_modified =
      request.get_header("if-none-match").empty()
          ? is_modified_since(request.get_header("if-modified-since")).value_or(true)
          : !http::matches_entity_tag(request.get_header("if-none-match"), entity_tag,
                                      http::TagComparison::kWeak);
  return is_modified ? 200 : 304;
}

}  // namespace

Task<Result<>> RequestHandler::send_refusal(http::Connection& connection, Error error) {
  return send_error(connection, std::move(error));
}

Task<Result<>> RequestHandler::handle_request(http::Connection& connection, http::Request request) {
  if (request.method != "GET" && request.method != "HEAD") {
    co_return co_await send_status(connection, 405, "the gateway is read-only",
                                   {{"Allow", "GET, HEAD"}});
  }
  if (request.path != "/") co_return co_await serve_link(connection, request, request.path);
  co_return co_await serve_home(connection, request.query);
}

Task<Result<>> RequestHandler::serve_link(http::Connection& connection,
                                          const http::Request& request,
                                          std::string_view encoded_path) {
  const auto path = http::decode_percent(encoded_path);
  if (!path || !encoded_path.starts_with('/')) {
    co_return co_await send_status(connection, 400, "the path is malformed");
  }
  const auto location = LinkPath::from_text(path->substr(1));
  if (!location) co_return co_await send_error(connection, location.error());
  const auto entry = co_await reader_.open_entry(*location);
  if (!entry) co_return co_await send_error(connection, entry.error());

  const EntryType type = entry->metadata.type;
  const bool has_slash = encoded_path.ends_with('/');
  if (type == EntryType::kFile && !has_slash)
    co_return co_await serve_file(connection, request, *entry);
  if (type != EntryType::kDirectory) {
    co_return co_await send_status(connection, 404,
                                   type == EntryType::kFile ? "the path is not a directory"
                                                            : "symbolic links are not followed");
  }
  if (has_slash) co_return co_await serve_listing(connection, *location, *entry);
  co_return co_await send_status(connection, 301, "",
                                 {{"Location", std::string(encoded_path) + "/"}});
}

Task<Result<>> RequestHandler::serve_listing(http::Connection& connection, const LinkPath& location,
                                             const Entry& directory) {
  CO_ASSIGN_OR_RETURN(const Entry root, co_await reader_.open_entry({.link = location.link}));
  std::vector<std::string> names = split_path(location.path);
  names.insert(names.begin(), root.metadata.name);
  DirectoryCursor cursor(reader_, directory);
  auto first_entry = co_await cursor.read_next();
  if (!first_entry) co_return co_await send_error(connection, first_entry.error());

  CO_RETURN_IF_ERROR(co_await connection.write_header(make_page_response(200)));
  std::string html = render_listing_start(names, directory);
  for (std::optional<Entry> entry = std::move(*first_entry); entry;) {
    html += render_listing_row(*entry);
    if (html.size() >= kListingBufferSize) {
      CO_RETURN_IF_ERROR(co_await connection.write_body(std::exchange(html, {})));
    }
    CO_ASSIGN_OR_RETURN(entry, co_await cursor.read_next());
  }
  CO_RETURN_IF_ERROR(co_await connection.write_body(html + render_listing_end()));
  co_return co_await connection.finish_body();
}

Task<Result<>> RequestHandler::serve_file(http::Connection& connection,
                                          const http::Request& request, const Entry& file) {
  const uint64_t size = file.get_totals().size;
  const std::string entity_tag =
      fmt::format("\"{}\"", compute_sha256({Link{file.record}.to_text()}).to_hex().substr(0, 32));
  // A camera's clock may be ahead, and Last-Modified must not be later than Date.
  const auto time_s = file.metadata.modification_time.transform([&](const FileTime& time) {
    return std::min(time.seconds, to_unix_seconds(reader_.get_loop().get_unix_time()));
  });
  const auto date = time_s.and_then(http::format_http_date);
  http::Response response = make_file_response(file, entity_tag, date);
  response.content_length = size;
  response.status = evaluate_preconditions(request, entity_tag, time_s);
  if (response.status == 412) return send_status(connection, 412, "the file is another version");
  if (response.status == 304 || request.method == "HEAD") return connection.write_header(response);

  const bool is_current = request.get_header("if-range").empty() ||
                          request.get_header("if-range") == entity_tag ||
                          request.get_header("if-range") == date;
  const auto range =
      is_current ? http::parse_range(request.get_header("range"), size) : std::nullopt;
  if (!range) return send_range(connection, std::move(response), file, 0);
  if (range->length == 0) {
    return send_status(connection, 416, fmt::format("the file has {} bytes", size),
                       {{"Content-Range", fmt::format("bytes */{}", size)}});
  }
  response.status = 206;
  response.content_length = range->length;
  response.headers.emplace_back(
      "Content-Range",
      fmt::format("bytes {}-{}/{}", range->offset, range->offset + range->length - 1, size));
  return send_range(connection, std::move(response), file, range->offset);
}

Task<Result<>> RequestHandler::send_range(http::Connection& connection, http::Response response,
                                          const Entry& file, uint64_t offset) {
  ++stream_count_;
  const ScopeExit end_stream([this] { --stream_count_; });
  RangeReader range(reader_, file, offset, *response.content_length);
  // Reading the first piece before the header lets its failure have a status code.
  Result<Payload> bytes = co_await range.read_next(2);
  if (!bytes) co_return co_await send_error(connection, bytes.error());
  CO_RETURN_IF_ERROR(co_await connection.write_header(std::move(response)));
  while (bytes && bytes->get_size() > 0) {
    CO_RETURN_IF_ERROR(co_await connection.write_body(bytes->get_bytes()));
    bytes = co_await range.read_next(
        std::clamp<size_t>(kTotalReadAhead / stream_count_, 1, kMaxReadAhead));
  }
  if (bytes) co_return {};
  spdlog::warn("aborted a response: {}", bytes.error().message);
  co_return std::unexpected(bytes.error());
}

}  // namespace larkspur::gateway
