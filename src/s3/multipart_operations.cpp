#include "core/units.hpp"
#include "s3/operations.hpp"

namespace larkspur::s3 {
namespace {

constexpr uint64_t kMaxPartNumber = 10'000;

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

Task<Outcome<Payload>> read_hashed(EventLoop& loop, const ByteSource& source,
                                   const Hashers& hashers) {
  CO_ASSIGN_OR_RETURN(Payload bytes, co_await source());
  co_await hash_payload(loop, hashers, bytes);
  co_return bytes;
}

Task<Outcome<std::string>> copy_part(Exchange& exchange, MultipartUpload& upload, uint32_t number) {
  CO_ASSIGN_OR_RETURN(const Entry object, co_await open_copy_source(exchange));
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

Outcome<std::vector<MultipartUpload::PartPointer>> select_parts(const MultipartUpload& upload,
                                                                pugi::xml_node list) {
  std::vector<MultipartUpload::PartPointer> parts;
  for (const pugi::xml_node item : list.children("Part")) {
    const uint32_t number = item.child("PartNumber").text().as_uint();
    if (!parts.empty() && number <= parts.back()->number)
      return make_failure(kInvalidPartOrder, "part {} follows part {}", number,
                          parts.back()->number);
    const auto part = upload.get_parts().find(number);
    if (part == upload.get_parts().end() || format_entity_tag(part->second->record.md5()) !=
                                                quote_entity_tag(item.child_value("ETag"))) {
      return make_failure(kInvalidPart, "the upload has no part {} with that ETag", number);
    }
    parts.push_back(part->second);
  }
  if (parts.empty()) return make_failure(kMalformedXml, "the request lists no part");
  return parts;
}

// Returns the object if an earlier request, whose answer was lost, has completed the upload.
Task<Outcome<std::optional<Entry>>> find_completed_object(Exchange& exchange) {
  const Request& request = exchange.request;
  const std::string id = request.get_parameter("uploadId");
  const Outcome<Entry> object =
      co_await exchange.state.store.open_object(request.bucket, request.key);
  if (!object && object.error().code.name != kNoSuchKey.name)
    co_return std::unexpected(object.error());
  if (object && !id.empty() && read_attributes(*object).multipart_upload_id() == id)
    co_return *object;
  co_return std::nullopt;
}

Task<Outcome<Entry>> store_object(Exchange& exchange, pugi::xml_node part_list) {
  CO_ASSIGN_OR_RETURN(const auto upload, find_upload(exchange));
  CO_ASSIGN_OR_RETURN(const auto parts, select_parts(*upload, part_list));
  const std::shared_ptr<Hasher> md5 = Hasher::create("md5");
  uint64_t size = 0;
  for (const auto& part : parts) {
    md5->add_bytes(part->record.md5());
    size += part->record.size();
  }
  if (parse_number(exchange.request.get_header("x-amz-mp-object-size")).value_or(size) != size)
    co_return make_failure(kInvalidRequest, "the parts have {} bytes, unlike x-amz-mp-object-size",
                           size);
  CO_ASSIGN_OR_RETURN(ObjectChange change, co_await prepare_change(exchange));
  CO_ASSIGN_OR_RETURN(SavedContent content, co_await upload->save_parts(parts));
  wire::EntryAttributes attributes = upload->get_record().attributes();
  attributes.set_md5(md5->compute_digest());
  attributes.set_part_count(parts.size());
  attributes.set_multipart_upload_id(upload->get_id());
  content.file.metadata = make_metadata(change.key, attributes, exchange.get_unix_time_s());
  change.object = EditedEntry::from_stored(content.file);
  change.upload = content.upload;
  CO_RETURN_IF_ERROR(
      co_await exchange.state.store.apply_change(exchange.request.bucket, std::move(change)));
  co_return content.file;
}

Task<Outcome<std::string>> complete_upload(Exchange& exchange, pugi::xml_node part_list) {
  CO_ASSIGN_OR_RETURN(std::optional<Entry> object, co_await find_completed_object(exchange));
  if (object) {
    CO_RETURN_IF_ERROR(co_await exchange.state.store.replicate_bucket(exchange.request.bucket));
  } else {
    CO_ASSIGN_OR_RETURN(object, co_await store_object(exchange, part_list));
  }
  // The object is saved even if its parts stay on disk until they expire.
  co_await exchange.state.spool->remove_upload(exchange.request.get_parameter("uploadId"));
  co_return format_root("CompleteMultipartUploadResult",
                        format_element("Location", exchange.request.path) +
                            format_location(exchange.request) +
                            format_element("ETag", compute_entity_tag(*object)));
}

}  // namespace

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

Task<Outcome<>> handle_complete_multipart_upload(Exchange& exchange) {
  for (const auto& [name, value] : exchange.request.headers) {
    if (is_checksum_header(name))
      co_return make_failure(kNotImplemented,
                             "{} is supported on parts, but not on their whole object", name);
  }
  CO_ASSIGN_OR_RETURN(const pugi::xml_document document,
                      co_await exchange.read_document("CompleteMultipartUpload"));
  co_return co_await exchange.send_slow_document(
      complete_upload(exchange, document.document_element()));
}

Task<Outcome<>> handle_abort_multipart_upload(Exchange& exchange) {
  CO_RETURN_IF_ERROR(find_upload(exchange));
  CO_RETURN_IF_ERROR(
      co_await exchange.state.spool->remove_upload(exchange.request.get_parameter("uploadId")));
  co_return co_await exchange.send_status(204);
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
