#include "client/s3/operations.hpp"
#include "common/core/units.hpp"

namespace larkspur::s3 {
namespace {

constexpr uint64_t kMaxPartNumber = 10'000;

Task<Outcome<Payload>> read_hashed(EventLoop& loop, const ByteSource& source,
                                   const Hashers& hashers) {
  CO_ASSIGN_OR_RETURN(Payload bytes, co_await source());
  co_await hash_payload(loop, hashers, bytes);
  co_return bytes;
}

Task<Outcome<std::string>> copy_part(Exchange& exchange, MultipartUpload& upload, uint32_t number) {
  CO_ASSIGN_OR_RETURN(const CopySource copy_source, co_await open_copy_source(exchange));
  const Entry& object = copy_source.object;
  const uint64_t size = object.get_totals().size;
  const std::string header = exchange.request.get_header("x-amz-copy-source-range");
  const http::ByteRange range = http::parse_range(header, size).value_or(http::ByteRange{0, size});
  if (!header.empty() &&
      header != fmt::format("bytes={}-{}", range.offset, range.offset + range.length - 1))
    co_return make_failure(kInvalidArgument, "'{}' is not a range of the source's {} bytes", header,
                           size);
  if (const uint64_t max_size = exchange.state.spool->get_space().get_max_part_size();
      range.length > max_size)
    co_return make_failure(kEntityTooLarge, "the part has {} bytes, but the limit is {}",
                           range.length, max_size);
  const ByteSource source = exchange.open_range(object, range);
  const Hashers hashers{{"md5", Hasher::create("md5")}};
  const auto compute_md5 = [&] { return hashers.at("md5")->compute_digest(); };
  CO_RETURN_IF_ERROR(co_await upload.add_part(
      number, range.length, [&] { return read_hashed(exchange.get_loop(), source, hashers); },
      compute_md5));
  co_return format_root(
      "CopyPartResult",
      format_element("LastModified", format_utc_time(exchange.get_unix_time_s())) +
          format_element("ETag", format_entity_tag(compute_md5())));
}

}  // namespace

Outcome<std::shared_ptr<MultipartUpload>> find_upload(const Exchange& exchange) {
  const Spool::Uploads& uploads = exchange.state.spool->get_uploads();
  const auto found = uploads.find(exchange.request.get_parameter("uploadId"));
  if (found == uploads.end() || found->second->get_record().bucket() != exchange.request.bucket ||
      found->second->get_record().key() != exchange.request.key) {
    return make_failure(kNoSuchUpload, "the key has no unfinished upload with that id");
  }
  return found->second;
}

std::string format_location(const Request& request) {
  return format_element("Bucket", request.bucket) + format_element("Key", request.key);
}

Task<Outcome<>> handle_create_multipart_upload(Exchange& exchange) {
  CO_ASSIGN_OR_RETURN(const ObjectChange change, co_await prepare_change(exchange));
  if (change.key.is_directory)
    co_return make_failure(kInvalidArgument, "a key that ends with a slash cannot have content");
  wire::SpooledUpload record;
  record.set_bucket(exchange.request.bucket);
  record.set_key(exchange.request.key);
  CO_ASSIGN_OR_RETURN(*record.mutable_attributes(), collect_attributes(exchange.request));
  CO_ASSIGN_OR_RETURN(const std::string id,
                      co_await exchange.state.spool->create_upload(std::move(record)));
  co_return co_await exchange.send_document(
      format_root("InitiateMultipartUploadResult",
                  format_location(exchange.request) + format_element("UploadId", id)));
}

Task<Outcome<>> handle_upload_part(Exchange& exchange) {
  CO_ASSIGN_OR_RETURN(const auto upload, find_upload(exchange));
  CO_ASSIGN_OR_RETURN(const uint64_t number, exchange.request.get_number("partNumber", 0));
  if (number < 1 || number > kMaxPartNumber)
    co_return make_failure(kInvalidArgument, "partNumber is {}, expected 1 to {}", number,
                           kMaxPartNumber);
  if (exchange.request.headers.contains("x-amz-copy-source"))
    co_return co_await exchange.send_slow_document(copy_part(exchange, *upload, number));
  CO_ASSIGN_OR_RETURN(BodyReader body,
                      exchange.open_body(exchange.state.spool->get_space().get_max_part_size()));
  CO_RETURN_IF_ERROR(co_await upload->add_part(
      number, body.get_size(), [&] { return body.read_next(); },
      [&] { return body.compute_md5(); }));
  std::vector<http::Header> headers(body.get_checksums().begin(), body.get_checksums().end());
  headers.emplace_back("ETag", format_entity_tag(body.compute_md5()));
  co_return co_await exchange.send_status(200, std::move(headers));
}

Task<Outcome<>> handle_list_parts(Exchange& exchange) {
  CO_ASSIGN_OR_RETURN(const auto upload, find_upload(exchange));
  CO_ASSIGN_OR_RETURN(const uint64_t page_size, get_page_size(exchange.request, "max-parts"));
  CO_ASSIGN_OR_RETURN(uint64_t marker, exchange.request.get_number("part-number-marker", 0));
  std::string result =
      format_location(exchange.request) + format_element("UploadId", upload->get_id()) +
      format_element("PartNumberMarker", marker) + format_element("MaxParts", page_size);
  auto part = upload->get_parts().upper_bound(std::min(marker, kMaxPartNumber));
  for (uint64_t count = 0; count < page_size && part != upload->get_parts().end();
       ++count, ++part) {
    const wire::SpooledPart& record = part->second->record;
    marker = part->first;
    result += format_parent(
        "Part", format_element("PartNumber", marker) +
                    format_element("LastModified", format_utc_time(record.unix_time_s())) +
                    format_element("ETag", format_entity_tag(record.md5())) +
                    format_element("Size", record.size()));
  }
  result += format_element("NextPartNumberMarker", marker) +
            format_flag("IsTruncated", part != upload->get_parts().end());
  co_return co_await exchange.send_document(format_root("ListPartsResult", result));
}

Task<Outcome<>> handle_list_multipart_uploads(Exchange& exchange) {
  const Request& request = exchange.request;
  if (!request.get_parameter("delimiter").empty())
    co_return make_failure(kNotImplemented, "a listing of uploads does not support a delimiter");
  CO_RETURN_IF_ERROR(co_await exchange.state.store.open_bucket(request.bucket));
  CO_ASSIGN_OR_RETURN(const uint64_t page_size, get_page_size(request, "max-uploads"));
  // Without an id, the marker follows every upload of its key.
  const std::string id_marker = request.get_parameter("upload-id-marker");
  std::pair marker(request.get_parameter("key-marker"), id_marker.empty() ? "~" : id_marker);
  std::map<std::pair<std::string, std::string>, int64_t> start_times_s;
  for (const auto& [id, upload] : exchange.state.spool->get_uploads()) {
    const wire::SpooledUpload& record = upload->get_record();
    if (record.bucket() == request.bucket &&
        record.key().starts_with(request.get_parameter("prefix")))
      start_times_s[{record.key(), id}] = record.unix_time_s();
  }
  std::string result = format_element("Bucket", request.bucket) +
                       format_element("MaxUploads", page_size) + format_encoding_type(request);
  auto item = start_times_s.upper_bound(marker);
  for (uint64_t count = 0; count < page_size && item != start_times_s.end(); ++count, ++item) {
    marker = item->first;
    result +=
        format_parent("Upload", format_key(request, "Key", marker.first) +
                                    format_element("UploadId", marker.second) +
                                    format_element("Initiated", format_utc_time(item->second)));
  }
  if (item != start_times_s.end())
    result += format_key(request, "NextKeyMarker", marker.first) +
              format_element("NextUploadIdMarker", marker.second);
  result += format_flag("IsTruncated", item != start_times_s.end());
  co_return co_await exchange.send_document(format_root("ListMultipartUploadsResult", result));
}

}  // namespace larkspur::s3
