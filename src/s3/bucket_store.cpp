#include "s3/bucket_store.hpp"

#include "core/utf8.hpp"

namespace larkspur::s3 {
namespace {

// The age of the catalog at which a request refreshes it.
constexpr Duration kRefreshInterval = 1s;
// Reads continue without the ledger after this long.
constexpr Duration kRefreshTimeout = 3s;

Task<Result<std::optional<TreeChange>>> create_root(const wire::CatalogEntry& bucket,
                                                    TreeEditor& /*editor*/) {
  co_return bucket.link().empty() ? std::optional(TreeChange()) : std::nullopt;
}

}  // namespace

BucketStore::BucketStore(Job& job, Catalog& catalog)
    : job_(job),
      catalog_(catalog),
      cache_(job),
      reader_(job.get_loop(), cache_),
      refresh_time_(job.get_loop().get_time()),
      refresh_finished_(job.get_loop()),
      commits_(job, catalog, reader_, make_chunk_observer()),
      tasks_(job.get_loop()) {}

StreamSink::Observer BucketStore::make_chunk_observer() {
  return std::bind_front(&ManifestCache::record_saved_chunk, &cache_);
}

Task<> BucketStore::synchronize_catalog() {
  refresh_result_ = co_await catalog_.synchronize(job_);
  is_refreshing_ = false;
  refresh_finished_.notify_all();
}

Task<Outcome<>> BucketStore::refresh_catalog() {
  EventLoop& loop = job_.get_loop();
  // A commit has refreshed the catalog at its start, and holds its lease.
  if (!is_refreshing_ && !commits_.is_committing() &&
      loop.get_time() - refresh_time_ >= kRefreshInterval) {
    is_refreshing_ = true;
    refresh_time_ = loop.get_time();
    tasks_.spawn(synchronize_catalog());
  }
  co_await wait_until(loop, refresh_finished_, refresh_time_ + kRefreshTimeout - loop.get_time(),
                      [this] { return !is_refreshing_; });
  if (!refresh_result_ && !is_temporary(refresh_result_.error().code))
    co_return std::unexpected(refresh_result_.error());
  CO_RETURN_IF_ERROR(catalog_.check_current());
  co_return {};
}

Task<Outcome<std::vector<wire::CatalogEntry>>> BucketStore::list_buckets() {
  CO_RETURN_IF_ERROR(co_await refresh_catalog());
  co_return catalog_.get_index().list_uploads();
}

Task<Outcome<wire::CatalogEntry>> BucketStore::find_bucket(std::string name) {
  CO_RETURN_IF_ERROR(co_await refresh_catalog());
  const CatalogIndex& index = catalog_.get_index();
  const size_t record_count = index.get_decrypted_addresses().size();
  if (std::exchange(found_record_count_, record_count) != record_count) found_buckets_.clear();
  if (const auto found = found_buckets_.find(name); found != found_buckets_.end())
    co_return found->second;
  CO_ASSIGN_OR_RETURN(const auto bucket, index.find_name(name));
  if (!bucket) co_return make_failure(kNoSuchBucket, "the catalog has no project '{}'", name);
  // A tool that synchronizes a new bucket "film" would delete the files of the project "Film".
  if (bucket->name() != name && !has_upload_id(name)) {
    co_return make_failure(kNoSuchBucket, "the catalog has a project '{}', but no '{}'",
                           bucket->name(), name);
  }
  co_return found_buckets_[name] = *bucket;
}

Task<Outcome<Entry>> BucketStore::open_root(const wire::CatalogEntry& bucket) {
  CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(bucket.link()));
  CO_ASSIGN_OR_RETURN(Entry root, co_await reader_.open_entry({link, ""}));
  co_return root;
}

Task<Outcome<Entry>> BucketStore::open_bucket(std::string name) {
  CO_ASSIGN_OR_RETURN(const wire::CatalogEntry bucket, co_await find_bucket(std::move(name)));
  co_return co_await open_root(bucket);
}

Task<Outcome<Entry>> BucketStore::open_object(std::string bucket_name, std::string key) {
  CO_ASSIGN_OR_RETURN(Entry root, co_await open_bucket(std::move(bucket_name)));
  co_return co_await s3::open_object(reader_, std::move(root), std::move(key));
}

Task<Outcome<>> BucketStore::create_bucket(std::string name) {
  if (co_await find_bucket(name)) co_return {};
  if (!is_valid_name(name) || escape_text(name) != name || has_upload_id(name))
    co_return make_failure(kInvalidBucketName, "'{}' cannot be the name of a project", name);
  ProjectCommit commit{.change_tree = create_root, .on_saved = make_chunk_observer()};
  commit.project.set_name(name);
  CO_ASSIGN_OR_RETURN(const EditOutcome outcome,
                      co_await commit_project(job_, catalog_, reader_, std::move(commit)));
  if (outcome.project.name() == name) co_return {};
  co_return make_failure(
      kBucketAlreadyExists,
      "`larkspur` would take '{}' for the project '{}'; use that exact name, or another one", name,
      outcome.project.name());
}

Task<Outcome<>> BucketStore::delete_bucket(std::string name) {
  CO_ASSIGN_OR_RETURN(const wire::CatalogEntry bucket, co_await find_bucket(name));
  CO_ASSIGN_OR_RETURN(const Entry root, co_await open_root(bucket));
  if (root.metadata.type != EntryType::kDirectory || !root.spans.empty())
    co_return make_failure(kBucketNotEmpty, "the bucket '{}' is not empty", name);
  const auto set_forgotten = [&](wire::CatalogEntry& entry) -> Result<> {
    if (entry.link() != bucket.link()) return make_busy_error("the bucket has just changed");
    entry.set_is_forgotten(true);
    return {};
  };
  CO_RETURN_IF_ERROR(co_await catalog_.modify_upload(job_, bucket.link(), set_forgotten));
  co_return {};
}

Task<Outcome<>> BucketStore::replicate_bucket(std::string name) {
  CO_ASSIGN_OR_RETURN(const Entry root, co_await open_bucket(std::move(name)));
  CO_RETURN_IF_ERROR(co_await catalog_.replicate_link(job_, {root.record}));
  co_return {};
}

Task<Outcome<>> BucketStore::check_change(std::string bucket_name, ObjectChange change) {
  CO_ASSIGN_OR_RETURN(Entry root, co_await open_bucket(std::move(bucket_name)));
  TreeEditor editor(reader_, EditedEntry::from_stored(std::move(root)));
  CO_RETURN_IF_ERROR(co_await check_permitted_change(job_.get_session(), editor, change));
  co_return {};
}

Task<Outcome<>> BucketStore::apply_change(std::string bucket_name, ObjectChange change) {
  CO_ASSIGN_OR_RETURN(wire::CatalogEntry bucket, co_await find_bucket(std::move(bucket_name)));
  co_return co_await commits_.apply_change(std::move(bucket), std::move(change));
}

}  // namespace larkspur::s3
