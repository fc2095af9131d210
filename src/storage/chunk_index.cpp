#include "storage/chunk_index.hpp"

#include <algorithm>
#include <limits>
#include <utility>

#include "storage/index_database.hpp"

namespace larkspur::storage {
namespace {

// A read error may be transient.
constexpr int kMaxFailedVerificationCount = 3;

ChunkAddress get_address(const sqlite::Row& row) {
  return ChunkAddress::from_bytes(row.get_bytes(0)).value_or(ChunkAddress{});
}

RecordLocation get_location(const sqlite::Row& row) {
  return {get_address(row), static_cast<SegmentId>(row.get_integer(1)),
          static_cast<uint64_t>(row.get_integer(2)), static_cast<uint32_t>(row.get_integer(3)),
          static_cast<uint32_t>(row.get_integer(4))};
}

void add_record_size(std::map<SegmentId, int64_t>& sizes, const RecordLocation& location,
                     int sign) {
  sizes[location.segment_id] += sign * static_cast<int64_t>(location.get_record_size());
}

}  // namespace

Result<std::unique_ptr<ChunkIndex>> ChunkIndex::open(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(auto database, open_index_database(path));
  auto index = std::make_unique<ChunkIndex>(std::move(database));
  RETURN_IF_ERROR(
      index->database_.for_each_row("SELECT * FROM chunks", {}, [&](const sqlite::Row& row) {
        const RecordLocation location = get_location(row);
        index->prefixes_.add_prefix(location.address.get_prefix());
        add_record_size(index->record_sizes_, location, 1);
      }));
  RETURN_IF_ERROR(index->load_totals());
  return index;
}

ChunkIndex::ChunkIndex(sqlite::Database database)
    : database_(std::move(database)), summaries_([this](AddressRange range, size_t limit) {
        return select_entries(range, std::nullopt, limit, 0);
      }) {}

Result<std::optional<RecordLocation>> ChunkIndex::find_record(const ChunkAddress& address) {
  const std::scoped_lock lock(mutex_);
  ASSIGN_OR_RETURN(const auto locations,
                   select_locations("SELECT * FROM chunks WHERE address = ?", {address}));
  if (locations.empty() || hidden_records_.contains(address)) return std::nullopt;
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

Result<std::vector<RecordLocation>> ChunkIndex::find_records(const RecordFilter& filter) {
  const std::scoped_lock lock(mutex_);
  std::vector<RecordLocation> locations;
  RETURN_IF_ERROR(database_.for_each_row("SELECT * FROM chunks", {}, [&](const sqlite::Row& row) {
    const RecordLocation location = get_location(row);
    if (filter(location) && !hidden_records_.contains(location.address))
      locations.push_back(location);
  }));
  return locations;
}

Result<> ChunkIndex::add_records(SegmentId segment_id, uint64_t indexed_size,
                                 const std::vector<RecordLocation>& locations) {
  const std::scoped_lock lock(mutex_);
  RETURN_IF_ERROR(delete_hidden_rows());
  RangeSummary added;
  RETURN_IF_ERROR(run_transaction([&]() -> Result<> {
    RETURN_IF_ERROR(
        database_.execute("INSERT INTO segments VALUES (?1, ?2, ?2) ON CONFLICT DO UPDATE "
                          "SET checksum = checksum - indexed_size + ?2, indexed_size = ?2",
                          {std::to_underlying(segment_id), indexed_size}));
    for (const RecordLocation& location : locations) {
      ASSIGN_OR_RETURN(const bool is_replacement, move_to_garbage(location.address));
      RETURN_IF_ERROR(
          change_row("INSERT INTO chunks VALUES (?, ?, ?, ?, ?, ?) RETURNING *",
                     {location.address, std::to_underlying(segment_id), location.offset,
                      location.proof_size, location.payload_size, location.payment_unix_time_s},
                     1));
      summaries_.invalidate_address(location.address);
      prefixes_.add_prefix(location.address.get_prefix());
      if (!is_replacement) added += RangeSummary{1, location.payload_size};
    }
    return {};
  }));
  chunk_count_ += added.chunk_count;
  byte_count_ += added.byte_count;
  return {};
}

void ChunkIndex::hide_record(const RecordLocation& location) {
  const std::scoped_lock lock(mutex_);
  if (!hidden_records_.emplace(location.address, location).second) return;
  summaries_.invalidate_address(location.address);
  --chunk_count_;
  byte_count_ -= location.payload_size;
}

Result<> ChunkIndex::remove_hidden_records() {
  const std::scoped_lock lock(mutex_);
  return delete_hidden_rows();
}

uint64_t ChunkIndex::get_hidden_size() {
  const std::scoped_lock lock(mutex_);
  uint64_t size = 0;
  for (const auto& [address, location] : hidden_records_) size += location.get_record_size();
  return size;
}

Result<std::map<SegmentId, int64_t>> ChunkIndex::sum_record_sizes() {
  const std::scoped_lock lock(mutex_);
  ASSIGN_OR_RETURN(const auto garbage, select_locations("SELECT * FROM garbage", {}));
  auto sizes = record_sizes_;
  for (const RecordLocation& location : garbage) add_record_size(sizes, location, 1);
  for (const auto& [address, location] : hidden_records_) add_record_size(sizes, location, -1);
  return sizes;
}

Result<> ChunkIndex::remove_record(const RecordLocation& location) {
  const std::scoped_lock lock(mutex_);
  RETURN_IF_ERROR(database_.execute_script("PRAGMA synchronous = FULL"));
  bool was_listed = false;
  Result<> result = run_transaction([&]() -> Result<> {
    ASSIGN_OR_RETURN(was_listed, move_to_garbage(location.address));
    return {};
  });
  if (result && was_listed) {
    summaries_.invalidate_address(location.address);
    --chunk_count_;
    byte_count_ -= location.payload_size;
  }
  RETURN_IF_ERROR(database_.execute_script("PRAGMA synchronous = NORMAL"));
  return result;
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
    const std::map<SegmentId, uint64_t>& file_sizes,
    const std::function<void(const RecordLocation&)>& visit,
    const std::function<void()>& prepare_removal) {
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
  if (lost_ids.empty()) return retained_sizes;
  const auto has_records = [&](int64_t id) {
    return record_sizes_[static_cast<SegmentId>(id)] > 0;
  };
  if (std::ranges::any_of(lost_ids, has_records)) {
    RETURN_IF_ERROR(database_.for_each_row("SELECT * FROM chunks", {}, [&](const sqlite::Row& row) {
      const RecordLocation location = get_location(row);
      if (!retained_sizes.contains(location.segment_id)) visit(location);
    }));
    prepare_removal();
  }
  RETURN_IF_ERROR(database_.run_transaction([&]() -> Result<> {
    for (const int64_t id : lost_ids) {
      RETURN_IF_ERROR(database_.execute("DELETE FROM segments WHERE id = ?", {id}));
    }
    // A replaced record is the last copy once its replacement is lost.
    RETURN_IF_ERROR(database_.execute(
        "DELETE FROM garbage WHERE EXISTS (SELECT 1 FROM chunks WHERE address = garbage.address "
        "AND segment_id NOT IN (SELECT id FROM segments))"));
    return database_.execute(
        "DELETE FROM chunks WHERE segment_id NOT IN (SELECT id FROM segments)");
  }));
  for (const int64_t id : lost_ids) record_sizes_.erase(static_cast<SegmentId>(id));
  if (database_.get_changed_row_count() > 0) RETURN_IF_ERROR(load_totals());
  // A shortened segment must not look like a new one, whose end may be torn.
  for (const int64_t id : lost_ids) {
    if (!file_sizes.contains(static_cast<SegmentId>(id))) continue;
    RETURN_IF_ERROR(database_.execute("INSERT INTO segments VALUES (?, 0, 0)", {id}));
    retained_sizes[static_cast<SegmentId>(id)] = 0;
  }
  return retained_sizes;
}

Result<> ChunkIndex::load_totals() {
  verifier_ = {};
  summaries_.invalidate_all();
  ASSIGN_OR_RETURN(const RangeSummary total, summaries_.summarize_range({}));
  chunk_count_ = total.chunk_count;
  byte_count_ = total.byte_count;
  return {};
}

void ChunkIndex::verify_next_rows() {
  const std::scoped_lock lock(mutex_);
  failed_verification_count_ =
      verifier_.verify_next_rows(database_) ? 0 : failed_verification_count_ + 1;
}

bool ChunkIndex::is_corrupt() {
  const std::scoped_lock lock(mutex_);
  return database_.has_reported_corruption() ||
         failed_verification_count_ >= kMaxFailedVerificationCount;
}

Result<std::vector<RecordLocation>> ChunkIndex::select_locations(
    std::string_view sql, const sqlite::Parameters& parameters) {
  std::vector<RecordLocation> locations;
  RETURN_IF_ERROR(database_.for_each_row(
      sql, parameters, [&](const sqlite::Row& row) { locations.push_back(get_location(row)); }));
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
       std::min<size_t>(limit, std::numeric_limits<int32_t>::max()) + hidden_records_.size()},
      [&](const sqlite::Row& row) {
        const ChunkAddress address = get_address(row);
        if (entries.size() < limit && !hidden_records_.contains(address))
          entries.push_back({address, static_cast<uint32_t>(row.get_integer(1))});
      }));
  return entries;
}

