#include "gateway/webdav.hpp"

#include "gateway/listing.hpp"
#include "gateway/media_type.hpp"
#include "gateway/responses.hpp"
#include "http/syntax.hpp"

namespace larkspur::gateway {
namespace {

constexpr std::string_view kMediaType = "application/xml; charset=utf-8";
constexpr std::string_view kDeclaration = R"(<?xml version="1.0" encoding="utf-8"?>)";

// A name appears only percent-encoded, in the URL, because XML cannot express every byte.
std::string render_resource(const std::string& url, const Entry& entry) {
  const Metadata& metadata = entry.metadata;
  const bool is_directory = metadata.type == EntryType::kDirectory;
  std::string properties =
      is_directory
          ? "<D:resourcetype><D:collection/></D:resourcetype>"
          : fmt::format(
                "<D:resourcetype/><D:getcontentlength>{}</D:getcontentlength>"
                "<D:getcontenttype>{}</D:getcontenttype><D:getetag>{}</D:getetag>",
                entry.get_totals().size, get_media_type(metadata.name), compute_entity_tag(entry));
  const int64_t time_s = metadata.modification_time.value_or(FileTime{}).seconds;
  if (const auto date = http::format_http_date(time_s)) {
    properties += fmt::format("<D:getlastmodified>{}</D:getlastmodified>", *date);
  }
  return fmt::format(
      "<D:response><D:href>{}{}</D:href><D:propstat><D:prop>{}</D:prop>"
      "<D:status>HTTP/1.1 200 OK</D:status></D:propstat></D:response>\n",
      url, is_directory ? "/" : "", properties);
}

class MultistatusRenderer final : public ListingRenderer {
 public:
  MultistatusRenderer(const std::string& url, const Entry& entry) : url_(url), entry_(entry) {}

  std::string render_start() override {
    return fmt::format("{}\n<D:multistatus xmlns:D=\"DAV:\">\n{}", kDeclaration,
                       render_resource(url_, entry_));
  }

  std::string render_item(const Entry& child) override {
    if (child.metadata.type == EntryType::kSymbolicLink) return "";
    return render_resource(url_ + "/" + http::encode_percent(child.metadata.name), child);
  }

  std::string render_end() override { return "</D:multistatus>\n"; }

 private:
  const std::string& url_;
  const Entry& entry_;
};

}  // namespace

Task<Result<>> send_options(http::Connection& connection) {
  return connection.write_response(
      {.headers = {{"Allow", kAllowedMethods}, {"DAV", "1"}, {"MS-Author-Via", "DAV"}}}, "");
}

Task<Result<>> send_properties(http::Connection& connection, const http::Request& request,
                               ArchiveReader& reader, std::string url, Entry entry) {
  MultistatusRenderer renderer(url, entry);
  const std::string depth = request.get_header("depth");
  if (depth == "0" || entry.metadata.type != EntryType::kDirectory) {
    co_return co_await connection.write_response(make_response(207, kMediaType),
                                                 renderer.render_start() + renderer.render_end());
  }
  if (depth == "1") {
    co_return co_await send_listing(connection, make_response(207, kMediaType), reader, entry,
                                    renderer);
  }
  co_return co_await connection.write_response(
      make_response(403, kMediaType),
      fmt::format("{}\n<D:error xmlns:D=\"DAV:\"><D:propfind-finite-depth/></D:error>\n",
                  kDeclaration));
}

}  // namespace larkspur::gateway
