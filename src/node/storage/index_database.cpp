#include "node/storage/index_database.hpp"

#include <spdlog/spdlog.h>

#include <bit>

#include "common/core/scope_exit.hpp"
#include "common/platform/process.hpp"
#include "node/storage/chunk_rows.hpp"

namespace larkspur::storage {
namespace {

constexpr size_t kCacheSize = kMiB;
// Pages are scattered, so a listing costs one request to the disk for each. A put writes three.
constexpr int64_t kPageSize = 16 * kKiB;
constexpr int64_t kCheckpointPageCount = 4 * kMiB / kPageSize;
// SQLite's integrity check reads every page.
constexpr int64_t kMaxCheckedPageCount = 256;

constexpr std::string_view kSchema = R"(
  CREATE TABLE segments (id INTEGER PRIMARY KEY, indexed_size INTEGER NOT NULL);
  CREATE TABLE chunks (
    address BLOB PRIMARY KEY, segment_id INTEGER NOT NULL, offset INTEGER NOT NULL,
    proof_size INTEGER NOT NULL, payload_size INTEGER NOT NULL) WITHOUT ROWID;
  CREATE TABLE garbage (
    address BLOB NOT NULL, segment_id INTEGER, offset INTEGER, proof_size INTEGER NOT NULL,
    payload_size INTEGER NOT NULL, PRIMARY KEY (segment_id, offset)) WITHOUT ROWID)";

// The time is 0, which stands for unknown, in the rows of version 1.
constexpr std::string_view kAddPaymentTime =
    "ALTER TABLE chunks ADD COLUMN payment_unix_time_s INTEGER NOT NULL DEFAULT 0";

// A checksum is indexed_size plus the checksums of the segment's rows. From this version on,
// application_id repeats user_version.
constexpr std::string_view kAddChecksums = R"(
  ALTER TABLE segments ADD COLUMN checksum INTEGER;
  DELETE FROM chunks WHERE segment_id NOT IN (SELECT id FROM segments);
  PRAGMA application_id = 3)";

// ChunkIndex computes the summaries when they disagree with the checksums in `segments`.
constexpr std::string_view kAddSummaries = R"(
  CREATE TABLE range_summaries (
    first INTEGER PRIMARY KEY, prefix_length INTEGER NOT NULL, chunk_count INTEGER NOT NULL,
    byte_count INTEGER NOT NULL, fingerprint_0 INTEGER NOT NULL, fingerprint_1 INTEGER NOT NULL,
    checksum INTEGER NOT NULL);
  CREATE TABLE segment_summaries (
    id INTEGER PRIMARY KEY, unlisted_bytes INTEGER NOT NULL, change_time_ns INTEGER NOT NULL,
    is_complete INTEGER NOT NULL, checksum INTEGER NOT NULL);
  CREATE TABLE index_state (is_built INTEGER NOT NULL, unlogged_damage BLOB NOT NULL);
  INSERT INTO index_state VALUES (EXISTS (SELECT 1 FROM segments), x'');
  PRAGMA application_id = 4)";

Result<sqlite::Database> open_and_migrate(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(auto database, sqlite::Database::open(path, {.is_commit_durable = false,
                                                                .is_exclusive = true,
                                                                .cache_size = kCacheSize,
                                                                .page_size = kPageSize}));
  const Result<> migrated =
      database.apply_migrations({kSchema, kAddPaymentTime, kAddChecksums, kAddSummaries});
  if (!migrated && migrated.error().code == ErrorCode::kUnsupportedVersion) {
    ASSIGN_OR_RETURN(const auto version, database.query_integer("PRAGMA user_version"));
    ASSIGN_OR_RETURN(const auto copy, database.query_integer("PRAGMA application_id"));
    if (copy != 0 &&
        std::has_single_bit(static_cast<uint32_t>(version.value_or(0) ^ copy.value_or(0)))) {
      return make_error(ErrorCode::kCorruptData, "'{}' has a flipped bit in its version",
                        path.string());
    }
  }
  RETURN_IF_ERROR(migrated);
  RETURN_IF_ERROR(database.execute_script(
      fmt::format("PRAGMA wal_autocheckpoint = {}; PRAGMA journal_size_limit = {}",
                  kCheckpointPageCount, 2 * kCheckpointPageCount * kPageSize)));
  return database;
}

Result<std::string> describe_columns(sqlite::Database& database) {
  std::string description;
  RETURN_IF_ERROR(
      database.for_each_row("SELECT tables.name, columns.* FROM sqlite_schema AS tables, "
                            "pragma_table_info(tables.name) AS columns "
                            "WHERE tables.name NOT LIKE 'sqlite%' ORDER BY 1, 2",
                            {}, [&](const sqlite::Row& row) {
                              for (int column = 0; column < row.get_column_count(); ++column)
                                description.append(row.get_bytes(column)).push_back(',');
                            }));
  return description;
}

