#include "client/s3/operations.hpp"

// The end of a multipart upload, which takes effect once, however often it is requested.
namespace larkspur::s3 {
namespace {

// Two completions with different lists restart each other's stream.
constexpr int kMaxStreamCount = 8;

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

// Returns the ETag of the object that has the parts of `list`.
std::string compute_list_tag(pugi::xml_node list) {
  const std::shared_ptr<Hasher> md5 = Hasher::create("md5");
  uint32_t part_count = 0;
  for (const pugi::xml_node item : list.children("Part")) {
    std::string tag = item.child_value("ETag");
    std::erase(tag, '"');
    md5->add_bytes(decode_hex(tag).value_or(""));
    ++part_count;
  }
  return format_entity_tag(md5->compute_digest(), part_count);
}

// Returns the links that have replaced those on which a commit of `upload` has begun.
std::vector<std::string> list_candidate_links(const CatalogIndex& index,
                                              const MultipartUpload& upload) {
  const auto& base_links = upload.get_record().base_links();
  std::vector<std::string> links;
  if (base_links.empty()) return links;
  for (const auto& [link, entry] : index.get_first_entries()) {
    if (std::ranges::count(base_links, entry.replaced_link()) > 0) links.push_back(link);
  }
  return links;
}

// Returns the object of the upload `id`, if one of the versions `links` has it at `key`.
Task<Outcome<std::optional<Entry>>> find_upload_object(BucketStore& store,
                                                       std::vector<std::string> links,
                                                       std::string key, std::string id) {
  for (const std::string& link : links) {
    CO_ASSIGN_OR_RETURN(std::optional<Entry> object, co_await store.find_object(link, key));
    if (object && read_attributes(*object).multipart_upload_id() == id) co_return object;
  }
  co_return std::nullopt;
}

// Returns the object if an earlier request, whose answer was lost, has completed the upload. The
// key may have another one by now.
Task<Outcome<std::optional<Entry>>> find_completed_object(Exchange& exchange) {
  const Request& request = exchange.request;
  BucketStore& store = exchange.state.store;
  const std::string id = request.get_parameter("uploadId");
  const Outcome<Entry> object =
      co_await store.open_object(request.bucket, request.key, Freshness::kCurrent);
  if (!object && object.error().code.name != kNoSuchKey.name)
    co_return std::unexpected(object.error());
  if (object && !id.empty() && read_attributes(*object).multipart_upload_id() == id)
    co_return *object;
  const auto upload = find_upload(exchange);
  if (!upload) co_return std::nullopt;
  co_return co_await find_upload_object(
      store, list_candidate_links(store.get_snapshot().get_index(), **upload), request.key, id);
}

// Refuses a second effect, and records the attempt. It keeps no reference to the upload while it
// waits, since the spool is destroyed before the commits.
Task<Outcome<>> begin_commit(BucketStore& store, std::weak_ptr<MultipartUpload> upload,
                             CommitBase base) {
  const auto ended = make_failure(kNoSuchUpload, "the upload has ended");
  if (upload.expired()) co_return ended;
  auto search = find_upload_object(store, list_candidate_links(base.index, *upload.lock()),
                                   upload.lock()->get_record().key(), upload.lock()->get_id());
  CO_ASSIGN_OR_RETURN(const std::optional<Entry> object, co_await search);
  if (object || upload.expired() || upload.lock()->is_removed()) co_return ended;
  Task<Result<>> write = upload.lock()->record_base_link(base.project.link());
  CO_RETURN_IF_ERROR(co_await write);
  co_return {};
}

// A late repetition of a part restarts the stream, but leaves the list valid.
Task<Outcome<SavedContent>> save_listed_parts(MultipartUpload& upload, pugi::xml_node part_list) {
  for (int attempt_count = 1;; ++attempt_count) {
    CO_ASSIGN_OR_RETURN(auto parts, select_parts(upload, part_list));
    Outcome<SavedContent> content = co_await upload.save_parts(std::move(parts));
    if (content || content.error().code.name != kSlowDown.name || attempt_count == kMaxStreamCount)
      co_return content;
  }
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
  CO_ASSIGN_OR_RETURN(SavedContent content, co_await save_listed_parts(*upload, part_list));
  wire::EntryAttributes attributes = upload->get_record().attributes();
  attributes.set_md5(md5->compute_digest());
  attributes.set_part_count(parts.size());
  attributes.set_multipart_upload_id(upload->get_id());
  // As in S3, so that a sync tool finds a file that was edited meanwhile newer than its object.
  content.file.metadata = make_metadata(change.key, attributes, upload->get_record().unix_time_s());
  change.object = EditedEntry::from_stored(content.file);
  change.upload = content.upload;
  change.check_base =
      std::bind_front(begin_commit, std::ref(exchange.state.store), std::weak_ptr(upload));
  CO_RETURN_IF_ERROR(
      co_await exchange.state.store.apply_change(exchange.request.bucket, std::move(change)));
  co_return content.file;
}

Task<Outcome<Entry>> ensure_object(Exchange& exchange, pugi::xml_node part_list) {
  CO_ASSIGN_OR_RETURN(std::optional<Entry> object, co_await find_completed_object(exchange));
  if (!object) {
    const Outcome<Entry> stored = co_await store_object(exchange, part_list);
    if (stored || stored.error().code.status >= kInternalError.status) co_return stored;
    // The cause of a refusal can be a concurrent completion.
    CO_ASSIGN_OR_RETURN(object, co_await find_completed_object(exchange));
    if (!object) co_return stored;
  }
  CO_RETURN_IF_ERROR(co_await exchange.state.store.replicate_bucket(exchange.request.bucket));
  CO_RETURN_IF_ERROR(co_await exchange.state.checker.check_readable(*object));
  co_return *std::move(object);
}

Task<Outcome<std::string>> complete_upload(Exchange& exchange, pugi::xml_node part_list) {
  CO_ASSIGN_OR_RETURN(const Entry object, co_await ensure_object(exchange, part_list));
  // The object is saved even if its parts stay on disk until they expire.
  co_await exchange.state.spool->remove_upload(exchange.request.get_parameter("uploadId"));
  const std::string entity_tag = compute_entity_tag(object);
  if (entity_tag != compute_list_tag(part_list))
    co_return make_failure(kNoSuchUpload, "the upload was completed with other parts");
  co_return format_root("CompleteMultipartUploadResult",
                        format_element("Location", exchange.request.path) +
                            format_location(exchange.request) + format_element("ETag", entity_tag));
}

}  // namespace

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
  CO_ASSIGN_OR_RETURN(const auto upload, find_upload(exchange));
  std::optional<Entry> object;
  if (!upload->get_record().base_links().empty()) {
    co_await exchange.state.store.wait_for_changes({split_path(exchange.request.key)});
    CO_ASSIGN_OR_RETURN(object, co_await find_completed_object(exchange));
  }
  CO_RETURN_IF_ERROR(co_await exchange.state.spool->remove_upload(upload->get_id()));
  if (object) co_return make_failure(kNoSuchUpload, "the upload has been completed");
  co_return co_await exchange.send_status(204);
}

}  // namespace larkspur::s3
