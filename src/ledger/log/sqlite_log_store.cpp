#include "ledger/log/sqlite_log_store.hpp"

#include <spdlog/spdlog.h>

#include "common/core/async.hpp"
#include "common/core/file.hpp"
#include "common/sqlite/database.hpp"
#include "ledger/log/log_rpc.hpp"

namespace larkspur::ledger_log {
namespace {

// The kinds are those of EntryKind.
constexpr std::string_view kSchema = R"(
CREATE TABLE promise (term INTEGER NOT NULL);
INSERT INTO promise VALUES (0);
CREATE TABLE entries (
  log_index INTEGER PRIMARY KEY,
  kind INTEGER NOT NULL,
  unix_time_s INTEGER NOT NULL,
  hash BLOB NOT NULL,
  bytes BLOB NOT NULL);
CREATE INDEX control_entries ON entries (log_index) WHERE kind = 0;
CREATE INDEX expiring_entries ON entries (unix_time_s) WHERE kind = 2;
)";

// It is not part of kSchema, so that release 0.4.0 can still open the file.
constexpr const char* kIncompleteSchema =
    "CREATE TABLE IF NOT EXISTS incomplete (is_incomplete INTEGER PRIMARY KEY)";

constexpr size_t kMaxReadCount = 2048;
// A member's log is used every second, so a wrong clock alone removes nothing.
constexpr Duration kMinIdleDuration = 24h;
constexpr size_t kExpiryBatchSize = 256;

class SqliteLogTable final : public LogTable {
 public:
  explicit SqliteLogTable(sqlite::Database& database) : database_(database) {}

  Result<Term> get_term() override {
    ASSIGN_OR_RETURN(const auto term, database_.query_integer("SELECT term FROM promise"));
    if (!term) return make_error(ErrorCode::kCorruptData, "the promised term is missing");
    return *term;
  }

  Result<> set_term(Term term) override {
    return database_.execute("UPDATE promise SET term = ?", {term});
  }

  Result<bool> is_incomplete() override {
    ASSIGN_OR_RETURN(const auto row, database_.query_integer("SELECT 1 FROM incomplete"));
    return row.has_value();
  }

  Result<> set_incomplete(bool is_incomplete) override {
    return database_.execute(is_incomplete ? "INSERT OR IGNORE INTO incomplete VALUES (1)"
                                           : "DELETE FROM incomplete");
  }

  Result<LogEntry> find_last_entry(Index max_index) override {
    return query_entry(
        "SELECT log_index, hash, bytes FROM entries WHERE log_index <= ? ORDER BY 1 DESC LIMIT 1",
        {max_index});
  }

  Result<LogEntry> find_last_control_entry() override {
    return query_entry(
        "SELECT log_index, hash, bytes FROM entries INDEXED BY control_entries WHERE kind = 0 "
        "ORDER BY log_index DESC LIMIT 1",
        {});
  }

  Result<EntryBatch> read_entries(Index after_index, size_t max_size) override {
    size_t total_size = 0;
    size_t entry_count = 0;
    RETURN_IF_ERROR(database_.for_each_row(
        "SELECT length(bytes) FROM entries WHERE log_index > ? ORDER BY log_index LIMIT ?",
        {after_index, kMaxReadCount}, [&](const sqlite::Row& row) {
          total_size += row.get_integer(0);
          if (entry_count == 0 || total_size <= max_size) ++entry_count;
        }));
    return query_entries(
        "SELECT log_index, hash, bytes FROM entries WHERE log_index > ? ORDER BY 1 LIMIT ?",
        {after_index, entry_count});
  }

  Result<bool> repair_entry(const LogEntry& entry) override {
    RETURN_IF_ERROR(
        database_.execute("UPDATE entries SET hash = ?1, bytes = ?2 WHERE log_index = ?3 AND (hash "
                          "= ?1 OR bytes = ?2)",
                          {entry.hash, sqlite::Blob{entry.to_bytes()}, entry.index}));
    return database_.get_changed_row_count() > 0;
  }

  Result<> append_entry(const LogEntry& entry) override {
    return database_.execute("INSERT INTO entries VALUES (?, ?, ?, ?, ?)",
                             {entry.index, std::to_underlying(entry.kind), entry.unix_time_s,
                              entry.hash, sqlite::Blob{entry.to_bytes()}});
  }

  Result<> truncate_after(Index index) override {
    return database_.execute("DELETE FROM entries WHERE log_index > ?", {index});
  }

  Result<size_t> remove_expired(int64_t unix_time_s, size_t max_count) override {
    RETURN_IF_ERROR(
        database_.execute("DELETE FROM entries WHERE log_index IN (SELECT log_index FROM entries "
                          "INDEXED BY expiring_entries WHERE kind = 2 AND unix_time_s < ? LIMIT ?)",
                          {unix_time_s, max_count}));
    return database_.get_changed_row_count();
  }

