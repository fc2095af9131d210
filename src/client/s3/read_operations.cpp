#include <boost/algorithm/string/replace.hpp>

#include "client/gateway/media_type.hpp"
#include "client/s3/operations.hpp"
#include "common/http/conditional_request.hpp"

namespace larkspur::s3 {
namespace {

// After more edits that can concern it, a key counts as modified.
constexpr size_t kMaxComparedVersionCount = 256;
// Each with the header that takes precedence over it.
constexpr std::array kDateHeaderNames{std::pair("if-modified-since", "if-none-match"),
                                      std::pair("if-unmodified-since", "if-match")};

// Returns whether the key may have had another object with the Last-Modified of `object`.
Task<Outcome<bool>> has_ambiguous_date(BucketStore& store, const Request& location,
                                       const Entry& object) {
  const int64_t time_s = get_modification_time_s(object);
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> links,
                      co_await store.list_earlier_links(location.bucket, location.key, time_s - 1));
  if (links.size() > kMaxComparedVersionCount) co_return true;
  for (const std::string& link : links) {
    CO_ASSIGN_OR_RETURN(const auto earlier, co_await store.find_object(link, location.key));
    if (earlier && get_modification_time_s(*earlier) == time_s &&
        compute_entity_tag(*earlier) != compute_entity_tag(object))
      co_return true;
  }
  co_return false;
}

// A key can get an object whose own time is earlier than that of the one before, so only the
// bucket's versions from `unix_time_s` on tell whether the key has changed since.
Task<Outcome<bool>> is_modified_since(BucketStore& store, const Request& location,
                                      const Entry& object, int64_t unix_time_s) {
  const int64_t own_time_s = get_modification_time_s(object);
  if (unix_time_s < own_time_s) co_return true;
  if (unix_time_s == own_time_s) co_return co_await has_ambiguous_date(store, location, object);
  CO_ASSIGN_OR_RETURN(
      const std::vector<std::string> links,
      co_await store.list_earlier_links(location.bucket, location.key, unix_time_s));
  if (links.back().empty() || links.size() > kMaxComparedVersionCount) co_return true;
  for (const std::string& link : links) {
    CO_ASSIGN_OR_RETURN(const auto earlier, co_await store.find_object(link, location.key));
    if (!earlier || compute_entity_tag(*earlier) != compute_entity_tag(object)) co_return true;
  }
  co_return false;
}

// Evaluates the conditional headers whose names start with `prefix`, for the `object` at
// `location`.
Task<Outcome<unsigned>> evaluate_conditions(Exchange& exchange, std::string prefix,
                                            const Request& location, const Entry& object) {
  http::Request conditions;
  for (const std::string name : {"if-match", "if-none-match"})
    conditions.headers[name] = quote_entity_tag(exchange.request.get_header(prefix + name));
  std::map<int64_t, bool> modifications;
  for (const auto& [name, tag_name] : kDateHeaderNames) {
    // RFC 9110 ignores the date then.
    if (!conditions.headers[tag_name].empty()) continue;
    conditions.headers[name] = exchange.request.get_header(prefix + name);
    if (const auto time_s = http::parse_http_date(conditions.headers[name])) {
      CO_ASSIGN_OR_RETURN(
          modifications[*time_s],
          co_await is_modified_since(exchange.state.store, location, object, *time_s));
    }
  }
  co_return http::evaluate_preconditions(conditions, compute_entity_tag(object),
                                         [&](int64_t time_s) { return modifications.at(time_s); });
}

std::map<std::string, std::string> list_object_headers(const Request& request, const Entry& object,
                                                       bool is_whole) {
  constexpr std::string_view kOverridePrefix = "response-";
  std::map<std::string, std::string> headers;
  headers["content-type"] = gateway::get_media_type(object.metadata.name);
  const bool has_checksums = is_whole && request.get_header("x-amz-checksum-mode") == "ENABLED";
  const wire::EntryAttributes attributes = read_attributes(object);
  for (const auto& header : attributes.headers()) {
    if (is_stored_header(header.name()) || (has_checksums && is_checksum_header(header.name())))
      headers[header.name()] = header.value();
  }
  for (const auto& [name, value] : request.parameters) {
    if (name.starts_with(kOverridePrefix) && is_stored_header(name.substr(kOverridePrefix.size())))
      headers[name.substr(kOverridePrefix.size())] = value;
  }
  headers["Accept-Ranges"] = "bytes";
  headers["ETag"] = compute_entity_tag(object);
  return headers;
}

}  // namespace

