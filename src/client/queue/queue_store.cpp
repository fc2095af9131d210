#include "client/queue/queue_store.hpp"

#include <ranges>

#include "client/home/home_locks.hpp"
#include "common/platform/process.hpp"

namespace larkspur {
namespace {

constexpr std::string_view kVersion1 = R"(
  CREATE TABLE jobs (
    id INTEGER PRIMARY KEY, state INTEGER NOT NULL, add_unix_time_s INTEGER NOT NULL,
    is_unannounced INTEGER NOT NULL DEFAULT 0, record BLOB NOT NULL);
  CREATE INDEX jobs_by_state ON jobs (state);
  CREATE INDEX unannounced_jobs ON jobs (id) WHERE is_unannounced;
  CREATE TABLE watches (
    id INTEGER PRIMARY KEY AUTOINCREMENT, directory BLOB NOT NULL, project_path BLOB NOT NULL,
    record BLOB NOT NULL, UNIQUE (directory, project_path));
  CREATE TABLE watched_files (
    watch_id INTEGER NOT NULL, fingerprint INTEGER NOT NULL, sample_hash INTEGER NOT NULL,
    job_id INTEGER NOT NULL, PRIMARY KEY (watch_id, fingerprint, sample_hash)) WITHOUT ROWID;
  CREATE INDEX watched_files_by_job ON watched_files (job_id, fingerprint);
  CREATE TABLE settings (name TEXT PRIMARY KEY, value TEXT NOT NULL) WITHOUT ROWID;
)";

// A job of version 1 could end as saved without its files, so none of those is confirmed.
constexpr std::string_view kVersion2 = R"(
  ALTER TABLE watched_files ADD COLUMN is_confirmed INTEGER NOT NULL DEFAULT 0;
  ALTER TABLE jobs ADD COLUMN end_unix_time_s INTEGER NOT NULL DEFAULT 0;
)";

// Nothing reviews a verdict any more, so an earlier program would show each as SAFE TO ERASE.
constexpr std::string_view kVersion3 = "SELECT 1;";

constexpr std::string_view kSelectJobsBelowState =
    "SELECT record FROM jobs INDEXED BY jobs_by_state WHERE state < ? ORDER BY id";
constexpr std::string_view kSelectWatch = "SELECT record FROM watches WHERE id = ?";
constexpr std::string_view kSelectJobFiles =
    "SELECT fingerprint, sample_hash FROM watched_files WHERE job_id = ?";
constexpr int kFirstUnrunnableState = QueuedJob::PAUSED;
constexpr int kFirstEndedState = QueuedJob::SAVED;

// The parser accepts any number, also for an enum.
bool is_in_range(const QueuedJob& job) {
  return QueuedJob::State_IsValid(job.state()) &&
         QueuedJob::Check::Result_IsValid(job.last_check().result());
}
bool is_in_range(const wire::Watch& watch) {
  return watch.settle_duration_ms() >= 0 && watch.settle_duration_ms() <= Duration::max() / 1ms;
}

}  // namespace

bool FileVersions::contains(const WatchedFile& file) const {
  const auto [first, last] = sample_hashes.equal_range(file.fingerprint);
  return std::any_of(first, last, [&](const auto& version) {
    return file.sample_hash == 0 || version.second == 0 || version.second == file.sample_hash;
  });
}

Result<std::shared_ptr<QueueStore>> QueueStore::open(const Home& home) {
  RETURN_IF_ERROR(ensure_directory(home.get_directory()));
  const std::filesystem::path path = home.get_directory() / "queue.sqlite";
  ASSIGN_OR_RETURN(File registration, register_computer(path, platform::get_system_id()));
  ASSIGN_OR_RETURN(auto database, sqlite::Database::open(path, {.busy_timeout = 60s}));
  RETURN_IF_ERROR(database.apply_migrations({kVersion1, kVersion2, kVersion3}));
  return std::make_shared<QueueStore>(std::move(database), std::move(registration));
}

