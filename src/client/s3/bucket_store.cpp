#include "client/s3/bucket_store.hpp"

#include "common/core/utf8.hpp"

namespace larkspur::s3 {
namespace {

// The age of the catalog at which a request refreshes it.
constexpr Duration kRefreshInterval = 1s;
// Below the 60 s after which tools give up on an answer.
constexpr Duration kRefreshTimeout = 45s;

Task<Result<std::optional<TreeChange>>> create_root(CommitBase base) {
  co_return base.project.link().empty() ? std::optional(TreeChange()) : std::nullopt;
}

std::pair<uint64_t, size_t> get_position(const CatalogSnapshot& snapshot) {
  const CatalogIndex& index = snapshot.get_index();
  return {index.get_last_revision(), index.get_decrypted_addresses().size()};
}

// The `new_path` of an edit was free before it.
bool may_change_key(const wire::CatalogEdit& edit, std::string_view key) {
  return is_within_path(key, edit.path()) || is_within_path(edit.path(), key);
}

}  // namespace

BucketStore::BucketStore(Job& job, Catalog& catalog)
    : job_(job),
      catalog_(catalog),
      followed_catalog_(job.get_loop(), job.get_session().get_secrets()),
      follower_(job.get_session(), followed_catalog_, 0s),
      cache_(job),
      reader_(job.get_loop(), cache_),
      batches_(job, reader_, make_chunk_observer()),
      commits_(job, catalog, reader_, batches_, make_chunk_observer()) {}

StreamSink::Observer BucketStore::make_chunk_observer() {
  return [this](const ChunkReference& reference, const Payload& chunk, bool is_manifest) {
    outages_.record_saved_chunk();
    cache_.record_saved_chunk(reference, chunk, is_manifest);
  };
}

Task<Result<>> BucketStore::load_catalog() {
  const Result<> result = co_await follower_.wait_for_records(0s, kRefreshTimeout);
  co_return result || is_temporary(result.error().code) ? Result<>() : result;
}

// Both catalogs follow one log, but the follower may not have read the last commit yet.
CatalogSnapshot BucketStore::get_snapshot() const {
  return std::max(
      follower_.get_snapshot(), catalog_.get_snapshot(),
      [](const auto& left, const auto& right) { return get_position(left) < get_position(right); });
}

Task<Result<>> BucketStore::wait_for_ledger() {
  EventLoop& loop = job_.get_loop();
  const TimePoint deadline =
      loop.get_time() + job_.get_options().retry_duration.value_or(RetryPolicy::kDefaultDuration);
  while (true) {
    CO_RETURN_IF_ERROR(co_await follower_.wait_for_records(0s, kRefreshTimeout));
    if (follower_.is_synchronized()) co_return {};
    if (loop.get_time() >= deadline)
      co_return make_error(ErrorCode::kLedgerUnavailable, "the ledger does not answer");
    co_await sleep_for(loop, kRefreshInterval);
  }
}

Task<Outcome<>> BucketStore::refresh_catalog(Freshness freshness) {
  Task<Result<>> refresh = freshness == Freshness::kRecent
                               ? follower_.wait_for_records(kRefreshInterval, kRefreshTimeout)
                               : wait_for_ledger();
  CO_RETURN_IF_ERROR(co_await refresh);
  CO_RETURN_IF_ERROR(get_snapshot().check_current());
  co_return {};
}

Task<Outcome<std::vector<wire::CatalogEntry>>> BucketStore::list_buckets() {
  CO_RETURN_IF_ERROR(co_await refresh_catalog(Freshness::kRecent));
  if (!follower_.is_ledger_unreachable())
    CO_RETURN_IF_ERROR(get_snapshot().get_index().check_all_decided());
  // A home without records has no last known state.
  if (get_snapshot().get_index().get_decrypted_addresses().empty())
    CO_RETURN_IF_ERROR(follower_.check_synchronized());
  co_return get_snapshot().get_index().list_uploads();
}

Task<Outcome<wire::CatalogEntry>> BucketStore::find_bucket(std::string name, Freshness freshness) {
  CO_RETURN_IF_ERROR(co_await refresh_catalog(freshness));
  Outcome<wire::CatalogEntry> bucket = find_known_bucket(name);
  if (bucket || freshness == Freshness::kCurrent) co_return bucket;
  // Another computer may just have created it.
  CO_RETURN_IF_ERROR(co_await follower_.wait_for_records(0s, kRefreshTimeout));
  CO_RETURN_IF_ERROR(get_snapshot().check_current());
  bucket = find_known_bucket(name);
  if (!bucket) CO_RETURN_IF_ERROR(follower_.check_synchronized());
  co_return bucket;
}

Outcome<wire::CatalogEntry> BucketStore::find_known_bucket(const std::string& name) {
  const CatalogSnapshot snapshot = get_snapshot();
  const CatalogIndex& index = snapshot.get_index();
  const std::pair version(&index, index.get_decrypted_addresses().size());
  if (std::exchange(found_version_, version) != version) found_buckets_.clear();
  if (const auto found = found_buckets_.find(name); found != found_buckets_.end())
    return found->second;
  ASSIGN_OR_RETURN(const auto bucket, index.find_name(name));
  if (!bucket) return make_failure(kNoSuchBucket, "the catalog has no project '{}'", name);
  // A tool that synchronizes a new bucket "film" would delete the files of the project "Film".
  if (bucket->name() != name && !has_upload_id(name)) {
    return make_failure(kNoSuchBucket, "the catalog has a project '{}', but no '{}'",
                        bucket->name(), name);
  }
  return found_buckets_[name] = *bucket;
}

Task<Outcome<Entry>> BucketStore::open_root(const wire::CatalogEntry& bucket) {
  CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(bucket.link()));
  CO_ASSIGN_OR_RETURN(Entry root, co_await reader_.open_entry({link, ""}));
  co_return root;
}

