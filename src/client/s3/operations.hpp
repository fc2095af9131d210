#pragma once

#include "client/s3/exchange.hpp"

// The operations of the S3 API, by their names there.
namespace larkspur::s3 {

Task<Outcome<>> handle_list_buckets(Exchange& exchange);
Task<Outcome<>> handle_create_bucket(Exchange& exchange);
Task<Outcome<>> handle_head_bucket(Exchange& exchange);
Task<Outcome<>> handle_delete_bucket(Exchange& exchange);
// GetBucketLocation and GetBucketVersioning, which are empty.
Task<Outcome<>> handle_get_bucket_setting(Exchange& exchange);
// Both versions.
Task<Outcome<>> handle_list_objects(Exchange& exchange);

// Also HeadObject.
Task<Outcome<>> handle_get_object(Exchange& exchange);
Task<Outcome<>> handle_get_object_tagging(Exchange& exchange);
// Also CopyObject.
Task<Outcome<>> handle_put_object(Exchange& exchange);
Task<Outcome<>> handle_delete_object(Exchange& exchange);
Task<Outcome<>> handle_delete_objects(Exchange& exchange);

Task<Outcome<>> handle_create_multipart_upload(Exchange& exchange);
// Also UploadPartCopy.
Task<Outcome<>> handle_upload_part(Exchange& exchange);
Task<Outcome<>> handle_complete_multipart_upload(Exchange& exchange);
Task<Outcome<>> handle_abort_multipart_upload(Exchange& exchange);
Task<Outcome<>> handle_list_parts(Exchange& exchange);
Task<Outcome<>> handle_list_multipart_uploads(Exchange& exchange);

struct CopySource {
  std::string bucket;
  std::string key;
  Entry object;
};

// Returns the current object of x-amz-copy-source, if it meets the conditions on it.
Task<Outcome<CopySource>> open_copy_source(Exchange& exchange);
// Returns the change that gives the request's key an object, if the bucket accepts that now.
Task<Outcome<ObjectChange>> prepare_change(Exchange& exchange);

// Returns the unfinished multipart upload of the request's key and uploadId.
Outcome<std::shared_ptr<MultipartUpload>> find_upload(const Exchange& exchange);
// Returns the elements Bucket and Key.
std::string format_location(const Request& request);

// Returns the element with a key of a listing, encoded as the request asks.
std::string format_key(const Request& request, const char* name, const std::string& key);
// Returns the element that names that encoding, if any.
std::string format_encoding_type(const Request& request);
// Returns the parameter `name`, but at most 1,000.
Outcome<uint64_t> get_page_size(const Request& request, std::string_view name);

}  // namespace larkspur::s3
