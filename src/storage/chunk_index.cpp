#include "storage/chunk_index.hpp"

#include <algorithm>
#include <limits>
#include <utility>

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

ChunkAddress get_address(const sqlite::Row& row) {
  return ChunkAddress::from_bytes(row.get_bytes(0)).value_or(ChunkAddress{});
}

}  // namespace

Result<std::unique_ptr<ChunkIndex>> ChunkIndex::open(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(auto database, sqlite::Database::open(path, {.is_commit_durable = false,
                                                                .is_exclusive = true,
                                                                .cache_size = kCacheSize}));
  RETURN_IF_ERROR(database.apply_migrations({kSchema, kAddPaymentTime}));
  ASSIGN_OR_RETURN(const auto is_intact,
                   database.query_integer("SELECT quick_check = 'ok' FROM pragma_quick_check(1)"));
  if (is_intact != 1) {
    return make_error(ErrorCode::kCorruptData, "'{}' failed its integrity check", path.string());
  }
  return std::make_unique<ChunkIndex>(std::move(database));
}

ChunkIndex::ChunkIndex(sqlite::Database database)
    : database_(std::move(database)), summaries_([this](AddressRange range, size_t limit) {
        return select_entries(range, std::nullopt, limit, 0);
      }) {}

Result<std::optional<RecordLocation>> ChunkIndex::find_record(const ChunkAddress& address) {
  const std::scoped_lock lock(mutex_);
  ASSIGN_OR_RETURN(const auto locations,
                   select_locations("SELECT * FROM chunks WHERE address = ?", {address}));
  if (locations.empty()) return std::nullopt;
  return locations.front();
}

Result<std::vector<ChunkEntry>> ChunkIndex::list_chunks(AddressRange range,
                                                        const std::optional<ChunkAddress>& after,
                                                        size_t limit, int64_t min_unix_time_s) {
  const std::scoped_lock lock(mutex_);
  return select_entries(range, after, limit, min_unix_time_s);
}

Result<RangeSummary> ChunkIndex::summarize_range(AddressRange range) {
  const std::scoped_lock lock(mutex_);
  return summaries_.summarize_range(range);
}

Result<> ChunkIndex::add_records(SegmentId segment_id, uint64_t indexed_size,
                                 const std::vector<RecordLocation>& locations) {
  const std::scoped_lock lock(mutex_);
  RangeSummary added;
  RETURN_IF_ERROR(database_.run_transaction([&]() -> Result<> {
    for (const RecordLocation& location : locations) {
      ASSIGN_OR_RETURN(const bool is_replacement, move_to_garbage(location.address));
      RETURN_IF_ERROR(database_.execute(
          "INSERT INTO chunks VALUES (?, ?, ?, ?, ?, ?)",
          {location.address, std::to_underlying(segment_id), location.offset, location.proof_size,
           location.payload_size, location.payment_unix_time_s}));
      summaries_.invalidate_address(location.address);
      prefixes_.add_prefix(location.address.get_prefix());
      if (!is_replacement) added += RangeSummary{1, location.payload_size};
    }
    return database_.execute("REPLACE INTO segments VALUES (?, ?)",
                             {std::to_underlying(segment_id), indexed_size});
  }));
  chunk_count_ += added.chunk_count;
  byte_count_ += added.byte_count;
  return {};
}

Result<> ChunkIndex::forget_indexed_size(SegmentId segment_id) {
  const std::scoped_lock lock(mutex_);
  return database_.execute("DELETE FROM segments WHERE id = ?", {std::to_underlying(segment_id)});
}

Result<> ChunkIndex::remove_record(const RecordLocation& location) {
  const std::scoped_lock lock(mutex_);
  RETURN_IF_ERROR(database_.execute_script("PRAGMA synchronous = FULL"));
  const auto result = database_.run_transaction([&] { return move_to_garbage(location.address); });
  if (result.value_or(false)) {
    summaries_.invalidate_address(location.address);
    --chunk_count_;
    byte_count_ -= location.payload_size;
  }
  RETURN_IF_ERROR(database_.execute_script("PRAGMA synchronous = NORMAL"));
  if (!result) return std::unexpected(result.error());
  return {};
}

Result<std::vector<RecordLocation>> ChunkIndex::list_garbage() {
  const std::scoped_lock lock(mutex_);
  return select_locations("SELECT * FROM garbage", {});
}

