#include "client/gateway/request_handler.hpp"

#include <spdlog/spdlog.h>

#include <boost/algorithm/string/replace.hpp>

#include "client/archive/pasted_path.hpp"
#include "client/gateway/assets.hpp"
#include "client/gateway/media_type.hpp"
#include "client/gateway/pages.hpp"
#include "client/gateway/responses.hpp"
#include "client/gateway/webdav.hpp"
#include "common/core/async.hpp"
#include "common/http/syntax.hpp"

namespace larkspur::gateway {
namespace {

// A browser shows nothing until a response arrives, so after this time it gets an interim page.
constexpr Duration kWaitingPageDelay = 4s;

// The result has no final slash.
std::string encode_path(std::string_view path) {
  if (path.ends_with('/')) path.remove_suffix(1);
  return boost::replace_all_copy(http::encode_percent(path), "%2F", "/");
}

// Returns the `href` of the decoded `path` of `request`, without a final slash. RFC 4918 requires
// an absolute path, whose prefix only the proxy knows. rclone takes a listing with a wrong prefix
// for an empty directory, but resolves a relative reference.
std::string format_href(const http::Request& request, const std::string& path) {
  if (request.get_header("user-agent").starts_with("rclone/") && request.path.ends_with('/'))
    return ".";
  const auto prefix = http::decode_percent(request.get_header("x-forwarded-prefix"));
  std::string url;
  for (const std::string& name : split_path(prefix.value_or("")))
    url += "/" + http::encode_percent(name);
  return url + encode_path(path);
}

// The result has no final slash.
std::string format_url(const std::string& root_url, std::string_view path) {
  std::vector<std::string> names = split_path(path);
  for (std::string& name : names) name = http::encode_percent(name);
  return fmt::format("{}{}", root_url, fmt::join(names, "/"));
}

// Players, download tools and a page's own <video> element accept no XHTML.
bool is_browser_navigation(const http::Request& request) {
  const std::string destination = request.get_header("sec-fetch-dest");
  return request.get_header("accept").contains("application/xhtml+xml") &&
         (destination.empty() || destination == "document") && request.get_header("range").empty();
}

// Returns once the manifest that the page of `location` begins with is cached, or has failed.
Task<Result<Entry>> open_page_entry(ArchiveReader& reader, LinkPath location) {
  CO_ASSIGN_OR_RETURN(Entry entry, co_await reader.open_entry(location));
  if (entry.metadata.type == EntryType::kDirectory) {
    DirectoryCursor cursor(reader, entry);
    CO_RETURN_IF_ERROR(co_await cursor.read_next());
  }
  co_return entry;
}

// The browser displays this page while it repeats the request with a query, which waits.
Task<Result<>> send_waiting_page(http::Connection& connection) {
  http::Response response = make_page_response(503);
  response.headers.emplace_back("Refresh", "0; url=?wait");
  return connection.write_response(std::move(response), render_waiting_page());
}

}  // namespace

Task<Result<>> RequestHandler::handle_request(http::Connection& connection, http::Request request) {
  if (request.method == "OPTIONS") co_return co_await send_options(connection);
  if (request.method != "GET" && request.method != "HEAD" && request.method != "PROPFIND") {
    co_return co_await send_status(connection, 405, "the gateway is read-only",
                                   {{"Allow", kAllowedMethods}});
  }
  if (request.path == "/") co_return co_await serve_home(connection, request);
  if (request.path == "/player.js") {
    co_return co_await connection.write_response(make_response(200, "text/javascript"),
                                                 std::string(kPlayerScript));
  }
  Result<> result = co_await serve_link(connection, request);
  if (!result && result.error().code != ErrorCode::kConnectionFailed) {
    spdlog::warn("aborted a response: {}", result.error().message);
  }
  co_return result;
}

Task<Result<>> RequestHandler::send_refusal(http::Connection& connection, Error error) {
  return send_error(connection, error);
}

// Serves the form of the home page, and redirects what it submits.
Task<Result<>> RequestHandler::serve_home(http::Connection& connection,
                                          const http::Request& request) {
  // Windows examines each parent of the directory that it mounts.
  if (request.method == "PROPFIND") {
    return send_properties(connection, request, reader_, format_href(request, "/"),
                           {.metadata = {.type = EntryType::kDirectory}});
  }
  const auto text = http::find_parameter(request.query, "link");
  if (!text) return connection.write_response(make_page_response(200), render_home_page());
  const auto location = parse_link_(*text);
  if (!location) return send_error(connection, location.error());
  return redirect_to_pasted_link(connection, *location);
}

Task<Result<>> RequestHandler::redirect_to_pasted_link(http::Connection& connection,
                                                       LinkPath location) {
  const size_t trimmed_size = http::trim_url_end(location.path).size();
  const auto target = co_await trim_absent_path(reader_, std::move(location), trimmed_size);
  if (!target) co_return co_await send_error(connection, target.error());
  co_return co_await send_status(
      connection, 303, "",
      {{"Location", format_url("./", target->link.to_text() + "/" + target->path)}});
}

Task<Result<LinkPath>> RequestHandler::resolve_path(const http::Request& request,
                                                    std::string text) {
  if (auto location = LinkPath::from_text(text); location || !resolve_name_) co_return location;
  // Unlike a link, a name can be guessed by any page that the user's browser shows.
  if (request.get_header("sec-fetch-site").ends_with("-site") &&
      request.get_header("sec-fetch-dest") != "document") {
    co_return make_error(ErrorCode::kPermissionDenied,
                         "another site can embed a link, but no name");
  }
  co_return co_await resolve_name_(request, std::move(text));
}

Task<Result<>> RequestHandler::serve_link(http::Connection& connection,
                                          const http::Request& request) {
  const auto path = http::decode_percent(request.path);
  if (!path || !request.path.starts_with('/')) {
    co_return co_await send_status(connection, 400, "the path is malformed");
  }
  const auto location = co_await resolve_path(request, path->substr(1));
  if (!location) co_return co_await send_error(connection, location.error());
  const bool has_waiting_page = is_browser_navigation(request) && request.query.empty();
  Task<Result<Entry>> opening = has_waiting_page
                                    ? run_with_timeout(reader_.get_loop(), kWaitingPageDelay,
                                                       open_page_entry(reader_, *location))
                                    : reader_.open_entry(*location);
  auto entry = co_await opening;
  if (has_waiting_page && !entry && entry.error().code == ErrorCode::kTimeout)
    co_return co_await send_waiting_page(connection);
  if (entry && entry->metadata.type == EntryType::kSymbolicLink) {
    entry = make_error(ErrorCode::kNotFound, "symbolic links are not followed");
  } else if (entry && entry->metadata.type == EntryType::kFile && request.path.ends_with('/')) {
    entry = make_error(ErrorCode::kNotFound, "the path is not a directory");
  }
  if (!entry) {
    co_return co_await send_error(
        connection, entry.error(),
        format_url(format_root_url(request.path), path->substr(0, path->find('/', 1))));
  }
  if (request.method == "PROPFIND") {
    co_return co_await send_properties(connection, request, reader_, format_href(request, *path),
                                       *entry);
  }
  if (entry->metadata.type == EntryType::kDirectory) {
    co_return co_await serve_directory(connection, request, *location, *entry);
  }
  const auto format = http::find_parameter(request.query, "format");
  if (format && format != "raw" && format != "download") {
    co_return co_await send_status(connection, 400, "the formats of a file are raw and download");
  }
  if (!format && has_player(entry->metadata.name) && is_browser_navigation(request)) {
    co_return co_await serve_page(connection, request, *location, *entry);
  }
  const bool is_mutable = !LinkPath::from_text(path->substr(1));
  co_return co_await files_.send_file(connection, request, *location, *entry, is_mutable);
}

Task<Result<>> RequestHandler::serve_directory(http::Connection& connection,
                                               const http::Request& request,
                                               const LinkPath& location, const Entry& directory) {
  if (const auto format = http::find_parameter(request.query, "format")) {
    if (format == "zip") return archives_.send_archive(connection, request, directory);
    return send_status(connection, 400, "the only format of a directory is zip");
  }
  if (request.path.ends_with('/')) return serve_page(connection, request, location, directory);
  // The address keeps a name, since its link could not be revoked.
  return send_status(
      connection, 301, "",
      {{"Location",
        format_url(format_root_url(request.path), *http::decode_percent(request.path)) + "/"}});
}

Task<Result<>> RequestHandler::serve_page(http::Connection& connection,
                                          const http::Request& request, const LinkPath& location,
                                          const Entry& entry) {
  const auto root = co_await reader_.open_entry({.link = location.link});
  if (!root) co_return co_await send_error(connection, root.error());
  std::vector<std::string> names = split_path(location.path);
  names.insert(names.begin(), root->metadata.name);
  if (entry.metadata.type == EntryType::kFile) {
    co_return co_await connection.write_response(
        make_page_response(200), render_player_page(names, entry, format_root_url(request.path)));
  }
  DirectoryPageRenderer renderer(names, entry);
  co_return co_await send_listing(connection, make_page_response(200), reader_, entry, renderer);
}

}  // namespace larkspur::gateway
