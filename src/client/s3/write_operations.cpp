#include "client/archive/same_content.hpp"
#include "client/s3/operations.hpp"
#include "common/core/units.hpp"
#include "common/core/utf8.hpp"

namespace larkspur::s3 {
namespace {

// Of a new object. `put` can save longer paths, which must stay readable and deletable.
constexpr size_t kMaxKeySize = 1024;
constexpr uint64_t kMaxPutSize = 5 * kGiB;
// A smaller object waits in memory for the next commit. A larger one has its own parity and
// manifest.
constexpr uint64_t kMaxBufferedSize = 8 * kMiB;
constexpr size_t kMaxDeletionCount = 1000;

// Each repetition follows another request's change of the source.
constexpr int kMaxCopyAttemptCount = 8;
constexpr FailureCode kSourceChanged{kSlowDown.status, "OperationAborted"};

bool is_same_object(const Entry& current, const Entry& expected) {
  return current.metadata == expected.metadata &&
         (expected.metadata.type == EntryType::kDirectory ||
          std::ranges::equal(current.spans, expected.spans, {}, &Span::slice, &Span::slice));
}

// Fails with kSourceChanged unless the commit's catalog and tree have `source`.
Task<Outcome<>> check_copy_source(BucketStore& store, CopySource source, CommitBase base) {
  CO_ASSIGN_OR_RETURN(const auto bucket, base.index.find_name(source.bucket));
  const Outcome<ObjectKey> key = ObjectKey::from_text(source.key);
  std::optional<Entry> current;
  if (bucket && key && bucket->link() == base.project.link()) {
    // An earlier change of the same commit counts too.
    CO_ASSIGN_OR_RETURN(const EditedEntry* const entry,
                        co_await base.editor.find_entry(key->names));
    if (entry != nullptr && !entry->content) current = entry->entry;
  } else if (bucket) {
    CO_ASSIGN_OR_RETURN(current, co_await store.find_object(bucket->link(), source.key));
  }
  if (current && is_same_object(*current, source.object)) co_return {};
  co_return make_failure(kSourceChanged, "other requests keep changing the source '{}'",
                         source.key);
}

// The copy shares the chunks of its source.
Task<Outcome<std::string>> try_copy_object(Exchange& exchange, ObjectChange change) {
  CO_ASSIGN_OR_RETURN(const CopySource source, co_await open_copy_source(exchange));
  Entry object = source.object;
  if (change.key.is_directory && !object.spans.empty())
    co_return make_failure(kInvalidArgument, "a key that ends with a slash cannot have content");
  wire::EntryAttributes attributes = read_attributes(object);
  attributes.clear_multipart_upload_id();
  if (exchange.request.get_header("x-amz-metadata-directive") == "REPLACE") {
    CO_ASSIGN_OR_RETURN(wire::EntryAttributes replacement, collect_attributes(exchange.request));
    attributes.mutable_headers()->Swap(replacement.mutable_headers());
  }
  object.metadata = make_metadata(change.key, attributes, exchange.get_unix_time_s());
  CO_RETURN_IF_ERROR(co_await exchange.state.checker.check_readable(source.object));
  change.object = EditedEntry::from_stored(object);
  change.check_base = std::bind_front(check_copy_source, std::ref(exchange.state.store), source);
  CO_RETURN_IF_ERROR(
      co_await exchange.state.store.apply_change(exchange.request.bucket, std::move(change)));
  co_return format_root(
      "CopyObjectResult",
      format_element("LastModified", format_utc_time(get_modification_time_s(object))) +
          format_element("ETag", compute_entity_tag(object)));
}

Task<Outcome<std::string>> copy_object(Exchange& exchange, ObjectChange change) {
  for (int attempt_count = 1;; ++attempt_count) {
    Outcome<std::string> result = co_await try_copy_object(exchange, change);
    if (result || result.error().code.name != kSourceChanged.name ||
        attempt_count == kMaxCopyAttemptCount)
      co_return result;
  }
}

// Returns the request's present object if that has `content`. Packs depend on which requests share
// a commit, so saving the same bytes again would pay again.
Task<Outcome<std::optional<Entry>>> find_equal_object(Exchange& exchange, Payload content,
                                                      std::string md5) {
  if (content.get_size() == 0) co_return std::nullopt;
  Outcome<Entry> object =
      co_await exchange.state.store.open_object(exchange.request.bucket, exchange.request.key);
  if (!object && object.error().code.name == kNoSuchKey.name) co_return std::nullopt;
  CO_RETURN_IF_ERROR(object);
  const wire::EntryAttributes attributes = read_attributes(*object);
  if (!attributes.md5().empty() && attributes.part_count() == 0 && attributes.md5() != md5)
    co_return std::nullopt;
  CO_ASSIGN_OR_RETURN(const bool is_equal,
                      co_await exchange.state.checker.has_content(*object, std::move(content)));
  co_return is_equal ? std::optional(*std::move(object)) : std::nullopt;
}

// Gives `change` the chunks of an interrupted commit that had `content`, if there was one.
Task<Outcome<bool>> adopt_interrupted_object(Exchange& exchange, Payload content,
                                             ObjectChange& change) {
  CO_ASSIGN_OR_RETURN(auto object,
                      co_await exchange.state.store.get_batches().save_interrupted_object(
                          exchange.request.bucket, join_path(change.key.names), content));
  if (!object) co_return false;
  change.upload = std::move(object->upload);
  CO_ASSIGN_OR_RETURN(const bool is_equal, co_await exchange.state.checker.has_content(
                                               object->file, std::move(content)));
  if (is_equal) change.object = EditedEntry::from_stored(std::move(object->file));
  co_return is_equal;
}

Task<Outcome<>> receive_content(Exchange& exchange, BodyReader& body, ObjectChange& change) {
  OutageTracker& outages = exchange.state.store.get_outages();
  if (body.get_size() <= kMaxBufferedSize) {
    const auto permit = std::make_shared<Semaphore::Permit>();
    CO_ASSIGN_OR_RETURN(
        *permit, co_await outages.acquire_permit(exchange.state.buffer_space, body.get_size()));
    CO_ASSIGN_OR_RETURN(const Payload content, co_await body.read_all());
    // A tool whose request has timed out repeats it while the first one is still being saved.
    const TimePoint start_time = exchange.get_loop().get_time();
    co_await exchange.state.store.wait_for_changes(change.key);
    CO_RETURN_IF_ERROR(outages.check_wait(start_time));
    CO_ASSIGN_OR_RETURN(std::optional<Entry> equal_object,
                        co_await find_equal_object(exchange, content, body.compute_md5()));
    if (equal_object) {
      change.object = EditedEntry::from_stored(*std::move(equal_object));
      co_return {};
    }
    const Outcome<bool> is_adopted = co_await adopt_interrupted_object(exchange, content, change);
    if (!is_adopted) outages.record_failure(is_adopted.error());
    CO_RETURN_IF_ERROR(is_adopted);
    if (!*is_adopted) change.object->content = content.attach_resource(permit);
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const Semaphore::Permit slot,
                      co_await outages.acquire_permit(exchange.state.stream_slots));
  CO_ASSIGN_OR_RETURN(SavedContent content,
                      co_await save_content(exchange.state.store, exchange.request.bucket,
                                            change.key, [&] { return body.read_next(); }));
  change.object = EditedEntry::from_stored(std::move(content.file));
  change.upload = std::move(content.upload);
  co_return {};
}

// Adds the digests of the whole `body` to `attributes`, and returns the headers of the response.
std::vector<http::Header> add_digests(const BodyReader& body, wire::EntryAttributes& attributes) {
  attributes.set_md5(body.compute_md5());
  std::vector<http::Header> headers{{"ETag", format_entity_tag(attributes.md5())}};
  for (const auto& [name, value] : body.get_checksums()) {
    add_header(attributes, name, value);
    headers.emplace_back(name, value);
  }
  return headers;
}

Task<Outcome<std::string>> compute_source_digest(EventLoop& loop, ByteSource source) {
  const Hashers hashers{{"sha256", Hasher::create("sha256")}};
  while (true) {
    CO_ASSIGN_OR_RETURN(const Payload bytes, co_await source());
    if (bytes.get_size() == 0) co_return hashers.at("sha256")->compute_digest();
    co_await hash_payload(loop, hashers, bytes);
  }
}

// A team's writer replaces no object, but its tool repeats a request whose answer is lost. Fails
// with `refusal` unless the key has the request's bytes and attributes.
Task<Outcome<>> confirm_repeated_object(Exchange& exchange, Failure refusal) {
  const Request& request = exchange.request;
  BucketStore& store = exchange.state.store;
  const Outcome<Entry> object = co_await store.open_object(request.bucket, request.key);
  CO_ASSIGN_OR_RETURN(wire::EntryAttributes attributes, collect_attributes(request));
  CO_ASSIGN_OR_RETURN(BodyReader body, exchange.open_body(kMaxPutSize));
  if (!object || read_attributes(*object).md5().empty()) co_return std::unexpected(refusal);
  const uint64_t size = object->metadata.type == EntryType::kFile ? object->get_totals().size : 0;
  if (size != body.get_size()) co_return std::unexpected(refusal);
  CO_ASSIGN_OR_RETURN(
      const std::string digest,
      co_await compute_source_digest(exchange.get_loop(), [&] { return body.read_next(); }));
  std::vector<http::Header> headers = add_digests(body, attributes);
  if (attributes.SerializeAsString() != object->metadata.attributes)
    co_return std::unexpected(refusal);
  // Another writer can have chosen the attributes.
  if (size > 0) {
    CO_ASSIGN_OR_RETURN(const std::string stored_digest,
                        co_await compute_source_digest(exchange.get_loop(),
                                                       exchange.open_range(*object, {0, size})));
    if (stored_digest != digest) co_return std::unexpected(refusal);
  }
  CO_RETURN_IF_ERROR(co_await store.replicate_bucket(request.bucket));
  co_return co_await exchange.send_status(200, std::move(headers));
}

// The same for a request that has saved `object` while the first one was still running.
Task<Outcome<>> confirm_saved_object(Exchange& exchange, Entry object, Failure refusal) {
  BucketStore& store = exchange.state.store;
  const Outcome<Entry> stored =
      co_await store.open_object(exchange.request.bucket, exchange.request.key);
  if (!stored || stored->metadata.attributes != object.metadata.attributes)
    co_return std::unexpected(refusal);
  CO_ASSIGN_OR_RETURN(const bool is_same,
                      co_await has_same_content(store.get_reader(), *stored, object));
  if (!is_same) co_return std::unexpected(refusal);
  co_return co_await store.replicate_bucket(exchange.request.bucket);
}

Task<Outcome<>> check_exact_key(Exchange& exchange, std::string key) {
  BucketStore& store = exchange.state.store;
  CO_ASSIGN_OR_RETURN(Entry root, co_await store.open_bucket(exchange.request.bucket));
  CO_ASSIGN_OR_RETURN(const auto stored_key,
                      co_await find_undecodable_key(store.get_reader(), std::move(root), key));
  // A resemblance is no reason to delete footage, and success would claim that it is gone.
  if (stored_key) {
    co_return make_failure(kInvalidRequest, "'{}' is not UTF-8; remove it with `larkspur rm`",
                           escape_text(*stored_key));
  }
  co_return {};
}

// A key that is no path cannot exist, so its deletion succeeds.
Task<Outcome<>> delete_object(Exchange& exchange, std::string key, WriteCondition condition) {
  Outcome<ObjectKey> path = ObjectKey::from_text(key);
  if (!path) co_return condition.check_object(nullptr);
  if (has_replacement_character(key)) CO_RETURN_IF_ERROR(co_await check_exact_key(exchange, key));
  co_return co_await exchange.state.store.apply_change(
      exchange.request.bucket, {.key = *std::move(path), .condition = std::move(condition)});
}

}  // namespace

Task<Outcome<ObjectChange>> prepare_change(Exchange& exchange) {
  if (!is_utf8(exchange.request.key))
    co_return make_failure(kInvalidArgument, "the key is not UTF-8");
  if (const size_t size = exchange.request.key.size(); size > kMaxKeySize)
    co_return make_failure(kKeyTooLong, "the key has {} bytes, but the limit is {}", size,
                           kMaxKeySize);
  ObjectChange change{.object = EditedEntry()};
  CO_ASSIGN_OR_RETURN(change.key, ObjectKey::from_text(exchange.request.key));
  CO_ASSIGN_OR_RETURN(change.condition, WriteCondition::from_request(exchange.request));
  CO_RETURN_IF_ERROR(co_await exchange.state.store.check_change(exchange.request.bucket, change));
  co_return change;
}

Task<Outcome<>> handle_put_object(Exchange& exchange) {
  // A sync tool must find a file newer than its object if it was edited during the request.
  const int64_t arrival_time_s = exchange.get_unix_time_s();
  BucketStore& store = exchange.state.store;
  const bool is_copy = exchange.request.headers.contains("x-amz-copy-source");
  const bool may_be_repetition =
      !is_copy && store.get_job().get_session().get_role() == wire::TEAM_ROLE_WRITER;
  if (const auto key = ObjectKey::from_text(exchange.request.key); key && may_be_repetition) {
    const TimePoint start_time = exchange.get_loop().get_time();
    co_await store.wait_for_changes(*key);
    CO_RETURN_IF_ERROR(store.get_outages().check_wait(start_time));
  }
  Outcome<ObjectChange> prepared = co_await prepare_change(exchange);
  if (!prepared && may_be_repetition && prepared.error().code.name == kAccessDenied.name)
    co_return co_await confirm_repeated_object(exchange, prepared.error());
  CO_ASSIGN_OR_RETURN(ObjectChange change, std::move(prepared));
  if (is_copy)
    co_return co_await exchange.send_slow_document(copy_object(exchange, std::move(change)));
  CO_ASSIGN_OR_RETURN(wire::EntryAttributes attributes, collect_attributes(exchange.request));
  CO_ASSIGN_OR_RETURN(BodyReader body,
                      exchange.open_body(change.key.is_directory ? 0 : kMaxPutSize));
  CO_RETURN_IF_ERROR(co_await receive_content(exchange, body, change));
  std::vector<http::Header> headers = add_digests(body, attributes);
  change.object->entry.metadata = make_metadata(change.key, attributes, arrival_time_s);
  const auto saved_object =
      change.object->content ? std::nullopt : std::optional(change.object->entry);
  Outcome<> outcome = co_await store.apply_change(exchange.request.bucket, std::move(change));
  if (!outcome && may_be_repetition && saved_object &&
      outcome.error().code.name == kAccessDenied.name)
    outcome = co_await confirm_saved_object(exchange, *saved_object, outcome.error());
  CO_RETURN_IF_ERROR(outcome);
  co_return co_await exchange.send_status(200, std::move(headers));
}

Task<Outcome<>> handle_delete_object(Exchange& exchange) {
  CO_ASSIGN_OR_RETURN(WriteCondition condition, WriteCondition::from_request(exchange.request));
  CO_RETURN_IF_ERROR(co_await delete_object(exchange, exchange.request.key, std::move(condition)));
  co_return co_await exchange.send_status(204);
}

Task<Outcome<>> handle_delete_objects(Exchange& exchange) {
  CO_RETURN_IF_ERROR(co_await exchange.state.store.open_bucket(exchange.request.bucket));
  CO_ASSIGN_OR_RETURN(const pugi::xml_document document, co_await exchange.read_document("Delete"));
  std::vector<std::string> keys;
  std::vector<Task<Outcome<>>> deletions;
  for (const pugi::xml_node object : document.document_element().children("Object")) {
    for (const pugi::xml_node field : object) {
      const std::string_view name = field.name();
      if (name != "Key" && name != "ETag" &&
          (name != "VersionId" || field.child_value() != std::string_view("null")))
        co_return make_failure(kNotImplemented, "a deletion does not support {}", name);
    }
    keys.emplace_back(object.child_value("Key"));
    deletions.push_back(
        delete_object(exchange, keys.back(), {quote_entity_tag(object.child_value("ETag"))}));
    if (keys.size() > kMaxDeletionCount)
      co_return make_failure(kMalformedXml, "a request deletes at most {} keys", kMaxDeletionCount);
  }
  const std::vector<Outcome<>> outcomes =
      co_await gather(exchange.get_loop(), std::move(deletions));
  const bool is_quiet = document.document_element().child("Quiet").text().as_bool();
  std::string result;
  for (size_t index = 0; index < keys.size(); ++index) {
    const std::string key = format_element("Key", keys[index]);
    if (!outcomes[index]) {
      result += format_parent("Error", key + format_failure(outcomes[index].error()));
    } else if (!is_quiet) {
      result += format_parent("Deleted", key);
    }
  }
  co_return co_await exchange.send_document(format_root("DeleteResult", result));
}

}  // namespace larkspur::s3
