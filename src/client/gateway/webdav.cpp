#include "client/gateway/webdav.hpp"

#include "client/gateway/listing.hpp"
#include "client/gateway/media_type.hpp"
#include "client/gateway/property_request.hpp"
#include "client/gateway/responses.hpp"
#include "common/http/syntax.hpp"

namespace larkspur::gateway {
namespace {

constexpr std::string_view kMediaType = "application/xml; charset=utf-8";
constexpr std::string_view kDeclaration = R"(<?xml version="1.0" encoding="utf-8"?>)";

// Returns the XML content of each property, by its name in the namespace DAV:.
std::map<std::string, std::string> list_properties(const Entry& entry) {
  const Metadata& metadata = entry.metadata;
  std::map<std::string, std::string> properties = {{"resourcetype", "<D:collection/>"}};
  if (metadata.type != EntryType::kDirectory) {
    properties = {{"resourcetype", ""},
                  {"getcontentlength", std::to_string(entry.get_totals().size)},
                  {"getcontenttype", std::string(get_media_type(metadata.name))},
                  {"getetag", compute_entity_tag(entry)}};
  }
  const int64_t time_s = metadata.modification_time.value_or(FileTime{}).seconds;
  if (const auto date = http::format_http_date(time_s)) properties["getlastmodified"] = *date;
  return properties;
}

std::string render_status(const std::string& properties, unsigned status) {
  return fmt::format(
      "<D:propstat><D:prop>{}</D:prop><D:status>HTTP/1.1 {} {}</D:status></D:propstat>", properties,
      status, http::get_status_text(status));
}

// A name appears only percent-encoded, in the URL, because XML cannot express every byte.
std::string render_resource(const std::string& url, const Entry& entry,
                            const PropertyRequest& request) {
  using enum PropertyRequest::Kind;
  std::set<PropertyName> unknown_names = request.listed_names;
  std::string found;
  for (const auto& [name, value] : list_properties(entry)) {
    if (unknown_names.erase({"DAV:", name}) == 0 && request.kind == kListedValues) continue;
    found += fmt::format("<D:{0}>{1}</D:{0}>", name, request.kind == kAllNames ? "" : value);
  }
  std::string unknown;
  for (const PropertyName& name : unknown_names) {
    unknown +=
        fmt::format(R"(<{} xmlns="{}"/>)", name.local_name, http::escape_html(name.xml_namespace));
  }
  // rclone judges an entry by its first status.
  return fmt::format("<D:response><D:href>{}{}</D:href>{}{}</D:response>\n", url,
                     entry.metadata.type == EntryType::kDirectory ? "/" : "",
                     !found.empty() || unknown.empty() ? render_status(found, 200) : "",
                     unknown.empty() ? "" : render_status(unknown, 404));
}

class MultistatusRenderer final : public ListingRenderer {
 public:
  MultistatusRenderer(const std::string& url, const Entry& entry, const PropertyRequest& request)
      : url_(url), entry_(entry), request_(request) {}

  std::string render_start() override {
    return fmt::format("{}\n<D:multistatus xmlns:D=\"DAV:\">\n{}", kDeclaration,
                       render_resource(url_, entry_, request_));
  }

  std::string render_item(const Entry& child) override {
    if (child.metadata.type == EntryType::kSymbolicLink) return "";
    return render_resource(url_ + "/" + http::encode_percent(child.metadata.name), child, request_);
  }

  std::string render_end() override { return "</D:multistatus>\n"; }

 private:
  const std::string& url_;
  const Entry& entry_;
  const PropertyRequest& request_;
};

}  // namespace

Task<Result<>> send_options(http::Connection& connection) {
  return connection.write_response(
      {.headers = {{"Allow", kAllowedMethods}, {"DAV", "1"}, {"MS-Author-Via", "DAV"}}}, "");
}

Task<Result<>> send_properties(http::Connection& connection, const http::Request& request,
                               ArchiveReader& reader, std::string url, Entry entry) {
  if (!request.body) co_return co_await send_status(connection, 413, "the body is too large");
  const auto properties = PropertyRequest::from_xml(*request.body);
  if (!properties) co_return co_await send_error(connection, properties.error());
  MultistatusRenderer renderer(url, entry, *properties);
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
