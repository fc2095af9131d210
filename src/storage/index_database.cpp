#include "storage/index_database.hpp"

#include <bit>

#include "storage/index_verifier.hpp"

namespace larkspur::storage {
namespace {

constexpr size_t kCacheSize = kMiB;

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

Result<sqlite::Database> open_and_migrate(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(auto database, sqlite::Database::open(path, {.is_commit_durable = false,
                                                                .is_exclusive = true,
                                                                .cache_size = kCacheSize}));
  const Result<> migrated = database.apply_migrations({kSchema, kAddPaymentTime, kAddChecksums});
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
  return database;
}

Result<std::string> describe_columns(sqlite::Database& database) {
  std::string description;
  RETURN_IF_ERROR(
      database.for_each_row("SELECT tables.name, columns.* FROM sqlite_schema AS tables, "
                            "pragma_table_info(tables.name) AS columns "
                            "WHERE tables.name IN ('chunks', 'garbage', 'segments') ORDER BY 1, 2",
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
  std::map<int64_t, int64_t> checksums;
  RETURN_IF_ERROR(database.for_each_row("SELECT * FROM chunks", {}, [&](const sqlite::Row& row) {
    checksums[row.get_integer(1)] += compute_row_checksum(row);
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

}  // namespace

Result<sqlite::Database> open_index_database(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(auto database, open_and_migrate(path));
  ASSIGN_OR_RETURN(auto empty_database, open_and_migrate(":memory:"));
  ASSIGN_OR_RETURN(const auto columns, describe_columns(database));
  ASSIGN_OR_RETURN(const auto expected_columns, describe_columns(empty_database));
  ASSIGN_OR_RETURN(const auto is_intact,
                   database.query_integer("SELECT quick_check = 'ok' FROM pragma_quick_check(1)"));
  if (is_intact != 1 || columns != expected_columns) {
    return make_error(ErrorCode::kCorruptData, "'{}' failed its integrity check", path.string());
  }
  // Changes nothing, but fails if a damaged header makes the database read-only.
  RETURN_IF_ERROR(database.execute("DELETE FROM garbage WHERE false"));
  RETURN_IF_ERROR(compute_missing_checksums(database));
  for (IndexVerifier verifier;;) {
    ASSIGN_OR_RETURN(const bool has_ended, verifier.verify_next_rows(database));
    if (has_ended) return database;
  }
}

}  // namespace larkspur::storage
