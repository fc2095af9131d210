#include "client/home/state_database.hpp"

#include <spdlog/spdlog.h>

#include "client/home/home_locks.hpp"
#include "common/core/random.hpp"
#include "common/platform/process.hpp"

namespace larkspur {
namespace {

// Under load, more mutations then share a sync.
constexpr Duration kBusyCommitDelay = 20ms;

// A check of the receipts of a large account would take hours.
constexpr int64_t kMaxRoutinelyCheckedSize = 64 * kMiB;

constexpr std::string_view kVersion1 = R"(
  CREATE TABLE account_entries (
    collection INTEGER NOT NULL, key BLOB NOT NULL, value BLOB NOT NULL,
    PRIMARY KEY (collection, key)) WITHOUT ROWID;
  CREATE TABLE unfinished_uploads (
    id INTEGER PRIMARY KEY AUTOINCREMENT, source BLOB NOT NULL, name BLOB NOT NULL,
    unix_time_s INTEGER NOT NULL, size INTEGER NOT NULL, paid_amount INTEGER NOT NULL DEFAULT 0,
    successor_id INTEGER, UNIQUE (source, size));
  CREATE TABLE prepaid_chunks (
    address BLOB PRIMARY KEY, upload_id INTEGER NOT NULL, price INTEGER NOT NULL) WITHOUT ROWID;
  CREATE TABLE saved_chunks (
    address BLOB NOT NULL UNIQUE, upload_id INTEGER NOT NULL, size INTEGER NOT NULL,
    price INTEGER NOT NULL, proof BLOB NOT NULL, quotes BLOB NOT NULL, receipts BLOB NOT NULL);
  CREATE INDEX saved_chunks_by_upload ON saved_chunks (upload_id);
)";

constexpr std::string_view kVersion2 = R"(
  CREATE TABLE catalog_records (
    address BLOB NOT NULL UNIQUE, value BLOB NOT NULL, is_at_ledger INTEGER NOT NULL);
  CREATE TABLE catalog_cursor (
    sequence INTEGER NOT NULL, digest BLOB, fetch_unix_time_s INTEGER NOT NULL);
  INSERT INTO catalog_cursor VALUES (0, x'', 0);
  CREATE TABLE dictionary (id INTEGER PRIMARY KEY, word BLOB NOT NULL UNIQUE);
  CREATE TABLE verdicts (link TEXT PRIMARY KEY, verdict BLOB NOT NULL) WITHOUT ROWID;
  CREATE TABLE file_lists (link TEXT NOT NULL UNIQUE, names BLOB, files BLOB);
  CREATE TABLE file_hashes (fingerprint BLOB PRIMARY KEY, xxh64 TEXT NOT NULL) WITHOUT ROWID;
)";

constexpr std::string_view kVersion3 = R"(
  CREATE TABLE owner (account TEXT NOT NULL);
  CREATE TABLE replicated_records (address BLOB PRIMARY KEY) WITHOUT ROWID;
  CREATE TABLE upload_chunks (
    upload_id INTEGER NOT NULL, address BLOB NOT NULL,
    PRIMARY KEY (upload_id, address)) WITHOUT ROWID;
  INSERT INTO upload_chunks
    SELECT id, address FROM unfinished_uploads JOIN saved_chunks ON upload_id = id
    UNION SELECT id, address FROM unfinished_uploads JOIN prepaid_chunks ON upload_id = id;
  ALTER TABLE unfinished_uploads ADD COLUMN token INTEGER;
  UPDATE unfinished_uploads SET token = random();
  ALTER TABLE prepaid_chunks ADD COLUMN payer_id INTEGER;
  UPDATE prepaid_chunks SET payer_id = upload_id;
  CREATE TABLE unanswered_payments (
    address BLOB, batch_id BLOB, PRIMARY KEY (address, batch_id)) WITHOUT ROWID;
)";