Result<> ChunkIndex::run_transaction(const std::function<Result<>()>& body) {
  IndexVerifier previous_verifier = verifier_;
  Result<> result = database_.run_transaction(body);
  if (!result) verifier_ = std::move(previous_verifier);
  for (const auto& [id, change] : std::exchange(record_size_changes_, {})) {
    if (result) record_sizes_[id] += change;
  }
  return result;
}

Result<> ChunkIndex::change_row(std::string_view sql, const sqlite::Parameters& parameters,
                                int sign) {
  int64_t segment_id = 0;
  int64_t checksum = 0;
  RETURN_IF_ERROR(database_.for_each_row(sql, parameters, [&](const sqlite::Row& row) {
    segment_id = row.get_integer(1);
    checksum = sign * compute_row_checksum(row);
    verifier_.record_change(row.get_bytes(0), checksum);
    add_record_size(record_size_changes_, get_location(row), sign);
  }));
  return database_.execute("UPDATE segments SET checksum = checksum + ? WHERE id = ?",
                           {checksum, segment_id});
}

Result<> ChunkIndex::delete_row(const ChunkAddress& address) {
  return change_row("DELETE FROM chunks WHERE address = ? RETURNING *", {address}, -1);
}

Result<> ChunkIndex::delete_hidden_rows() {
  if (hidden_records_.empty()) return {};
  RETURN_IF_ERROR(run_transaction([&]() -> Result<> {
    for (const auto& [address, location] : hidden_records_) {
      RETURN_IF_ERROR(delete_row(address));
      // A record that the hidden one has replaced may be intact.
      RETURN_IF_ERROR(database_.execute("DELETE FROM garbage WHERE address = ?", {address}));
    }
    return {};
  }));
  hidden_records_.clear();
  return {};
}

// Returns whether the address had a record.
Result<bool> ChunkIndex::move_to_garbage(const ChunkAddress& address) {
  RETURN_IF_ERROR(
      database_.execute("REPLACE INTO garbage SELECT address, segment_id, offset, proof_size, "
                        "payload_size FROM chunks WHERE address = ?",
                        {address}));
  if (database_.get_changed_row_count() == 0) return false;
  RETURN_IF_ERROR(delete_row(address));
  return true;
}

}  // namespace larkspur::storage