template <typename Record>
Result<std::vector<Record>> QueueStore::read_records(std::string_view sql,
                                                     const sqlite::Parameters& parameters) {
  const std::scoped_lock lock(mutex_);
  std::vector<Record> records;
  bool is_valid = true;
  RETURN_IF_ERROR(database_.for_each_row(sql, parameters, [&](const sqlite::Row& row) {
    Record& record = records.emplace_back();
    is_valid &= record.ParseFromString(std::string(row.get_bytes(0))) && is_in_range(record);
  }));
  if (is_valid) return records;
  return make_error(ErrorCode::kCorruptData, "queue.sqlite has a malformed record");
}

Result<FileVersions> QueueStore::read_versions(std::string_view sql, int64_t id) {
  const std::scoped_lock lock(mutex_);
  FileVersions versions;
  RETURN_IF_ERROR(database_.for_each_row(sql, {id}, [&](const sqlite::Row& row) {
    versions.sample_hashes.emplace(row.get_integer(0), row.get_integer(1));
  }));
  return versions;
}

Result<FileVersions> QueueStore::list_file_versions(int64_t watch_id) {
  return read_versions("SELECT fingerprint, sample_hash FROM watched_files WHERE watch_id = ?",
                       watch_id);
}

Result<SavedVersions> QueueStore::list_saved_versions(int64_t watch_id) {
  const std::scoped_lock lock(mutex_);
  SavedVersions versions;
  RETURN_IF_ERROR(database_.for_each_row(
      "SELECT fingerprint, sample_hash, job_id, is_confirmed FROM watched_files "
      "JOIN jobs ON jobs.id = job_id WHERE watch_id = ? AND state = ?",
      {watch_id, int{QueuedJob::SAVED}}, [&](const sqlite::Row& row) {
        versions.emplace(row.get_integer(0),
                         SavedVersion{static_cast<uint64_t>(row.get_integer(1)), row.get_integer(2),
                                      row.get_integer(3) != 0});
      }));
  return versions;
}

Result<std::vector<QueuedJob>> QueueStore::read_open_jobs(int64_t watch_id) {
  ASSIGN_OR_RETURN(auto jobs,
                   read_records<QueuedJob>("SELECT record FROM jobs WHERE state < ? OR state = ?",
                                           {kFirstEndedState, int{QueuedJob::FAILED}}));
  std::erase_if(jobs, [&](const QueuedJob& job) { return job.watch_id() != watch_id; });
  return jobs;
}

Result<> QueueStore::cancel_open_jobs(int64_t watch_id, int64_t unix_time_s) {
  ASSIGN_OR_RETURN(auto jobs, read_open_jobs(watch_id));
  for (QueuedJob& job : jobs) {
    RETURN_IF_ERROR(apply_command(job, JobCommand::kCancel, unix_time_s));
    RETURN_IF_ERROR(write_job(job));
  }
  return {};
}

Result<QueuedJob> QueueStore::read_job(int64_t id) {
  ASSIGN_OR_RETURN(const auto jobs,
                   read_records<QueuedJob>("SELECT record FROM jobs WHERE id = ?", {id}));
  if (jobs.empty()) return make_error(ErrorCode::kNotFound, "the queue has no job {}", id);
  return jobs.front();
}

Result<QueuedJob> QueueStore::insert_job(QueuedJob job) {
  ASSIGN_OR_RETURN(const auto last_id, database_.query_integer("SELECT max(id) FROM jobs"));
  job.set_id(last_id.value_or(0) + 1);
  RETURN_IF_ERROR(database_.execute(
      "INSERT INTO jobs (id, state, add_unix_time_s, record) VALUES (?, ?, ?, ?)",
      {job.id(), int{job.state()}, job.add_unix_time_s(), sqlite::Blob{job.SerializeAsString()}}));
  return job;
}

Result<> QueueStore::write_job(const QueuedJob& job) {
  return database_.execute(
      "UPDATE jobs SET is_unannounced = ?1 AND (is_unannounced OR state != ?2), state = ?2, "
      "record = ?3, end_unix_time_s = ?5 WHERE id = ?4",
      {has_ended(job.state()), int{job.state()}, sqlite::Blob{job.SerializeAsString()}, job.id(),
       job.end_unix_time_s()});
}

