#pragma once

#include <map>
#include <mutex>
#include <unordered_map>

#include "client/home/home.hpp"
#include "client/queue/queued_job.hpp"
#include "common/core/async.hpp"
#include "common/core/file.hpp"
#include "common/sqlite/database.hpp"

namespace larkspur {

inline constexpr int64_t kListedEndedJobCount = 100;

// One version of a file below a watched directory.
struct WatchedFile {
  uint64_t fingerprint = 0;  // See SourceEntry.
  std::string path;          // Relative to the directory.
  uint64_t size = 0;
  // Tells apart the versions with one fingerprint; see watched_samples.hpp. Zero matches any.
  uint64_t sample_hash = 0;
  uint64_t file_id = 0;  // See SourceEntry.
};

// The sample hashes of a watch's files, by their fingerprints.
struct FileVersions {
  bool contains(const WatchedFile& file) const;

  std::unordered_multimap<uint64_t, uint64_t> sample_hashes;
};

// A version of a file that belongs to a saved job.
struct SavedVersion {
  uint64_t sample_hash = 0;
  int64_t job_id = 0;
  bool is_confirmed = false;  // The job's upload is known to have it.
};
using SavedVersions = std::unordered_multimap<uint64_t, SavedVersion>;  // By fingerprint.

struct OfferResult {
  bool has_taken_files = false;
  bool is_settled = false;  // Each file belongs to a saved or cancelled job.
  // One that is waiting or paused, or else one that has failed and has an offered file.
  std::optional<QueuedJob> stopped_job{};
};

// The jobs and watches of a home, in queue.sqlite. Commands and the daemon communicate only through
// it. Each method is thread-safe, blocks, and is one durable transaction.
class QueueStore : public std::enable_shared_from_this<QueueStore> {
 public:
  static constexpr int64_t kMaxUnfinishedJobCount = 1000;
  static constexpr int64_t kMaxWatchCount = 100;

  // Creates the home's directory if it is absent.
  static Result<std::shared_ptr<QueueStore>> open(const Home& home);
  QueueStore(sqlite::Database database, File registration)
      : registration_(std::move(registration)), database_(std::move(database)) {}

  // Calls `method` on a worker thread of `loop`.
  template <typename Method, typename... Arguments>
  auto call_offloaded(EventLoop& loop, Method method, Arguments... arguments) {
    return run_offloaded(loop, WorkKind::kBlockingIo,
                         std::bind_front(method, shared_from_this(), std::move(arguments)...));
  }

  // An unfinished job with the same source and options takes the limits and the drives of `job`,
  // and is no longer paused. Returns that job unless it is an update or has another
  // instance id, and else `job` with its id.
  Result<QueuedJob> add_job(const QueuedJob& job);
  Result<QueuedJob> read_job(int64_t id);
  Result<QueuedJob> control_job(int64_t id, JobCommand command, int64_t unix_time_s);
  // For a saved job, which no run writes any more.
  Result<> modify_job(int64_t id, const std::function<void(QueuedJob&)>& modify);
  // Applies merge_report to each of `reports`, and returns the runnable jobs in their order.
  Result<std::vector<QueuedJob>> exchange_reports(const std::vector<QueuedJob>& reports);
  // `amounts` are by format_charge_key.
  Result<> raise_paid_amounts(const std::map<std::string, Amount>& amounts);
  // Returns all unfinished and failed jobs, and the `max_ended_count` that have ended last, in
  // their order.
  Result<std::vector<QueuedJob>> list_jobs(int64_t max_ended_count);
  // Returns the jobs that were added in the half-open interval.
  Result<std::vector<QueuedJob>> list_added_jobs(int64_t since_unix_time_s,
                                                 int64_t until_unix_time_s);
  // A job is unannounced from its end until mark_announced.
  Result<std::vector<QueuedJob>> list_unannounced_jobs();
  Result<> mark_announced(const QueuedJob& job);

  // Replaces the options of a watch of the same directory and project path. That cancels its
  // unfinished and failed jobs, and releases the files of all that have saved none.
  Result<wire::Watch> add_watch(wire::Watch watch, int64_t unix_time_s);
  // Also cancels those jobs.
  Result<> remove_watch(int64_t id, int64_t unix_time_s);
  Result<std::vector<wire::Watch>> list_watches();
  Result<> record_scan(int64_t watch_id, const Result<>& result);
  Result<FileVersions> list_file_versions(int64_t watch_id);
  Result<SavedVersions> list_saved_versions(int64_t watch_id);
  // Takes those of `files` that no job of the watch has, unless their total size is below
  // `min_size`: into a job that waits for funds, or into a new one if none is unfinished.
  Result<OfferResult> offer_files(int64_t watch_id, const std::vector<WatchedFile>& files,
                                  uint64_t min_size, int64_t unix_time_s);
  // Returns those of `files` that belong to the job, with its sample hashes. It loses all others.
  Result<std::vector<WatchedFile>> retain_files(int64_t job_id, std::vector<WatchedFile> files);
  // Marks `saved` as present in the job's upload, and removes `unsaved` from the job.
  Result<> confirm_files(int64_t job_id, const std::vector<WatchedFile>& saved,
                         const std::vector<WatchedFile>& unsaved);

  // An empty value stands for an absent setting.
  Result<std::string> read_setting(const std::string& name);
  Result<> write_setting(const std::string& name, const std::string& value);
  // For a setting that is a number. An absent one is 0. The second returns the new value.
  Result<int64_t> read_counter(const std::string& name);
  Result<int64_t> increment_counter(const std::string& name);

 private:
  template <typename Body>
  auto run_transaction(Body body) {
    const std::scoped_lock lock(mutex_);
    return database_.run_transaction(std::move(body));
  }
  template <typename Record>
  Result<std::vector<Record>> read_records(std::string_view sql,
                                           const sqlite::Parameters& parameters = {});
  // Returns the unfinished and the failed ones.
  Result<std::vector<QueuedJob>> read_open_jobs(int64_t watch_id);
  Result<std::optional<QueuedJob>> find_stopped_job(const std::vector<QueuedJob>& open_jobs,
                                                    const std::vector<WatchedFile>& files);
  Result<> cancel_open_jobs(int64_t watch_id, int64_t unix_time_s);
  Result<QueuedJob> insert_job(QueuedJob job);
  Result<> write_job(const QueuedJob& job);
  Result<> release_file(int64_t job_id, uint64_t fingerprint);
  Result<> write_watch(const wire::Watch& watch);
  Result<FileVersions> read_versions(std::string_view sql, int64_t id);

  File registration_;
  std::recursive_mutex mutex_;
  sqlite::Database database_;
};

}  // namespace larkspur
