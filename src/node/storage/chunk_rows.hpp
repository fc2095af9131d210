#pragma once

#include <vector>

#include "common/sqlite/database.hpp"
#include "node/storage/record_format.hpp"

// The rows of the index's table `chunks`.
namespace larkspur::storage {

// Rows are read in batches of this size, so that no query delays the others for long.
inline constexpr size_t kRowBatchSize = 4096;

enum class RowChange { kInsertion, kDeletion };

using RecordBatchVisitor = std::function<Result<>(std::span<const RecordLocation>)>;

// Also decodes a row of `garbage`, which has no payment time.
RecordLocation decode_row(const sqlite::Row& row);

// SQLite's own checks cover neither the values nor the order of the rows.
uint64_t compute_row_checksum(const RecordLocation& location);
uint64_t compute_field_checksum(std::initializer_list<uint64_t> fields,
                                std::string_view prefix = {});

struct RowQuery {
  AddressRange range;
  std::optional<ChunkAddress> after;
  size_t limit = SIZE_MAX;
  int64_t min_unix_time_s = 0;  // Omits the rows whose payment is known to be older.
};

// Returns the rows in address order, or kCorruptData if they are stored in another.
Result<std::vector<RecordLocation>> select_rows(sqlite::Database& database, const RowQuery& query);
Result<> visit_all_rows(sqlite::Database& database, const RecordBatchVisitor& visit);

}  // namespace larkspur::storage
