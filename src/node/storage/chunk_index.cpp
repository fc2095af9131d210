#include "node/storage/chunk_index.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "node/storage/index_database.hpp"

namespace larkspur::storage {
namespace {

// A read error may be transient.
constexpr int kMaxFailedVerificationCount = 3;
// A small index is verified at its opening, and so rebuilt before the node serves.
constexpr size_t kInitiallyVerifiedRowCount = 32'768;
// One request reads 64 pages in order. So listings that have read this fraction of the pages one by
// one have cost half as much as reading the whole file does.
constexpr uint64_t kPrefetchDivisor = 128;

}  // namespace

Result<std::unique_ptr<ChunkIndex>> ChunkIndex::open(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(auto database, open_index_database(path));
  auto index = std::make_unique<ChunkIndex>(std::move(database), path);
  RETURN_IF_ERROR(index->load_state());
  RETURN_IF_ERROR(index->load_summaries());
  RETURN_IF_ERROR(index->verify_leaves(kInitiallyVerifiedRowCount));
  index->verification_cursor_ = 0;
  index->update_totals();
  return index;
}

template <typename T>
Result<T> ChunkIndex::note_corruption(Result<T> result) {
  has_wrong_rows_ |= !result && result.error().code == ErrorCode::kCorruptData;
  return result;
}

Result<std::optional<RecordLocation>> ChunkIndex::find_record(const ChunkAddress& address) {
  ASSIGN_OR_RETURN(const auto rows, list_records({.range = {address.get_prefix(), 64}}));
  const auto row = std::ranges::find(rows, address, &RecordLocation::address);
  return row == rows.end() ? std::nullopt : std::optional(*row);
}

Result<std::vector<RecordLocation>> ChunkIndex::list_records(const RowQuery& query) {
  const std::scoped_lock lock(mutex_);
  return note_corruption(select_listed_rows(query));
}

Result<std::vector<ChunkEntry>> ChunkIndex::list_chunks(const RowQuery& query) {
  if (is_prefetch_due()) prefetch_once();
  ASSIGN_OR_RETURN(const auto rows, list_records(query));
  std::vector<ChunkEntry> entries(rows.size());
  std::ranges::transform(rows, entries.begin(), &RecordLocation::get_entry);
  return entries;
}

Result<RangeSummary> ChunkIndex::summarize_range(AddressRange range) {
  const std::scoped_lock lock(mutex_);
  if (std::optional<RangeSummary> summary = ranges_.get_tree().find_summary(range)) {
    for (const auto& [address, location] : hidden_records_) {
      if (range.contains(address.get_prefix()))
        *summary -= RangeSummary::from_entry(location.get_entry());
    }
    return *summary;
  }
  ASSIGN_OR_RETURN(const auto rows, note_corruption(select_listed_rows({.range = range})));
  RangeSummary summary;
  for (const RecordLocation& row : rows) summary += RangeSummary::from_entry(row.get_entry());
  return summary;
}

SegmentSummaryMap ChunkIndex::list_segments() {
  const std::scoped_lock lock(mutex_);
  SegmentSummaryMap segments = segments_.get_segments();
  for (const auto& [address, location] : hidden_records_)
    segments[location.segment_id].record_bytes -= location.get_record_size();
  return segments;
}

bool ChunkIndex::is_built() {
  const std::scoped_lock lock(mutex_);
  return is_built_;
}

Result<> ChunkIndex::load_records(std::span<const RecordLocation> locations) {
  const std::scoped_lock lock(mutex_);
  return run_transaction([&]() -> Result<> {
    // A crash must not leave a part of the records in an index that counts as built.
    RETURN_IF_ERROR(database_.execute("UPDATE index_state SET is_built = 0"));
    is_built_ = false;
    for (const RecordLocation& location : locations) RETURN_IF_ERROR(insert_row(location));
    return {};
  });
}

Result<> ChunkIndex::finish_build(const std::map<SegmentId, uint64_t>& indexed_sizes) {
  const std::scoped_lock lock(mutex_);
  RETURN_IF_ERROR(run_durable_transaction([&] {
    for (const auto& [id, size] : indexed_sizes) segments_.change_segment(id).indexed_size = size;
    return database_.execute("UPDATE index_state SET is_built = 1");
  }));
  is_built_ = true;
  return {};
}

Result<> ChunkIndex::add_records(SegmentId segment_id, uint64_t indexed_size,
                                 const std::vector<RecordLocation>& locations) {
  const std::scoped_lock lock(mutex_);
  RETURN_IF_ERROR(delete_hidden_rows());
  return run_transaction([&]() -> Result<> {
    segments_.change_segment(segment_id).indexed_size = indexed_size;
    for (const RecordLocation& location : locations) {
      RETURN_IF_ERROR(move_to_garbage(location.address));
      RETURN_IF_ERROR(insert_row(location));
    }
    return {};
  });
}

Result<> ChunkIndex::remove_record(const RecordLocation& location) {
  const std::scoped_lock lock(mutex_);
  return run_durable_transaction([&] { return move_to_garbage(location.address); });
}

Result<> ChunkIndex::remove_segment(SegmentId id) {
  const std::scoped_lock lock(mutex_);
  RETURN_IF_ERROR(delete_hidden_rows());
  return run_transaction([&] {
    segments_.remove_segment(id);
    return Result<>();
  });
}

Result<> ChunkIndex::save_checks(const std::map<SegmentId, SegmentCheck>& checks) {
  const std::scoped_lock lock(mutex_);
  RETURN_IF_ERROR(delete_hidden_rows());
  return run_transaction([&] {
    for (const auto& [id, check] : checks) segments_.change_segment(id).check = check;
    return Result<>();
  });
}

void ChunkIndex::hide_record(const RecordLocation& location) {
  const std::scoped_lock lock(mutex_);
  if (!hidden_records_.emplace(location.address, location).second) return;
  hidden_summary_ += RangeSummary::from_entry(location.get_entry());
  update_totals();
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

void ChunkIndex::set_unlogged_damage(std::string entries) {
  const std::scoped_lock lock(mutex_);
  unlogged_damage_ = std::move(entries);
}

std::string ChunkIndex::get_unlogged_damage() {
  const std::scoped_lock lock(mutex_);
  return unlogged_damage_;
}

// Release 0.4.0 keeps this row, whereas it would take a further table or column for damage.
std::optional<uint64_t> ChunkIndex::find_list_checksum() {
  const std::scoped_lock lock(mutex_);
  return database_.query_integer("SELECT checksum FROM segment_summaries WHERE id = 0")
      .value_or(std::nullopt);
}

Result<> ChunkIndex::save_list_checksum(uint64_t checksum) {
  if (find_list_checksum() == checksum) return {};
  const std::scoped_lock lock(mutex_);
  return run_transaction([&] {
    return database_.execute("REPLACE INTO segment_summaries VALUES (0, 0, 0, 0, ?)", {checksum});
  });
}

Result<std::vector<RecordLocation>> ChunkIndex::list_garbage() {
  const std::scoped_lock lock(mutex_);
  std::vector<RecordLocation> locations;
  RETURN_IF_ERROR(database_.for_each_row("SELECT * FROM garbage", {}, [&](const sqlite::Row& row) {
    locations.push_back(decode_row(row));
  }));
  return locations;
}

Result<> ChunkIndex::forget_garbage(const RecordLocation& location) {
  const std::scoped_lock lock(mutex_);
  return run_transaction([&] {
    return database_.execute("DELETE FROM garbage WHERE segment_id = ? AND offset = ?",
                             {std::to_underlying(location.segment_id), location.offset});
  });
}

Result<ChunkIndex::VerifiedRows> ChunkIndex::verify_next_rows() {
  const std::scoped_lock lock(mutex_);
  Result<VerifiedRows> verified = note_corruption(verify_leaves(kRowBatchSize));
  failed_verification_count_ = verified ? 0 : failed_verification_count_ + 1;
  return verified;
}

bool ChunkIndex::is_corrupt() {
  const std::scoped_lock lock(mutex_);
  return has_wrong_rows_ || database_.has_reported_corruption() ||
         failed_verification_count_ >= kMaxFailedVerificationCount;
}

bool ChunkIndex::is_prefetch_due() {
  const std::scoped_lock lock(mutex_);
  return ranges_.get_first_use_count() >=
         std::max<uint64_t>(chunk_count_ / kPrefetchDivisor, kInitiallyVerifiedRowCount);
}

void ChunkIndex::prefetch_once() {
  if (has_prefetched_.exchange(true)) return;
  if (auto file = File::open(path_, FileAccess::kRead))
    prefetch_index_file(prefetched_file_.emplace(*std::move(file)));
}

Result<> ChunkIndex::load_state() {
  int row_count = 0;
  RETURN_IF_ERROR(
      database_.for_each_row("SELECT * FROM index_state", {}, [&](const sqlite::Row& row) {
        ++row_count;
        is_built_ = row.get_integer(0) == 1;
        unlogged_damage_ = stored_unlogged_damage_ = row.get_bytes(1);
      }));
  if (row_count == 1) return {};
  return make_error(ErrorCode::kCorruptData, "index_state has {} rows, expected 1", row_count);
}

Result<> ChunkIndex::load_summaries() {
  ASSIGN_OR_RETURN(const bool are_segments_valid, segments_.load_segments());
  ASSIGN_OR_RETURN(const bool are_leaves_valid, ranges_.load_leaves());
  uint64_t checksum = 0;
  for (const auto& [id, segment] : segments_.get_segments()) checksum += segment.row_checksum;
  if (are_segments_valid && are_leaves_valid &&
      checksum == ranges_.get_tree().get_totals().checksum)
    return {};
  spdlog::info("computing the summaries of the chunk index");
  prefetch_once();
  return compute_summaries();
}

// After an interruption the checksums differ, so the next opening begins again.
Result<> ChunkIndex::compute_summaries() {
  RETURN_IF_ERROR(ranges_.delete_leaves());
  SegmentSummaryMap sums;
  RETURN_IF_ERROR(visit_all_rows(database_, [&](std::span<const RecordLocation> rows) -> Result<> {
    for (const RecordLocation& row : rows) {
      SegmentSummary& sum = sums[row.segment_id];
      sum.record_bytes += row.get_record_size();
      sum.row_checksum += compute_row_checksum(row);
      ranges_.add_change(row, RowChange::kInsertion);
    }
    RETURN_IF_ERROR(database_.run_transaction([&] { return ranges_.write_changes(); }));
    ranges_.finish_changes(/*is_committed=*/true);
    return ranges_.split_leaves();
  }));
  return segments_.rewrite_summaries(std::move(sums));
}

Result<std::vector<RecordLocation>> ChunkIndex::select_listed_rows(RowQuery query) {
  const size_t limit = query.limit;
  if (limit == 0) return {};
  query.limit += std::min(hidden_records_.size(), SIZE_MAX - limit);
  ASSIGN_OR_RETURN(auto rows, select_rows(database_, query));
  RETURN_IF_ERROR(ranges_.ensure_verified(
      std::max(query.range.first, query.after ? query.after->get_prefix() : 0),
      rows.size() == query.limit ? rows.back().address.get_prefix() : query.range.get_last(),
      query.min_unix_time_s == 0 ? rows : std::span<const RecordLocation>()));
  std::erase_if(rows,
                [&](const RecordLocation& row) { return hidden_records_.contains(row.address); });
  rows.resize(std::min(rows.size(), limit));
  return rows;
}

Result<ChunkIndex::VerifiedRows> ChunkIndex::verify_leaves(size_t min_row_count) {
  Position cursor = verification_cursor_;
  VerifiedRows verified{.is_first = cursor == 0};
  while (!verified.is_last && verified.rows.size() < min_row_count) {
    const SummaryTree::Leaf leaf = ranges_.get_tree().find_leaf(cursor);
    ASSIGN_OR_RETURN(const auto rows, ranges_.verify_leaf(leaf));
    for (const RecordLocation& row : rows) {
      prefixes_.add_prefix(row.address.get_prefix());
      if (!hidden_records_.contains(row.address)) verified.rows.push_back(row);
    }
    last_filtered_prefix_ = std::max<Position>(last_filtered_prefix_, leaf.range.get_last());
    cursor = leaf.range.get_last() + 1;
    verified.is_last = cursor == 0;
  }
  verification_cursor_ = cursor;
  return verified;
}

Result<> ChunkIndex::run_transaction(const std::function<Result<>()>& body) {
  const bool has_damage_changed = unlogged_damage_ != stored_unlogged_damage_;
  const Result<> result = database_.run_transaction([&]() -> Result<> {
    RETURN_IF_ERROR(body());
    RETURN_IF_ERROR(ranges_.write_changes());
    RETURN_IF_ERROR(segments_.write_changes());
    if (!has_damage_changed) return {};
    return database_.execute("UPDATE index_state SET unlogged_damage = ?",
                             {sqlite::Blob{unlogged_damage_}});
  });
  ranges_.finish_changes(result.has_value());
  segments_.finish_changes(result.has_value());
  RETURN_IF_ERROR(result);
  if (has_damage_changed) stored_unlogged_damage_ = unlogged_damage_;
  update_totals();
  // A leaf that stays too large is only slower, and its next change splits it.
  std::ignore = note_corruption(ranges_.split_leaves());
  return {};
}

Result<> ChunkIndex::run_durable_transaction(const std::function<Result<>()>& body) {
  RETURN_IF_ERROR(database_.execute_script("PRAGMA synchronous = FULL"));
  Result<> result = run_transaction(body);
  RETURN_IF_ERROR(database_.execute_script("PRAGMA synchronous = NORMAL"));
  return result;
}

void ChunkIndex::add_change(const RecordLocation& location, RowChange change) {
  ranges_.add_change(location, change);
  segments_.add_change(location, change);
}

void ChunkIndex::update_totals() {
  const RangeSummary& summary = ranges_.get_tree().get_totals().summary;
  chunk_count_ = summary.chunk_count - hidden_summary_.chunk_count;
  byte_count_ = summary.byte_count - hidden_summary_.byte_count;
}

Result<> ChunkIndex::insert_row(const RecordLocation& location) {
  RETURN_IF_ERROR(database_.execute(
      "INSERT OR IGNORE INTO chunks VALUES (?, ?, ?, ?, ?, ?)",
      {location.address, std::to_underlying(location.segment_id), location.offset,
       location.proof_size, location.payload_size, location.payment_unix_time_s}));
  if (database_.get_changed_row_count() > 0) add_change(location, RowChange::kInsertion);
  prefixes_.add_prefix(location.address.get_prefix());
  return {};
}

Result<> ChunkIndex::delete_row(const ChunkAddress& address) {
  return database_.for_each_row(
      "DELETE FROM chunks WHERE address = ? RETURNING *", {address},
      [&](const sqlite::Row& row) { add_change(decode_row(row), RowChange::kDeletion); });
}

Result<> ChunkIndex::move_to_garbage(const ChunkAddress& address) {
  RETURN_IF_ERROR(
      database_.execute("REPLACE INTO garbage SELECT address, segment_id, offset, proof_size, "
                        "payload_size FROM chunks WHERE address = ?",
                        {address}));
  return database_.get_changed_row_count() == 0 ? Result<>() : delete_row(address);
}

Result<> ChunkIndex::delete_hidden_rows() {
  if (hidden_records_.empty()) return {};
  // The commit updates the totals, in which these rows must not be subtracted twice.
  const RangeSummary summary = std::exchange(hidden_summary_, {});
  Result<> result = run_transaction([&]() -> Result<> {
    for (const auto& [address, location] : hidden_records_) {
      RETURN_IF_ERROR(delete_row(address));
      // A record that the hidden one has replaced may be intact.
      RETURN_IF_ERROR(database_.for_each_row("DELETE FROM garbage WHERE address = ? RETURNING *",
                                             {address}, [&](const sqlite::Row& row) {
                                               const SegmentId id = decode_row(row).segment_id;
                                               if (segments_.get_segments().contains(id))
                                                 segments_.change_segment(id).check.is_complete =
                                                     false;
                                             }));
    }
    return {};
  });
  if (result) {
    hidden_records_.clear();
  } else {
    hidden_summary_ = summary;
  }
  return result;
}

}  // namespace larkspur::storage