Task<Outcome<Entry>> BucketStore::open_bucket(std::string name, Freshness freshness) {
  CO_ASSIGN_OR_RETURN(const wire::CatalogEntry bucket,
                      co_await find_bucket(std::move(name), freshness));
  co_return co_await open_root(bucket);
}

Task<Outcome<Entry>> BucketStore::open_object(std::string bucket_name, std::string key,
                                              Freshness freshness) {
  CO_ASSIGN_OR_RETURN(Entry root, co_await open_bucket(std::move(bucket_name), freshness));
  co_return co_await s3::open_object(reader_, std::move(root), std::move(key));
}

Task<Outcome<std::optional<Entry>>> BucketStore::find_object(std::string link, std::string key) {
  if (link.empty()) co_return std::nullopt;
  wire::CatalogEntry version;
  version.set_link(std::move(link));
  CO_ASSIGN_OR_RETURN(Entry root, co_await open_root(version));
  Outcome<Entry> object = co_await s3::open_object(reader_, std::move(root), std::move(key));
  if (object) co_return *std::move(object);
  if (object.error().code.name == kNoSuchKey.name) co_return std::nullopt;
  co_return std::unexpected(object.error());
}

Task<Outcome<std::vector<std::string>>> BucketStore::list_earlier_links(std::string bucket_name,
                                                                        std::string key,
                                                                        int64_t unix_time_s) {
  std::vector<std::string> links;
  CO_ASSIGN_OR_RETURN(const wire::CatalogEntry bucket,
                      co_await find_bucket(std::move(bucket_name), Freshness::kRecent));
  const CatalogSnapshot snapshot = get_snapshot();
  // Until then, the name may have been that of another project.
  const uint64_t naming_revision = snapshot.get_index().find_naming_revision(bucket.link());
  const bool is_name_younger =
      naming_revision != 0 &&
      get_revision_unix_time(job_.get_session(), naming_revision) >= unix_time_s;
  const auto& entries = snapshot.get_index().get_first_entries();
  // A chain of links can have a cycle.
  auto entry = entries.find(bucket.link());
  for (size_t count = 0; entry != entries.end() && count < entries.size(); ++count) {
    if (entry->second.unix_time_s() <= unix_time_s) {
      links.push_back(entry->first);
      if (is_name_younger) break;
      co_return links;
    }
    if (entry->second.has_edit() && may_change_key(entry->second.edit(), key))
      links.push_back(entry->second.replaced_link());
    entry = entries.find(entry->second.replaced_link());
  }
  links.emplace_back();
  co_return links;
}

