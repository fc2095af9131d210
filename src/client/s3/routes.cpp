#include "client/s3/routes.hpp"

#include "client/s3/operations.hpp"

namespace larkspur::s3 {
namespace {

enum class Resource { kService, kBucket, kObject };

struct Route {
  Resource resource;
  std::string_view method;
  std::string_view selector;  // The parameter that it requires.
  Operation operation;
  std::string_view optional_parameters{};
};

// The first match counts.
constexpr auto kRoutes = std::to_array<Route>({
    {Resource::kService, "GET", "", handle_list_buckets, "prefix max-buckets"},
    {Resource::kBucket, "GET", "location", handle_get_bucket_setting},
    {Resource::kBucket, "GET", "versioning", handle_get_bucket_setting},
    {Resource::kBucket, "GET", "uploads", handle_list_multipart_uploads,
     "delimiter encoding-type key-marker max-uploads prefix upload-id-marker"},
    {Resource::kBucket, "GET", "", handle_list_objects,
     "continuation-token delimiter encoding-type fetch-owner list-type marker max-keys prefix "
     "start-after"},
    {Resource::kBucket, "HEAD", "", handle_head_bucket},
    {Resource::kBucket, "PUT", "", handle_create_bucket},
    {Resource::kBucket, "POST", "delete", handle_delete_objects},
    {Resource::kBucket, "DELETE", "", handle_delete_bucket},
    {Resource::kObject, "GET", "tagging", handle_get_object_tagging},
    {Resource::kObject, "GET", "uploadId", handle_list_parts, "max-parts part-number-marker"},
    {Resource::kObject, "GET", "", handle_get_object},
    {Resource::kObject, "HEAD", "", handle_get_object},
    {Resource::kObject, "PUT", "uploadId", handle_upload_part, "partNumber"},
    {Resource::kObject, "PUT", "", handle_put_object},
    {Resource::kObject, "POST", "uploads", handle_create_multipart_upload},
    {Resource::kObject, "POST", "uploadId", handle_complete_multipart_upload},
    {Resource::kObject, "DELETE", "uploadId", handle_abort_multipart_upload},
    {Resource::kObject, "DELETE", "", handle_delete_object},
});

constexpr std::string_view kCommonParameters =
    "X-Amz-Algorithm X-Amz-Checksum-Mode X-Amz-Content-Sha256 X-Amz-Credential X-Amz-Date "
    "X-Amz-Expires "
    "X-Amz-Signature X-Amz-SignedHeaders x-amz-checksum-mode x-id";

// Each starts the name of a header that asks for a protection, a condition or data to keep.
constexpr auto kUnsupportedHeaders = std::to_array<std::string_view>(
    {"x-amz-acl", "x-amz-bucket-object-lock", "x-amz-copy-source-server-side-encryption",
     "x-amz-grant-", "x-amz-if-match-", "x-amz-object-lock-", "x-amz-server-side-encryption-",
     "x-amz-tagging", "x-amz-website-", "x-amz-write-offset-"});
// The values of those headers that ask for nothing.
constexpr std::string_view kDefaultValues = "COPY REPLACE bucket-owner-full-control false private";

bool contains_word(std::string_view words, std::string_view word) {
  return std::ranges::count(split_text(words, ' '), word) > 0;
}

Outcome<> check_support(const Request& request, const Route& route) {
  for (const auto& [name, value] : request.parameters) {
    if (name != route.selector && !contains_word(route.optional_parameters, name) &&
        !contains_word(kCommonParameters, name) && !name.starts_with("response-") &&
        (name != "versionId" || value != "null")) {
      return make_failure(kNotImplemented, "the parameter '{}' is not supported", name);
    }
  }
  for (const auto& [name, value] : request.headers) {
    const auto is_prefix = [&](std::string_view prefix) { return name.starts_with(prefix); };
    if (std::ranges::any_of(kUnsupportedHeaders, is_prefix) && !value.empty() &&
        !contains_word(kDefaultValues, value))
      return make_failure(kNotImplemented, "the header '{}' is not supported", name);
  }
  return {};
}

}  // namespace

Outcome<Operation> find_operation(const Request& request) {
  Resource resource = request.key.empty() ? Resource::kBucket : Resource::kObject;
  if (request.bucket.empty()) resource = Resource::kService;
  for (const Route& route : kRoutes) {
    if (route.resource == resource && route.method == request.method &&
        (route.selector.empty() || request.parameters.contains(route.selector))) {
      RETURN_IF_ERROR(check_support(request, route));
      return route.operation;
    }
  }
  return make_failure(kNotImplemented, "the method {} is not supported there", request.method);
}

}  // namespace larkspur::s3
