#include "gateway/file_sender.hpp"

#include <algorithm>

#include "archive/range_reader.hpp"
#include "core/scope_exit.hpp"
#include "gateway/media_type.hpp"
#include "gateway/responses.hpp"
#include "http/syntax.hpp"

namespace larkspur::gateway {
namespace {

// In pieces: of one response, and shared by all.
constexpr size_t kMaxReadAhead = 96;
constexpr size_t kTotalReadAhead = 128;

http::Response make_file_response(const Entry& file, const std::string& entity_tag,
                                  const std::optional<std::string>& date) {
  const std::string_view media_type = get_media_type(file.metadata.name);
  http::Response response = make_response(200, media_type);
  auto& headers = response.headers;
  headers.emplace_back("Accept-Ranges", "bytes");
  headers.emplace_back("ETag", entity_tag);
  headers.emplace_back("Vary", "Accept");
  if (date) headers.emplace_back("Last-Modified", *date);
  // A browser's own player needs the gateway's origin to fetch ranges; nothing else gets it.
  headers.emplace_back("Content-Security-Policy",
                       has_player(file.metadata.name) ? "sandbox allow-same-origin" : "sandbox");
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

Task<Result<>> FileSender::send_file(http::Connection& connection, const http::Request& request,
                                     const Entry& file) {
  const uint64_t size = file.get_totals().size;
  const std::string entity_tag = compute_entity_tag(file);
  const auto time_s = get_modification_time(file, reader_.get_loop().get_unix_time());
  const auto date = time_s.and_then(http::format_http_date);
  http::Response response = make_file_response(file, entity_tag, date);
  const bool is_download = http::find_parameter(request.query, "format") == "download";
  response.headers.push_back(
      make_disposition_header(is_download ? "attachment" : "inline", file.metadata.name));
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

Task<Result<>> FileSender::send_range(http::Connection& connection, http::Response response,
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
  CO_RETURN_IF_ERROR(bytes);
  co_return {};
}

}  // namespace larkspur::gateway
