#pragma once

#include "client/cache/catalog_follower.hpp"
#include "client/s3/commit_queue.hpp"
#include "client/s3/manifest_cache.hpp"
#include "client/s3/outage_tracker.hpp"

namespace larkspur::s3 {

// Which changes of other programs a read must see. kRecent omits those of the last second, and
// those of an outage of the ledger. kCurrent omits none, and is for all reads that a change depends
// on.
enum class Freshness { kRecent, kCurrent };

// The uploads of a catalog, as buckets. A read sees every change that this store has confirmed.
class BucketStore {
 public:
  BucketStore(Job& job, Catalog& catalog);

  // Fails if the ledger refuses the account, but not if it cannot be reached.
  Task<Result<>> load_catalog();

  Job& get_job() const { return job_; }
  // For manifests only. Job::get_reader reads content.
  ArchiveReader& get_reader() { return reader_; }
  BatchSpool& get_batches() { return batches_; }
  OutageTracker& get_outages() { return outages_; }
  StreamSink::Observer make_chunk_observer();

  Task<Outcome<std::vector<wire::CatalogEntry>>> list_buckets();
  // Returns its root.
  Task<Outcome<Entry>> open_bucket(std::string name, Freshness freshness = Freshness::kRecent);
  Task<Outcome<Entry>> open_object(std::string bucket_name, std::string key,
                                   Freshness freshness = Freshness::kRecent);
  // Returns the object of `key` in the version `link` of a bucket, or nullopt if that lacks it.
  Task<Outcome<std::optional<Entry>>> find_object(std::string link, std::string key);
  // Returns the bucket's versions since `unix_time_s` that can have another object at the present
  // `key`: each before an edit of a path that has it, and that of that time, which is "" if the
  // bucket or its name may be younger.
  Task<Outcome<std::vector<std::string>>> list_earlier_links(std::string bucket_name,
                                                             std::string key, int64_t unix_time_s);
  // Returns the latest one that the store has.
  CatalogSnapshot get_snapshot() const;
  // Succeeds if the bucket exists.
  Task<Outcome<>> create_bucket(std::string name);
  // Forgets an empty one.
  Task<Outcome<>> delete_bucket(std::string name);

  // Fails if apply_change would do so now, so that nothing is paid first.
  Task<Outcome<>> check_change(std::string bucket_name, ObjectChange change);
  Task<Outcome<>> apply_change(std::string bucket_name, ObjectChange change);
  Task<> wait_for_changes(ObjectKey key) { return commits_.wait_for_changes(std::move(key)); }
  // Returns once the nodes have the catalog record of the bucket's present state.
  Task<Outcome<>> replicate_bucket(std::string name);

 private:
  Task<Result<>> wait_for_ledger();
  Task<Outcome<>> refresh_catalog(Freshness freshness);
  Task<Outcome<wire::CatalogEntry>> find_bucket(std::string name, Freshness freshness);
  Outcome<wire::CatalogEntry> find_known_bucket(const std::string& name);
  Task<Outcome<>> check_known_change(std::string bucket_name, const ObjectChange& change,
                                     Freshness freshness);
  Task<Outcome<Entry>> open_root(const wire::CatalogEntry& bucket);

  Job& job_;
  Catalog& catalog_;  // For changes. A commit locks it while its content is saved.
  Catalog followed_catalog_;
  cache::CatalogFollower follower_;
  OutageTracker outages_{job_};
  ManifestCache cache_;
  ArchiveReader reader_;
  // A lookup by name is linear in the catalog's records.
  std::map<std::string, wire::CatalogEntry> found_buckets_;
  std::pair<const CatalogIndex*, size_t> found_version_;  // With its count of records.
  BatchSpool batches_;
  CommitQueue commits_;
};

}  // namespace larkspur::s3
