#include "ledger_log/sqlite_log_store.hpp"

#include <spdlog/spdlog.h>

#include "core/file.hpp"
#include "storage/sqlite/database.hpp"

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

constexpr size_t kMaxReadCount = 2048;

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

  Result<LogEntry> find_last_entry(Index max_index) override {
    return query_entry(
        "SELECT hash, bytes FROM entries WHERE log_index <= ? ORDER BY log_index DESC LIMIT 1",
        {max_index});
  }

  Result<LogEntry> find_last_control_entry() override {
    return query_entry(
        "SELECT hash, bytes FROM entries INDEXED BY control_entries WHERE kind = 0 "
        "ORDER BY log_index DESC LIMIT 1",
        {});
  }

  Result<std::vector<LogEntry>> read_entries(Index after_index, size_t max_size) override {
    size_t total_size = 0;
    size_t entry_count = 0;
    RETURN_IF_ERROR(database_.for_each_row(
        "SELECT length(bytes) FROM entries WHERE log_index > ? ORDER BY log_index LIMIT ?",
        {after_index, kMaxReadCount}, [&](const sqlite::Row& row) {
          total_size += row.get_integer(0);
          if (entry_count == 0 || total_size <= max_size) ++entry_count;
        }));
    return query_entries(
        "SELECT hash, bytes FROM entries WHERE log_index > ? ORDER BY log_index LIMIT ?",
        {after_index, entry_count});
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
  Result<std::vector<LogEntry>> query_entries(std::string_view sql,
                                              const sqlite::Parameters& parameters) {
    std::vector<LogEntry> entries;
    size_t row_count = 0;
    RETURN_IF_ERROR(database_.for_each_row(sql, parameters, [&](const sqlite::Row& row) {
      ++row_count;
      auto entry = LogEntry::from_bytes(row.get_bytes(1));
      if (entry && entry->hash.get_view() == row.get_bytes(0)) entries.push_back(*std::move(entry));
    }));
    if (entries.size() < row_count)
      return make_error(ErrorCode::kCorruptData, "a stored log entry does not match its hash");
    return entries;
  }

  Result<LogEntry> query_entry(std::string_view sql, const sqlite::Parameters& parameters) {
    ASSIGN_OR_RETURN(auto entries, query_entries(sql, parameters));
    return entries.empty() ? LogEntry() : std::move(entries.front());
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

 private:
  Result<> open_and_run(const Body& body) {
    RETURN_IF_ERROR(directory_.check_attached());
    if (!database_) {
      ASSIGN_OR_RETURN(auto database, sqlite::Database::open(path_, {.is_exclusive = true}));
      RETURN_IF_ERROR(database.apply_migrations({kSchema}));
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
    : file_(std::make_shared<LogFile>(std::move(directory))), offloader_(loop, 1) {}

Task<Result<>> SqliteLogStore::run_transaction(LogAccess /*access*/, Body body) {
  return offloader_.run(
      [file = file_, body = std::move(body)] { return file->run_transaction(body); });
}

uint64_t get_log_file_size(const std::filesystem::path& directory) {
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(directory / kLogFileName, error);
  return error ? 0 : size;
}

}  // namespace larkspur::ledger_log