Task<Outcome<>> handle_get_object(Exchange& exchange) {
  const Request& request = exchange.request;
  ArchiveReader& reader = exchange.state.store.get_reader();
  CO_ASSIGN_OR_RETURN(const Entry root, co_await exchange.state.store.open_bucket(request.bucket));
  CO_ASSIGN_OR_RETURN(const auto stored_key,
                      co_await find_undecodable_key(reader, root, request.key));
  CO_ASSIGN_OR_RETURN(const Entry object,
                      co_await open_object(reader, root, stored_key.value_or(request.key)));
  const uint64_t size = object.metadata.type == EntryType::kFile ? object.get_totals().size : 0;
  CO_ASSIGN_OR_RETURN(const unsigned status,
                      co_await evaluate_conditions(exchange, "", request, object));
  if (status == 412) co_return make_failure(kPreconditionFailed, "the object is another version");
  const auto date = http::format_http_date(get_modification_time_s(object));
  bool is_date_ambiguous = false;
  if (request.get_header("if-range") == date) {
    CO_ASSIGN_OR_RETURN(is_date_ambiguous,
                        co_await has_ambiguous_date(exchange.state.store, request, object));
  }
  const auto range = status == 200 && !is_date_ambiguous
                         ? http::select_range(request, size, compute_entity_tag(object), date)
                         : std::nullopt;
  if (range && range->length == 0)
    co_return make_failure(kInvalidRange, "the object has {} bytes", size);

  const auto headers = list_object_headers(request, object, !range);
  http::Response response{status, {headers.begin(), headers.end()}, size};
  if (date) response.headers.emplace_back("Last-Modified", *date);
  if (range) http::set_partial_content(response, *range, size);
  if (status == 304 || request.method == "HEAD" || size == 0)
    co_return co_await exchange.send_header(response);

  const ByteSource source = exchange.open_range(object, range.value_or(http::ByteRange{0, size}));
  // Reading the first piece before the header lets its failure have a status code.
  CO_ASSIGN_OR_RETURN(Payload bytes, co_await source());
  CO_RETURN_IF_ERROR(co_await exchange.send_header(response));
  while (bytes.get_size() > 0) {
    CO_RETURN_IF_ERROR(co_await exchange.connection.write_body(bytes.get_bytes()));
    CO_ASSIGN_OR_RETURN(bytes, co_await source());
  }
  co_return {};
}

Task<Outcome<>> handle_get_object_tagging(Exchange& exchange) {
  CO_RETURN_IF_ERROR(
      co_await exchange.state.store.open_object(exchange.request.bucket, exchange.request.key));
  co_return co_await exchange.send_document(format_root("Tagging", format_parent("TagSet", "")));
}

Task<Outcome<CopySource>> open_copy_source(Exchange& exchange) {
  std::string header = exchange.request.get_header("x-amz-copy-source");
  if (header.contains('?')) co_return make_failure(kNotImplemented, "objects have no version ids");
  // S3 decodes this header as a query's value, unlike the request's path.
  boost::replace_all(header, "+", "%20");
  CO_ASSIGN_OR_RETURN(
      const Request source,
      Request::from_http({.path = header.starts_with('/') ? header : "/" + header}));
  CO_ASSIGN_OR_RETURN(Entry object, co_await exchange.state.store.open_object(
                                        source.bucket, source.key, Freshness::kCurrent));
  CO_ASSIGN_OR_RETURN(const unsigned status,
                      co_await evaluate_conditions(exchange, "x-amz-copy-source-", source, object));
  if (status != 200) co_return make_failure(kPreconditionFailed, "the source is another version");
  // The object of a directory has no content.
  if (object.metadata.type != EntryType::kFile) object = Entry{.metadata = object.metadata};
  co_return CopySource{source.bucket, source.key, std::move(object)};
}

}  // namespace larkspur::s3