Result<QueuedJob> QueueStore::add_job(const QueuedJob& job) {
  return run_transaction([&]() -> Result<QueuedJob> {
    ASSIGN_OR_RETURN(auto unfinished,
                     read_records<QueuedJob>(kSelectJobsBelowState, {kFirstEndedState}));
    for (QueuedJob& other : unfinished) {
      if (!apply_repeated_request(other, job)) continue;
      RETURN_IF_ERROR(write_job(other));
      // An earlier update may have scanned its source already, and another instance may be a clone.
      if (!job.options().is_update() &&
          (other.instance_id().empty() || other.instance_id() == job.instance_id())) {
        return other;
      }
    }
    if (std::ssize(unfinished) < kMaxUnfinishedJobCount) return insert_job(job);
    return make_error(ErrorCode::kResourceExhausted, "the queue already has {} unfinished jobs",
                      unfinished.size());
  });
}

Result<QueuedJob> QueueStore::control_job(int64_t id, JobCommand command, int64_t unix_time_s) {
  return run_transaction([&]() -> Result<QueuedJob> {
    ASSIGN_OR_RETURN(QueuedJob job, read_job(id));
    RETURN_IF_ERROR(apply_command(job, command, unix_time_s));
    RETURN_IF_ERROR(write_job(job));
    return job;
  });
}

Result<> QueueStore::modify_job(int64_t id, const std::function<void(QueuedJob&)>& modify) {
  return run_transaction([&]() -> Result<> {
    ASSIGN_OR_RETURN(QueuedJob job, read_job(id));
    modify(job);
    return write_job(job);
  });
}

Result<std::vector<QueuedJob>> QueueStore::exchange_reports(const std::vector<QueuedJob>& reports) {
  const auto write_reports = [&]() -> Result<> {
    for (const QueuedJob& report : reports) {
      ASSIGN_OR_RETURN(const QueuedJob stored, read_job(report.id()));
      RETURN_IF_ERROR(write_job(merge_report(stored, report)));
    }
    return {};
  };
  if (!reports.empty()) RETURN_IF_ERROR(run_transaction(write_reports));
  return read_records<QueuedJob>(kSelectJobsBelowState, {kFirstUnrunnableState});
}

Result<> QueueStore::raise_paid_amounts(const std::map<std::string, Amount>& amounts) {
  return run_transaction([&]() -> Result<> {
    ASSIGN_OR_RETURN(auto jobs, read_records<QueuedJob>("SELECT record FROM jobs"));
    for (QueuedJob& job : jobs) {
      const auto amount = amounts.find(format_charge_key(job));
      if (amount == amounts.end() || amount->second.value <= job.paid_amount()) continue;
      job.set_paid_amount(amount->second.value);
      RETURN_IF_ERROR(write_job(job));
    }
    return {};
  });
}

Result<std::vector<QueuedJob>> QueueStore::list_jobs(int64_t max_ended_count) {
  return read_records<QueuedJob>(
      "SELECT record FROM jobs WHERE id IN (SELECT id FROM jobs WHERE state < ?1 OR state = ?3 "
      "UNION SELECT id FROM (SELECT id FROM jobs WHERE state >= ?1 "
      "ORDER BY end_unix_time_s DESC, id DESC LIMIT ?2)) ORDER BY id",
      {kFirstEndedState, max_ended_count, int{QueuedJob::FAILED}});
}

Result<std::vector<QueuedJob>> QueueStore::list_added_jobs(int64_t since_unix_time_s,
                                                           int64_t until_unix_time_s) {
  return read_records<QueuedJob>(
      "SELECT record FROM jobs WHERE add_unix_time_s >= ? AND add_unix_time_s < ? ORDER BY id",
      {since_unix_time_s, until_unix_time_s});
}

Result<std::vector<QueuedJob>> QueueStore::list_unannounced_jobs() {
  return read_records<QueuedJob>("SELECT record FROM jobs WHERE is_unannounced ORDER BY id");
}

// The job may have ended once more meanwhile.
Result<> QueueStore::mark_announced(const QueuedJob& job) {
  return run_transaction([&]() -> Result<> {
    ASSIGN_OR_RETURN(const QueuedJob stored, read_job(job.id()));
    if (stored.state() != job.state() || stored.end_unix_time_s() != job.end_unix_time_s())
      return {};
    return database_.execute("UPDATE jobs SET is_unannounced = 0 WHERE id = ?", {job.id()});
  });
}

Result<> QueueStore::write_watch(const wire::Watch& watch) {
  return database_.execute("UPDATE watches SET record = ? WHERE id = ?",
                           {sqlite::Blob{watch.SerializeAsString()}, watch.id()});
}