// Completes kAddChecksums.
Result<> compute_missing_checksums(sqlite::Database& database) {
  ASSIGN_OR_RETURN(const auto known_count,
                   database.query_integer("SELECT count(checksum) FROM segments"));
  if (known_count != 0) return {};
  std::map<uint64_t, uint64_t> checksums;
  RETURN_IF_ERROR(visit_all_rows(database, [&](std::span<const RecordLocation> rows) {
    for (const RecordLocation& row : rows)
      checksums[std::to_underlying(row.segment_id)] += compute_row_checksum(row);
    return Result<>();
  }));
  return database.run_transaction([&]() -> Result<> {
    RETURN_IF_ERROR(database.execute("UPDATE segments SET checksum = indexed_size"));
    for (const auto& [id, checksum] : checksums) {
      RETURN_IF_ERROR(database.execute("UPDATE segments SET checksum = checksum + ? WHERE id = ?",
                                       {checksum, id}));
    }
    return {};
  });
}

// Replaces the file by a copy with pages of kPageSize, and closes `database`.
Result<> rewrite_pages(std::optional<sqlite::Database> database,
                       const std::filesystem::path& path) {
  const std::filesystem::path copy_path = path.string() + ".new";
  std::error_code error;
  const auto remove_copy = [&] {
    std::filesystem::remove(copy_path.string() + "-journal", error);
    std::filesystem::remove(copy_path, error);
  };
  remove_copy();
  const ScopeExit remove_partial_copy([&] { remove_copy(); });
  const uint64_t required_bytes = 2 * std::filesystem::file_size(path, error);
  if (std::filesystem::space(path, error).available < required_bytes)
    return make_error(ErrorCode::kDiskFull, "that needs {} bytes of free space", required_bytes);
  ASSIGN_OR_RETURN(const File original, File::open(path, FileAccess::kRead));
  prefetch_index_file(original);
  RETURN_IF_ERROR(database->execute("VACUUM INTO ?", {("." / copy_path).string()}));
  ASSIGN_OR_RETURN(const File copy, File::open(copy_path, FileAccess::kUpdate));
  RETURN_IF_ERROR(copy.sync());
  database.reset();
  // SQLite would apply the old file's log to the new one.
  if (!is_absent(path.string() + "-wal"))
    return make_error(ErrorCode::kIoError, "the checkpoint of '{}' failed", path.string());
  return rename_sibling(copy_path.filename(), path, Overwrite::kYes);
}

// Versions 1 to 3 have smaller pages, which are only slower.
Result<sqlite::Database> open_with_large_pages(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(auto database, open_and_migrate(path));
  ASSIGN_OR_RETURN(const auto page_size, database.query_integer("PRAGMA page_size"));
  if (page_size == kPageSize) return database;
  spdlog::info("converting the chunk index, which reads all of it once");
  if (const Result<> rewritten = rewrite_pages(std::move(database), path); !rewritten)
    spdlog::warn("cannot enlarge the pages of the chunk index: {}", rewritten.error().message);
  return open_and_migrate(path);
}

}  // namespace

void prefetch_index_file(const File& file) {
  const auto status = file.get_status();
  if (!status || status->size > platform::get_physical_memory_bytes() / 2) return;
  std::string buffer(kMiB, '\0');
  for (uint64_t offset = 0; file.read_at(offset, buffer) == buffer.size();) offset += buffer.size();
}

Result<sqlite::Database> open_index_database(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(auto database, open_with_large_pages(path));
  ASSIGN_OR_RETURN(auto empty_database, open_and_migrate(":memory:"));
  ASSIGN_OR_RETURN(const auto columns, describe_columns(database));
  ASSIGN_OR_RETURN(const auto expected_columns, describe_columns(empty_database));
  ASSIGN_OR_RETURN(const auto page_count, database.query_integer("PRAGMA page_count"));
  std::optional<int64_t> is_intact = 1;
  if (page_count <= kMaxCheckedPageCount) {
    ASSIGN_OR_RETURN(
        is_intact, database.query_integer("SELECT quick_check = 'ok' FROM pragma_quick_check(1)"));
  }
  if (is_intact != 1 || columns != expected_columns) {
    return make_error(ErrorCode::kCorruptData, "'{}' failed its integrity check", path.string());
  }
  // Changes nothing, but fails if a damaged header makes the database read-only.
  RETURN_IF_ERROR(database.execute("DELETE FROM garbage WHERE false"));
  RETURN_IF_ERROR(compute_missing_checksums(database));
  return database;
}

}  // namespace larkspur::storage