Result<> ChunkIndex::forget_garbage(const RecordLocation& location) {
  const std::scoped_lock lock(mutex_);
  return database_.execute("DELETE FROM garbage WHERE segment_id = ? AND offset = ?",
                           {std::to_underlying(location.segment_id), location.offset});
}

Result<std::map<SegmentId, uint64_t>> ChunkIndex::retain_segments(
    const std::map<SegmentId, uint64_t>& file_sizes) {
  const std::scoped_lock lock(mutex_);
  std::map<SegmentId, uint64_t> retained_sizes;
  std::vector<int64_t> lost_ids;
  RETURN_IF_ERROR(database_.for_each_row("SELECT * FROM segments", {}, [&](const sqlite::Row& row) {
    const auto file = file_sizes.find(static_cast<SegmentId>(row.get_integer(0)));
    if (file == file_sizes.end() || std::cmp_less(file->second, row.get_integer(1))) {
      lost_ids.push_back(row.get_integer(0));
    } else {
      retained_sizes[file->first] = row.get_integer(1);
    }
  }));
  RETURN_IF_ERROR(database_.run_transaction([&]() -> Result<> {
    for (const int64_t id : lost_ids) {
      RETURN_IF_ERROR(database_.execute("DELETE FROM segments WHERE id = ?", {id}));
    }
    return database_.execute(
        "DELETE FROM chunks WHERE segment_id NOT IN (SELECT id FROM segments)");
  }));
  RETURN_IF_ERROR(database_.for_each_row("SELECT address FROM chunks", {}, [&](const auto& row) {
    prefixes_.add_prefix(get_address(row).get_prefix());
  }));
  ASSIGN_OR_RETURN(const RangeSummary total, summaries_.summarize_range({}));
  chunk_count_ = total.chunk_count;
  byte_count_ = total.byte_count;
  return retained_sizes;
}

bool ChunkIndex::is_corrupt() {
  const std::scoped_lock lock(mutex_);
  return database_.has_reported_corruption();
}

Result<std::vector<RecordLocation>> ChunkIndex::select_locations(
    std::string_view sql, const sqlite::Parameters& parameters) {
  std::vector<RecordLocation> locations;
  RETURN_IF_ERROR(database_.for_each_row(sql, parameters, [&](const sqlite::Row& row) {
    locations.push_back({get_address(row), static_cast<SegmentId>(row.get_integer(1)),
                         static_cast<uint64_t>(row.get_integer(2)),
                         static_cast<uint32_t>(row.get_integer(3)),
                         static_cast<uint32_t>(row.get_integer(4))});
  }));
  return locations;
}

Result<std::vector<ChunkEntry>> ChunkIndex::select_entries(AddressRange range,
                                                           const std::optional<ChunkAddress>& after,
                                                           size_t limit, int64_t min_unix_time_s) {
  // BLOBs compare as bytes, so an 8-byte prefix sorts before every address that starts with it.
  const std::string lower_bound =
      std::max(encode_big_endian(range.first), after ? after->to_bytes() : "");
  const std::string upper_bound =
      encode_big_endian(range.get_last()) +
      std::string(ChunkAddress::kSize - sizeof(Position), static_cast<char>(0xff));
  std::vector<ChunkEntry> entries;
  RETURN_IF_ERROR(database_.for_each_row(
      "SELECT address, payload_size FROM chunks WHERE address > ? AND address <= ? "
      "AND (payment_unix_time_s = 0 OR payment_unix_time_s >= ?) ORDER BY address LIMIT ?",
      {sqlite::Blob{lower_bound}, sqlite::Blob{upper_bound}, min_unix_time_s,
       std::min<size_t>(limit, std::numeric_limits<int64_t>::max())},
      [&](const sqlite::Row& row) {
        entries.push_back({get_address(row), static_cast<uint32_t>(row.get_integer(1))});
      }));
  return entries;
}

// Returns whether the address had a record.
Result<bool> ChunkIndex::move_to_garbage(const ChunkAddress& address) {
  RETURN_IF_ERROR(
      database_.execute("REPLACE INTO garbage SELECT address, segment_id, offset, proof_size, "
                        "payload_size FROM chunks WHERE address = ?",
                        {address}));
  if (database_.get_changed_row_count() == 0) return false;
  RETURN_IF_ERROR(database_.execute("DELETE FROM chunks WHERE address = ?", {address}));
  return true;
}

}  // namespace larkspur::storage
