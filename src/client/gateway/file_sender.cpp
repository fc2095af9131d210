#include "client/gateway/file_sender.hpp"

#include <boost/algorithm/string/join.hpp>

#include "client/archive/range_reader.hpp"
#include "client/gateway/media_type.hpp"
#include "client/gateway/responses.hpp"
#include "common/core/hash.hpp"
#include "common/core/scope_exit.hpp"
#include "common/http/conditional_request.hpp"

namespace larkspur::gateway {
namespace {

// A range of at most this size is a probe of a file's header or index.
constexpr uint64_t kMaxProbeSize = 16 * kKiB;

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

}  // namespace

Task<Result<>> FileSender::send_file(http::Connection& connection, const http::Request& request,
                                     const LinkPath& location, const Entry& file, bool is_mutable) {
  const uint64_t size = file.get_totals().size;
  const std::string entity_tag = compute_entity_tag(file);
  const UnixTime now = reader_.get_loop().get_unix_time();
  const auto time_s = get_modification_time(file, now);
  const auto date = time_s.and_then(http::format_http_date);
  http::Response response = make_file_response(file, entity_tag, date);
  const bool is_download = http::find_parameter(request.query, "format") == "download";
  response.headers.push_back(
      make_disposition_header(is_download ? "attachment" : "inline", file.metadata.name));
  response.content_length = size;
  // A mutable path can get a file whose own time is earlier than that of the one before.
  const auto has_changed_since = [&](int64_t date_s) {
    return date_s != time_s && date_s <= to_unix_seconds(now);
  };
  response.status = is_mutable && time_s
                        ? http::evaluate_preconditions(request, entity_tag, has_changed_since)
                        : http::evaluate_preconditions(request, entity_tag, time_s);
  // There it can also get one with the same time, so a date never shows that the peer has this
  // file.
  if (is_mutable && response.status == 304 && request.get_header("if-none-match").empty())
    response.status = 200;
  if (response.status == 412) return send_status(connection, 412, "the file is another version");
  if (response.status == 304 || request.method == "HEAD") return connection.write_header(response);

  const auto range =
      http::select_range(request, size, entity_tag, is_mutable ? std::nullopt : date);
  const bool is_resumed_by_date = request.get_header("if-match").empty() &&
                                  request.get_header("if-range").empty() &&
                                  !request.get_header("if-unmodified-since").empty();
  if (!range || (is_mutable && is_resumed_by_date))
    return send_range(connection, std::move(response), location, file, 0);
  if (range->length == 0) {
    return send_status(connection, 416, fmt::format("the file has {} bytes", size),
                       {{"Content-Range", fmt::format("bytes */{}", size)}});
  }
  http::set_partial_content(response, *range, size);
  return send_range(connection, std::move(response), location, file, range->offset);
}

Task<Result<playback::InodePtr>> FileSender::make_inode(LinkPath location, const Entry& file) {
  // A link to a single file reveals no directory.
  Entry directory{.metadata = {.type = EntryType::kDirectory}, .record = file.record};
  if (std::vector<std::string> names = split_path(location.path);
      !names.empty() && file.record != location.link.record) {
    names.pop_back();
    location.path = boost::join(names, "/");
    CO_ASSIGN_OR_RETURN(directory, co_await reader_.open_entry(location));
  }
  const uint64_t number = compute_sha256({Link{directory.record}.to_text()}).get_prefix();
  co_return make_child_inode(std::make_shared<playback::Inode>(number, std::move(directory)), file);
}

Task<Result<>> FileSender::send_range(http::Connection& connection, http::Response response,
                                      const LinkPath& location, const Entry& file,
                                      uint64_t offset) {
  const uint64_t size = *response.content_length;
  if (size == 0) co_return co_await connection.write_header(std::move(response));
  const auto inode = co_await make_inode(location, file);
  if (!inode) co_return co_await send_error(connection, inode.error());
  const bool is_probe = response.status == 206 && size <= kMaxProbeSize;
  const uint64_t handle = is_probe ? playback::FileReader::kProbeHandle : files_.open_handle();
  const ScopeExit close_handle([&] { files_.close_handle(handle); });
  for (uint64_t sent_size = 0; sent_size < size;) {
    const auto bytes = name_file_in_error(
        co_await files_.read_some(*inode, handle, offset + sent_size, size - sent_size),
        file.metadata.name);
    if (sent_size == 0) {
      // Reading the first piece before the header lets its failure have a status code.
      if (!bytes) co_return co_await send_error(connection, bytes.error());
      CO_RETURN_IF_ERROR(co_await connection.write_header(response));
    }
    CO_RETURN_IF_ERROR(bytes);
    CO_RETURN_IF_ERROR(co_await connection.write_body(bytes->get_bytes()));
    sent_size += bytes->get_size();
  }
  co_return {};
}

}  // namespace larkspur::gateway