constexpr std::string_view kVersion4 = R"(
  ALTER TABLE unfinished_uploads ADD COLUMN options BLOB;
  CREATE TABLE job_charges (
    key TEXT PRIMARY KEY, amount INTEGER NOT NULL, remaining_limit INTEGER) WITHOUT ROWID;
  CREATE TABLE job_payments (
    address BLOB, batch_id BLOB, key TEXT NOT NULL, PRIMARY KEY (address, batch_id)) WITHOUT ROWID;
  CREATE TABLE file_list_pages (
    link TEXT NOT NULL, page_index INTEGER NOT NULL, is_last INTEGER NOT NULL, names BLOB,
    files BLOB, UNIQUE (link, page_index));
  INSERT INTO file_list_pages SELECT link, 0, 1, names, files FROM file_lists;
  DROP TABLE file_lists;
  ALTER TABLE unfinished_uploads ADD COLUMN progress_unix_time_s INTEGER;
  ALTER TABLE unfinished_uploads ADD COLUMN saved_size INTEGER NOT NULL DEFAULT 0;
  UPDATE unfinished_uploads
    SET saved_size = (SELECT coalesce(sum(size), 0) FROM saved_chunks WHERE upload_id = id);
  CREATE TRIGGER count_saved_chunk AFTER INSERT ON saved_chunks BEGIN
    UPDATE unfinished_uploads SET saved_size = saved_size + new.size WHERE id = new.upload_id;
  END;
  CREATE TRIGGER move_saved_chunk AFTER UPDATE OF upload_id ON saved_chunks BEGIN
    UPDATE unfinished_uploads SET saved_size = saved_size - old.size WHERE id = old.upload_id;
    UPDATE unfinished_uploads SET saved_size = saved_size + new.size WHERE id = new.upload_id;
  END;
  ALTER TABLE unfinished_uploads ADD COLUMN pause_count INTEGER NOT NULL DEFAULT 0;
  CREATE TABLE upload_progress (
    upload_id INTEGER, sequence INTEGER, address_prefix BLOB NOT NULL, price INTEGER NOT NULL,
    pause_count INTEGER NOT NULL, PRIMARY KEY (upload_id, sequence)) WITHOUT ROWID;
  INSERT INTO upload_progress SELECT id, saved_chunks.rowid, substr(address, 1, 14), price, 0
    FROM unfinished_uploads JOIN saved_chunks ON upload_id = id;
  CREATE TABLE upload_stripes (
    upload_id INTEGER NOT NULL, plan_id INTEGER NOT NULL, stripe BLOB NOT NULL,
    UNIQUE (upload_id, plan_id));
  CREATE TABLE receipt_blocks (id INTEGER PRIMARY KEY, block BLOB NOT NULL);
  CREATE TABLE archived_chunks (address_prefix INTEGER PRIMARY KEY, position INTEGER NOT NULL);
  CREATE TABLE compared_links (id BLOB PRIMARY KEY, is_extension INTEGER NOT NULL) WITHOUT ROWID;
  CREATE TABLE compared_files (
    source_id INTEGER, comparison_id INTEGER, PRIMARY KEY (source_id, comparison_id)) WITHOUT ROWID;
)";

constexpr std::string_view kVersion5 = R"(
  CREATE TABLE offered_chunks (
    address BLOB, upload_id INTEGER, PRIMARY KEY (address, upload_id)) WITHOUT ROWID;
  CREATE TABLE unreported_edits (link TEXT PRIMARY KEY, command BLOB NOT NULL) WITHOUT ROWID;
)";

constexpr std::string_view kVersion6 = R"(
  CREATE TABLE findings (id INTEGER PRIMARY KEY, revision INTEGER, unix_time_s INTEGER NOT NULL);
  CREATE TABLE damaged_chunks (
    sequence INTEGER PRIMARY KEY AUTOINCREMENT, address_prefix INTEGER NOT NULL,
    finding_id INTEGER NOT NULL);
  CREATE INDEX damaged_chunks_by_address ON damaged_chunks (address_prefix);
  CREATE TABLE damage_searches (id BLOB PRIMARY KEY, paths BLOB NOT NULL) WITHOUT ROWID;
  CREATE TRIGGER drop_outdated_searches AFTER INSERT ON findings BEGIN
    DELETE FROM damage_searches;
  END;
)";

constexpr std::string_view kVersion7 = R"(
  CREATE TABLE blocked_findings (
    id INTEGER, address_prefix INTEGER, PRIMARY KEY (id, address_prefix)) WITHOUT ROWID;
)";

constexpr std::string_view kVersion8 = R"(
  CREATE TABLE pending_findings (
    id INTEGER PRIMARY KEY, link TEXT NOT NULL, path BLOB, address_prefixes BLOB NOT NULL);
  CREATE TABLE finding_attributions (
    id INTEGER PRIMARY KEY, claimed_count INTEGER NOT NULL, is_finished INTEGER NOT NULL);
)";

constexpr std::string_view kVersion9 = R"(
  DROP TABLE findings;
  DROP TABLE damaged_chunks;
  DROP TABLE damage_searches;
  DROP TABLE blocked_findings;
  DROP TABLE pending_findings;
  DROP TABLE finding_attributions;
  CREATE TABLE stored_challenges (
    address_prefix INTEGER PRIMARY KEY, unix_time_s INTEGER NOT NULL, challenges BLOB NOT NULL);
  ALTER TABLE unreported_edits RENAME COLUMN link TO operation_id;
)";

