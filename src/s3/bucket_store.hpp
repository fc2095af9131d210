#pragma once

#include "s3/commit_queue.hpp"
#include "s3/manifest_cache.hpp"

namespace larkspur::s3 {

// The uploads of a catalog, as buckets. A read sees every change that this store has confirmed.
class BucketStore {
 public:
  // `catalog` must be synchronized.
  BucketStore(Job& job, Catalog& catalog);

  Job& get_job() const { return job_; }
  // For manifests only. Job::get_reader reads content.
  ArchiveReader& get_reader() { return reader_; }
  StreamSink::Observer make_chunk_observer();

  Task<Outcome<std::vector<wire::CatalogEntry>>> list_buckets();
  // Returns its root.
  Task<Outcome<Entry>> open_bucket(std::string name);
  Task<Outcome<Entry>> open_object(std::string bucket_name, std::string key);
  // Succeeds if the bucket exists.
  Task<Outcome<>> create_bucket(std::string name);
  // Forgets an empty one.
  Task<Outcome<>> delete_bucket(std::string name);

  // Fails if apply_change would do so now, so that nothing is paid first.
  Task<Outcome<>> check_change(std::string bucket_name, ObjectChange change);
  Task<Outcome<>> apply_change(std::string bucket_name, ObjectChange change);
  // Returns once the nodes have the catalog record of the bucket's present state.
  Task<Outcome<>> replicate_bucket(std::string name);

 private:
  Task<Outcome<>> refresh_catalog();
  Task<> synchronize_catalog();
  Task<Outcome<wire::CatalogEntry>> find_bucket(std::string name);
  Task<Outcome<Entry>> open_root(const wire::CatalogEntry& bucket);

  Job& job_;
  Catalog& catalog_;
  ManifestCache cache_;
  ArchiveReader reader_;
  // A lookup by name is linear in the catalog's records.
  std::map<std::string, wire::CatalogEntry> found_buckets_;
  size_t found_record_count_ = 0;
  TimePoint refresh_time_;
  Result<> refresh_result_;
  Condition refresh_finished_;
  bool is_refreshing_ = false;
  CommitQueue commits_;
  TaskScope tasks_;
};

}  // namespace larkspur::s3
