#include "client/s3/object_listing.hpp"
#include "client/s3/operations.hpp"
#include "common/core/units.hpp"

namespace larkspur::s3 {
namespace {

std::string format_items(const Request& request, const ListingPage& page) {
  std::string objects;
  std::string prefixes;
  for (const auto& [key, object] : page.items) {
    if (!object) {
      prefixes += format_parent("CommonPrefixes", format_key(request, "Prefix", key));
      continue;
    }
    objects += format_parent(
        "Contents",
        format_key(request, "Key", key) +
            format_element("LastModified", format_utc_time(get_modification_time_s(*object))) +
            format_element("ETag", compute_entity_tag(*object)) +
            format_element("Size", key.ends_with('/') ? 0 : object->get_totals().size) +
            format_element("StorageClass", "STANDARD"));
  }
  return objects + prefixes;
}

}  // namespace

std::string format_key(const Request& request, const char* name, const std::string& key) {
  return format_element(
      name, request.get_parameter("encoding-type") == "url" ? http::encode_path(key) : key);
}

std::string format_encoding_type(const Request& request) {
  return request.get_parameter("encoding-type") == "url" ? format_element("EncodingType", "url")
                                                         : "";
}

Outcome<uint64_t> get_page_size(const Request& request, std::string_view name) {
  constexpr uint64_t kMaxPageSize = 1000;
  ASSIGN_OR_RETURN(const uint64_t size, request.get_number(name, kMaxPageSize));
  return std::min(size, kMaxPageSize);
}

Task<Outcome<>> handle_list_buckets(Exchange& exchange) {
  CO_ASSIGN_OR_RETURN(const auto buckets, co_await exchange.state.store.list_buckets());
  const std::vector<std::string> names = list_unique_names(buckets);
  std::string list;
  for (size_t index = 0; index < buckets.size(); ++index) {
    if (!names[index].starts_with(exchange.request.get_parameter("prefix"))) continue;
    list += format_parent(
        "Bucket",
        format_element("Name", escape_text(names[index])) +
            format_element("CreationDate", format_utc_time(buckets[index].unix_time_s())));
  }
  co_return co_await exchange.send_document(format_root(
      "ListAllMyBucketsResult",
      format_parent("Owner", format_element("ID", "larkspur")) + format_parent("Buckets", list)));
}

Task<Outcome<>> handle_create_bucket(Exchange& exchange) {
  CO_RETURN_IF_ERROR(co_await exchange.state.store.create_bucket(exchange.request.bucket));
  co_return co_await exchange.send_status(200, {{"Location", exchange.request.path}});
}

Task<Outcome<>> handle_head_bucket(Exchange& exchange) {
  CO_RETURN_IF_ERROR(co_await exchange.state.store.open_bucket(exchange.request.bucket));
  co_return co_await exchange.send_status(200);
}

Task<Outcome<>> handle_delete_bucket(Exchange& exchange) {
  CO_RETURN_IF_ERROR(co_await exchange.state.store.delete_bucket(exchange.request.bucket));
  co_return co_await exchange.send_status(204);
}

Task<Outcome<>> handle_get_bucket_setting(Exchange& exchange) {
  CO_RETURN_IF_ERROR(co_await exchange.state.store.open_bucket(exchange.request.bucket));
  const bool is_location = exchange.request.parameters.contains("location");
  co_return co_await exchange.send_document(
      format_root(is_location ? "LocationConstraint" : "VersioningConfiguration", ""));
}

Task<Outcome<>> handle_list_objects(Exchange& exchange) {
  const Request& request = exchange.request;
  const bool is_version_2 = request.get_parameter("list-type") == "2";
  const std::string marker = request.get_parameter(is_version_2 ? "start-after" : "marker");
  const std::string token = request.get_parameter("continuation-token");
  const std::optional<std::string> token_key = decode_hex(token);
  if (!token_key)
    co_return make_failure(kInvalidArgument, "continuation-token is not from this endpoint");
  ListingRange range{request.get_parameter("prefix"), request.get_parameter("delimiter"),
                     token.empty() ? marker : *token_key};
  CO_ASSIGN_OR_RETURN(range.max_count, get_page_size(request, "max-keys"));
  CO_ASSIGN_OR_RETURN(Entry root, co_await exchange.state.store.open_bucket(request.bucket));
  CO_ASSIGN_OR_RETURN(
      const ListingPage page,
      co_await list_objects(exchange.state.store.get_reader(), std::move(root), range));

  std::string result = format_element("Name", request.bucket) +
                       format_key(request, "Prefix", range.prefix) +
                       format_element("MaxKeys", range.max_count) + format_encoding_type(request) +
                       format_flag("IsTruncated", page.is_truncated);
  if (!range.delimiter.empty()) result += format_key(request, "Delimiter", range.delimiter);
  if (is_version_2) {
    result += format_element("KeyCount", page.items.size());
    if (!marker.empty()) result += format_key(request, "StartAfter", marker);
    if (!token.empty()) result += format_element("ContinuationToken", token);
    if (page.is_truncated)
      result += format_element("NextContinuationToken", encode_hex(page.items.back().key));
  } else {
    result += format_key(request, "Marker", marker);
    if (page.is_truncated) result += format_key(request, "NextMarker", page.items.back().key);
  }
  co_return co_await exchange.send_document(
      format_root("ListBucketResult", result + format_items(request, page)));
}

}  // namespace larkspur::s3