Result<wire::Watch> QueueStore::add_watch(wire::Watch watch, int64_t unix_time_s) {
  return run_transaction([&]() -> Result<wire::Watch> {
    ASSIGN_OR_RETURN(
        const auto id,
        database_.query_integer(
            "INSERT INTO watches (directory, project_path, record) VALUES (?, ?, x'') "
            "ON CONFLICT DO UPDATE SET record = record RETURNING id",
            {sqlite::Blob{watch.directory()}, sqlite::Blob{watch.options().project_path()}}));
    ASSIGN_OR_RETURN(const auto count, database_.query_integer("SELECT count(*) FROM watches"));
    if (count > kMaxWatchCount) {
      return make_error(ErrorCode::kResourceExhausted, "the home already has {} watches",
                        kMaxWatchCount);
    }
    ASSIGN_OR_RETURN(const auto previous, read_records<wire::Watch>(kSelectWatch, {*id}));
    watch.set_id(*id);
    if (previous.front().revision() > 0 &&
        previous.front().options().team() != watch.options().team()) {
      return make_error(
          ErrorCode::kAlreadyExists,
          "watch {} saves that directory for another account or team; remove it first", *id);
    }
    watch.set_revision(previous.front().revision() + 1);
    RETURN_IF_ERROR(cancel_open_jobs(*id, unix_time_s));
    RETURN_IF_ERROR(
        database_.execute("DELETE FROM watched_files WHERE watch_id = ? AND job_id IN (SELECT id "
                          "FROM jobs WHERE state = ?)",
                          {*id, int{QueuedJob::CANCELLED}}));
    RETURN_IF_ERROR(write_watch(watch));
    return watch;
  });
}

Result<> QueueStore::remove_watch(int64_t id, int64_t unix_time_s) {
  return run_transaction([&]() -> Result<> {
    RETURN_IF_ERROR(database_.execute("DELETE FROM watches WHERE id = ?", {id}));
    if (database_.get_changed_row_count() == 0)
      return make_error(ErrorCode::kNotFound, "there is no watch {}", id);
    RETURN_IF_ERROR(cancel_open_jobs(id, unix_time_s));
    return database_.execute("DELETE FROM watched_files WHERE watch_id = ?", {id});
  });
}

Result<std::vector<wire::Watch>> QueueStore::list_watches() {
  return read_records<wire::Watch>("SELECT record FROM watches ORDER BY id");
}

Result<> QueueStore::record_scan(int64_t watch_id, const Result<>& result) {
  return run_transaction([&]() -> Result<> {
    ASSIGN_OR_RETURN(auto watches, read_records<wire::Watch>(kSelectWatch, {watch_id}));
    if (watches.empty()) return {};
    watches.front().clear_error();
    if (!result) *watches.front().mutable_error() = encode_error(result.error());
    return write_watch(watches.front());
  });
}

Result<std::optional<QueuedJob>> QueueStore::find_stopped_job(
    const std::vector<QueuedJob>& open_jobs, const std::vector<WatchedFile>& files) {
  for (const QueuedJob& job : open_jobs | std::views::reverse) {
    if (job.state() == QueuedJob::WAITING || job.state() == QueuedJob::PAUSED) return job;
    if (job.state() != QueuedJob::FAILED) return std::nullopt;
    ASSIGN_OR_RETURN(const auto failed, read_versions(kSelectJobFiles, job.id()));
    if (std::ranges::any_of(files, [&](const auto& file) { return failed.contains(file); }))
      return job;
  }
  return std::nullopt;
}