Result<sqlite::Database> open_database(const std::filesystem::path& path,
                                       const StateDatabase::Validator& validate) {
  ASSIGN_OR_RETURN(auto database, sqlite::Database::open(path, {.busy_timeout = 60s}));
  RETURN_IF_ERROR(database.apply_migrations({kVersion1, kVersion2, kVersion3, kVersion4, kVersion5,
                                             kVersion6, kVersion7, kVersion8, kVersion9}));
  if (validate) RETURN_IF_ERROR(validate(database));
  return database;
}

std::filesystem::path get_marker_path(const std::filesystem::path& path) {
  return path.string() + "-suspect";
}

Result<> check_integrity(const std::filesystem::path& path,
                         const StateDatabase::Validator& validate) {
  ASSIGN_OR_RETURN(const File registration, register_computer(path, platform::get_system_id()));
  ASSIGN_OR_RETURN(sqlite::Database database, open_database(path, validate));
  ASSIGN_OR_RETURN(const auto size,
                   database.query_integer(
                       "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size"));
  if (size > kMaxRoutinelyCheckedSize && is_absent(get_marker_path(path))) return {};
  ASSIGN_OR_RETURN(const auto is_intact,
                   database.query_integer("SELECT quick_check = 'ok' FROM pragma_quick_check(1)"));
  if (is_intact == 1) return {};
  return make_error(ErrorCode::kCorruptData, "'{}' fails its integrity check", path.string());
}

}  // namespace

void StateDatabase::Connection::record_corruption() const {
  if (database.has_reported_corruption())
    std::ignore = File::open(get_marker_path(path), FileAccess::kCreate);
}

Result<> StateDatabase::rename_if_corrupt(const std::filesystem::path& path,
                                          const Validator& validate) {
  Result<> result = check_integrity(path, validate);
  if (!result && result.error().code != ErrorCode::kCorruptData) return result;
  std::ignore = platform::remove_tree(get_marker_path(path));
  if (result) return {};
  const std::string name = path.filename().string();
  const std::string new_name =
      "corrupt-" + encode_hex(SystemRandom().generate_bytes(4)) + "-" + name;
  for (const char* suffix : {"-shm", "-wal", ""}) {
    if (is_absent(path.string() + suffix)) continue;
    RETURN_IF_ERROR(
        rename_sibling(name + suffix, path.parent_path() / (new_name + suffix), Overwrite::kNo));
  }
  spdlog::warn(
      "'{}' is corrupt and was renamed to '{}'; the catalog returns from the ledger, and "
      "a repeated `put` collects its receipts again: {}",
      path.string(), new_name, result.error().message);
  return {};
}

Result<std::unique_ptr<StateDatabase>> StateDatabase::open(EventLoop& loop,
                                                           const std::filesystem::path& path,
                                                           const Validator& validate) {
  ASSIGN_OR_RETURN(File registration, register_computer(path, platform::get_system_id()));
  auto database = open_database(path, validate);
  if (database)
    return std::make_unique<StateDatabase>(loop, path, std::move(*database),
                                           std::move(registration));
  if (database.error().code == ErrorCode::kCorruptData)
    database.error().message += "; `larkspur init` replaces it";
  return std::unexpected(database.error());
}

StateDatabase::StateDatabase(EventLoop& loop, const std::filesystem::path& path,
                             sqlite::Database database, File registration)
    : loop_(loop),
      registration_(std::move(registration)),
      connection_(std::make_shared<Connection>(std::move(database), path)),
      batch_result_(loop),
      committer_(loop) {}

SharedResult<void> StateDatabase::submit_mutation(Mutation mutation) {
  batch_.push_back(std::move(mutation));
  if (!std::exchange(is_committing_, true)) committer_.spawn(commit_batches());
  return batch_result_;
}

Task<> StateDatabase::commit_batches() {
  while (!batch_.empty()) {
    const auto result = std::exchange(batch_result_, SharedResult<void>(loop_));
    auto commit = [batch = std::exchange(batch_, {})](sqlite::Database& database) mutable {
      return database.run_transaction([&]() -> Result<> {
        for (Mutation& mutation : batch) RETURN_IF_ERROR(mutation(database));
        return {};
      });
    };
    result.set_result(co_await run_query(std::move(commit)));
    if (!batch_.empty()) co_await sleep_for(loop_, kBusyCommitDelay);
  }
  is_committing_ = false;
}

}  // namespace larkspur