Task<Outcome<>> BucketStore::create_bucket(std::string name) {
  CO_RETURN_IF_ERROR(co_await refresh_catalog(Freshness::kCurrent));
  if (find_known_bucket(name)) co_return {};
  if (!is_valid_name(name) || escape_text(name) != name || has_upload_id(name))
    co_return make_failure(kInvalidBucketName, "'{}' cannot be the name of a project", name);
  CO_RETURN_IF_ERROR(co_await catalog_.load_snapshot(job_));
  ProjectCommit commit{name, create_root, make_chunk_observer()};
  CO_ASSIGN_OR_RETURN(const EditOutcome outcome,
                      co_await commit_project(job_, catalog_, reader_, std::move(commit)));
  if (outcome.project.name() == name) co_return {};
  co_return make_failure(
      kBucketAlreadyExists,
      "`larkspur` would take '{}' for the project '{}'; use that exact name, or another one", name,
      outcome.project.name());
}

Task<Outcome<>> BucketStore::delete_bucket(std::string name) {
  CO_ASSIGN_OR_RETURN(const wire::CatalogEntry bucket,
                      co_await find_bucket(name, Freshness::kCurrent));
  CO_ASSIGN_OR_RETURN(const Entry root, co_await open_root(bucket));
  if (root.metadata.type != EntryType::kDirectory || !root.spans.empty())
    co_return make_failure(kBucketNotEmpty, "the bucket '{}' is not empty", name);
  const auto set_forgotten = [&](wire::CatalogEntry& entry) -> Result<> {
    if (entry.link() != bucket.link()) return make_busy_error("the bucket has just changed");
    entry.set_is_forgotten(true);
    return {};
  };
  CO_RETURN_IF_ERROR(co_await catalog_.load_snapshot(job_));
  CO_RETURN_IF_ERROR(
      co_await catalog_.apply_operation(job_, make_modification(bucket.link(), set_forgotten)));
  co_return {};
}

Task<Outcome<>> BucketStore::replicate_bucket(std::string name) {
  CO_ASSIGN_OR_RETURN(const Entry root, co_await open_bucket(std::move(name)));
  CO_RETURN_IF_ERROR(co_await catalog_.load_snapshot(job_));
  CO_RETURN_IF_ERROR(co_await catalog_.replicate_link(job_, {root.record}));
  co_return {};
}

Task<Outcome<>> BucketStore::check_change(std::string bucket_name, ObjectChange change) {
  // The commit checks the change again, but nothing revises a refusal.
  const Outcome<> outcome = co_await check_known_change(bucket_name, change, Freshness::kRecent);
  if (outcome || outcome.error().code.status >= kInternalError.status) co_return outcome;
  co_return co_await check_known_change(std::move(bucket_name), change, Freshness::kCurrent);
}

Task<Outcome<>> BucketStore::check_known_change(std::string bucket_name, const ObjectChange& change,
                                                Freshness freshness) {
  CO_ASSIGN_OR_RETURN(Entry root, co_await open_bucket(std::move(bucket_name), freshness));
  TreeEditor editor(reader_, EditedEntry::from_stored(std::move(root)));
  CO_RETURN_IF_ERROR(co_await check_permitted_change(job_.get_session(), editor, change));
  co_return {};
}

Task<Outcome<>> BucketStore::apply_change(std::string bucket_name, ObjectChange change) {
  // A poll for each change would spread concurrent ones over several commits.
  for (Freshness freshness = Freshness::kRecent;; freshness = Freshness::kCurrent) {
    CO_ASSIGN_OR_RETURN(const auto bucket, co_await find_bucket(bucket_name, freshness));
    const auto project_id = get_snapshot().get_index().find_project_id(bucket.link());
    if (!project_id) co_return make_failure(kBucketChanged, "the bucket has just changed");
    const Outcome<> outcome = co_await commits_.apply_change(bucket_name, *project_id, change);
    if (!outcome) outages_.record_failure(outcome.error());
    if (outcome || outcome.error().code.name != kBucketChanged.name ||
        freshness == Freshness::kCurrent)
      co_return outcome;
  }
}

}  // namespace larkspur::s3