Result<OfferResult> QueueStore::offer_files(int64_t watch_id, const std::vector<WatchedFile>& files,
                                            uint64_t min_size, int64_t unix_time_s) {
  return run_transaction([&]() -> Result<OfferResult> {
    ASSIGN_OR_RETURN(const auto watches, read_records<wire::Watch>(kSelectWatch, {watch_id}));
    ASSIGN_OR_RETURN(const auto open_jobs, read_open_jobs(watch_id));
    OfferResult result;
    if (watches.empty()) return result;
    const auto unfinished = std::ranges::find_if_not(open_jobs, has_ended, &QueuedJob::state);
    const bool has_job = unfinished != open_jobs.end();
    ASSIGN_OR_RETURN(result.stopped_job, find_stopped_job(open_jobs, files));
    if (has_job && decode_error(unfinished->error()).code != ErrorCode::kInsufficientFunds)
      return result;
    ASSIGN_OR_RETURN(FileVersions known, list_file_versions(watch_id));
    QueuedJob job;
    std::map<uint64_t, uint64_t> sample_hashes;  // By fingerprint.
    for (const WatchedFile& file : files) {
      if (!known.contains(file) && sample_hashes.emplace(file.fingerprint, file.sample_hash).second)
        job.set_size(job.size() + file.size);
    }
    result.is_settled = sample_hashes.empty() && !result.stopped_job;
    result.has_taken_files = !sample_hashes.empty() && job.size() >= min_size;
    if (!result.has_taken_files) return result;
    job.set_source(watches.front().directory());
    *job.mutable_options() = watches.front().options();
    job.set_watch_id(watch_id);
    job.set_add_unix_time_s(unix_time_s);
    job.set_file_count(sample_hashes.size());
    ASSIGN_OR_RETURN(job, has_job ? *unfinished : insert_job(job));
    for (const auto& [fingerprint, sample_hash] : sample_hashes) {
      RETURN_IF_ERROR(database_.execute("INSERT INTO watched_files VALUES (?, ?, ?, ?, 0)",
                                        {watch_id, fingerprint, sample_hash, job.id()}));
    }
    return result;
  });
}

Result<std::vector<WatchedFile>> QueueStore::retain_files(int64_t job_id,
                                                          std::vector<WatchedFile> files) {
  return run_transaction([&]() -> Result<std::vector<WatchedFile>> {
    ASSIGN_OR_RETURN(FileVersions absent, read_versions(kSelectJobFiles, job_id));
    std::vector<WatchedFile> retained;
    for (WatchedFile& file : files) {
      if (const auto version = absent.sample_hashes.extract(file.fingerprint))
        retained.emplace_back(std::move(file)).sample_hash = version.mapped();
    }
    for (const auto& [fingerprint, sample_hash] : absent.sample_hashes)
      RETURN_IF_ERROR(release_file(job_id, fingerprint));
    return retained;
  });
}

Result<> QueueStore::release_file(int64_t job_id, uint64_t fingerprint) {
  return database_.execute("DELETE FROM watched_files WHERE job_id = ? AND fingerprint = ?",
                           {job_id, fingerprint});
}

Result<> QueueStore::confirm_files(int64_t job_id, const std::vector<WatchedFile>& saved,
                                   const std::vector<WatchedFile>& unsaved) {
  return run_transaction([&]() -> Result<> {
    for (const WatchedFile& file : saved) {
      RETURN_IF_ERROR(database_.execute(
          "UPDATE watched_files SET is_confirmed = 1 WHERE job_id = ? AND fingerprint = ?",
          {job_id, file.fingerprint}));
    }
    for (const WatchedFile& file : unsaved) RETURN_IF_ERROR(release_file(job_id, file.fingerprint));
    return {};
  });
}

Result<std::string> QueueStore::read_setting(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  std::string value;
  RETURN_IF_ERROR(
      database_.for_each_row("SELECT value FROM settings WHERE name = ?", {name},
                             [&](const sqlite::Row& row) { value = row.get_bytes(0); }));
  return value;
}

Result<> QueueStore::write_setting(const std::string& name, const std::string& value) {
  return run_transaction(
      [&] { return database_.execute("REPLACE INTO settings VALUES (?, ?)", {name, value}); });
}

Result<int64_t> QueueStore::read_counter(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  ASSIGN_OR_RETURN(const auto value,
                   database_.query_integer(
                       "SELECT CAST(value AS INTEGER) FROM settings WHERE name = ?", {name}));
  return value.value_or(0);
}

Result<int64_t> QueueStore::increment_counter(const std::string& name) {
  return run_transaction([&]() -> Result<int64_t> {
    ASSIGN_OR_RETURN(const int64_t value, read_counter(name));
    RETURN_IF_ERROR(database_.execute("REPLACE INTO settings VALUES (?, ?)",
                                      {name, std::to_string(value + 1)}));
    return value + 1;
  });
}

}  // namespace larkspur