 private:
  Result<EntryBatch> query_entries(std::string_view sql, const sqlite::Parameters& parameters) {
    EntryBatch batch;
    RETURN_IF_ERROR(database_.for_each_row(sql, parameters, [&](const sqlite::Row& row) {
      batch.add_row(row.get_integer(0), row.get_bytes(1), row.get_bytes(2));
    }));
    return batch;
  }

  // Without this entry the replica cannot tell what its log is, so damage is that of the file.
  Result<LogEntry> query_entry(std::string_view sql, const sqlite::Parameters& parameters) {
    ASSIGN_OR_RETURN(EntryBatch batch, query_entries(sql, parameters));
    if (batch.damaged_index != 0) {
      return make_error(ErrorCode::kCorruptData, "log entry {} does not match its hash",
                        batch.damaged_index);
    }
    return batch.entries.empty() ? LogEntry() : std::move(batch.entries.front());
  }

  sqlite::Database& database_;
};

}  // namespace

class SqliteLogStore::LogFile {
 public:
  explicit LogFile(storage::PinnedDirectory directory)
      : directory_(std::move(directory)), path_(directory_.get_path() / kLogFileName) {}

  Result<> run_transaction(const Body& body) {
    Result<> result = open_and_run(body);
    if (result) return result;
    database_.reset();
    if (result.error().code == ErrorCode::kCorruptData) {
      const std::filesystem::path damaged_path = path_.string() + ".damaged";
      spdlog::warn("renaming the ledger's log to '{}': {}", damaged_path.string(),
                   result.error().message);
      RETURN_IF_ERROR(rename_sibling(std::string(kLogFileName), damaged_path, Overwrite::kYes));
    }
    return result;
  }

  // Removes some payments once the last entry has expired too. Returns whether any may remain.
  Result<bool> expire_batch(int64_t unix_time_s) {
    if (is_absent(path_)) return false;
    std::optional<size_t> removed_count;
    RETURN_IF_ERROR(run_transaction([&](LogTable& table) -> Result<> {
      ASSIGN_OR_RETURN(const LogEntry last, table.find_last_entry(kMaxIndex));
      if (last.unix_time_s + kRetentionPeriod.count() >= unix_time_s) return {};
      ASSIGN_OR_RETURN(removed_count, table.remove_expired(last.unix_time_s, kExpiryBatchSize));
      return {};
    }));
    if (removed_count != 0U) return removed_count.has_value();
    ASSIGN_OR_RETURN(const auto free_page_count, database_->query_integer("PRAGMA freelist_count"));
    if (free_page_count > 0) RETURN_IF_ERROR(database_->execute_script("VACUUM"));
    // Closing it truncates the file.
    database_.reset();
    return false;
  }

 private:
  Result<> open_and_run(const Body& body) {
    RETURN_IF_ERROR(directory_.check_attached());
    if (!database_) {
      ASSIGN_OR_RETURN(auto database, sqlite::Database::open(path_, {.is_exclusive = true}));
      RETURN_IF_ERROR(database.apply_migrations({kSchema}));
      RETURN_IF_ERROR(database.execute(kIncompleteSchema));
      database_.emplace(std::move(database));
    }
    SqliteLogTable table(*database_);
    return database_->run_transaction([&] { return body(table); });
  }

  storage::PinnedDirectory directory_;
  std::filesystem::path path_;
  std::optional<sqlite::Database> database_;
};

SqliteLogStore::SqliteLogStore(EventLoop& loop, storage::PinnedDirectory directory)
    : loop_(loop),
      file_(std::make_shared<LogFile>(std::move(directory))),
      offloader_(loop, 1),
      scope_(loop) {
  scope_.spawn(expire_unused_log());
}

Task<> SqliteLogStore::expire_unused_log() {
  while (true) {
    is_used_ = false;
    co_await sleep_for(loop_, kMinIdleDuration);
    const int64_t unix_time_s = to_unix_seconds(loop_.get_unix_time());
    Result<bool> has_more = true;
    while (!is_used_ && has_more == true)
      has_more = co_await offloader_.run(
          [file = file_, unix_time_s] { return file->expire_batch(unix_time_s); });
    if (!has_more)
      spdlog::warn("cannot shrink the ledger's unused log: {}", has_more.error().message);
  }
}

Task<Result<>> SqliteLogStore::run_transaction(LogAccess /*access*/, Body body) {
  is_used_ = true;
  return offloader_.run(
      [file = file_, body = std::move(body)] { return file->run_transaction(body); });
}

uint64_t get_log_file_size(const std::filesystem::path& directory) {
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(directory / kLogFileName, error);
  return error ? 0 : size;
}

}  // namespace larkspur::ledger_log
