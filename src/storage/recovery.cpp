#include "storage/recovery.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "storage/damage_analyzer.hpp"

namespace larkspur::storage {
namespace {

constexpr size_t kRecordsPerTransaction = 8192;
// A bad sector delays writes, so the updates between two scans of it double up to this number.
constexpr uint64_t kMaxRetryUpdateCount = 256;
// Bounds the memory of the DamageLog, and the queries of `leave`, if a whole store is deleted.
constexpr size_t kMaxLoggedRecordCount = 8192;

// Indexes the rest of one segment. Damage may be transient, so the indexed size advances only if
// the index or the log has each record below it.
class SegmentIndexer {
 public:
  SegmentIndexer(ChunkIndex& index, const SegmentDirectory& segments, DamageLog& log, SegmentId id,
                 DamageAnalyzer::Range range)
      : index_(index),
        segments_(segments),
        log_(log),
        id_(id),
        range_(range),
        analyzer_(segments, log, id, range) {}

  Result<> index_records() {
    ASSIGN_OR_RETURN(garbage_, index_.list_garbage());
    RETURN_IF_ERROR(segments_.scan_segment(
        id_, range_.start_offset,
        [this](const RecordLocation& location) { return add_record(location); },
        [this](uint64_t offset, const Result<std::string_view>& block) {
          if (!block) note_read_error(offset, block.error());
          analyzer_.add_rejected_block(offset, block);
        }));
    log_.add_records(corrupt_locations_);
    const bool is_accounted =
        !has_read_error_ && !has_unidentified_block() && get_guessed_addresses().empty();
    return commit_records(is_accounted ? range_.file_size : range_.indexed_size);
  }

  bool has_read_error() const { return has_read_error_; }
  bool has_unidentified_block() const { return analyzer_.has_unidentified_block(); }
  bool has_corrupt_record() const {
    return !corrupt_locations_.empty() || !get_guessed_addresses().empty();
  }
  const std::vector<ChunkAddress>& get_guessed_addresses() const {
    return analyzer_.get_guessed_addresses();
  }

 private:
  Result<> add_record(const RecordLocation& location) {
    analyzer_.add_record(location);
    if (locations_.size() == kRecordsPerTransaction)
      RETURN_IF_ERROR(commit_records(range_.indexed_size));
    ASSIGN_OR_RETURN(const bool is_admitted, admit_record(location));
    if (is_admitted) locations_.push_back(location);
    return {};
  }

  // Returns whether the index must add a scanned record. A payload is read only if it may be torn,
  // was rejected before or would replace another copy: the scrubber verifies the others.
  Result<bool> admit_record(const RecordLocation& location) {
    ASSIGN_OR_RETURN(const auto listed_copy, index_.find_record(location.address));
    if (listed_copy == location || std::ranges::count(garbage_, location) > 0) return false;
    if (!may_be_torn(location.offset, range_.file_size) && !listed_copy &&
        location.offset >= range_.indexed_size && !log_.find_record(id_, location.offset))
      return true;
    const auto chunk = segments_.read_chunk(location);
    if (chunk) return true;
    if (chunk.error().code != ErrorCode::kCorruptData) {
      note_read_error(location.offset, chunk.error());
      // Each later read verifies the record.
      return !listed_copy;
    }
    if (!listed_copy) corrupt_locations_.push_back(location);
    // A corrupt record may become intact, so only a verified copy permits its erasure.
    if (listed_copy && segments_.read_chunk(*listed_copy)) {
      if (const auto erased = segments_.erase_record(location); !erased)
        spdlog::warn("cannot erase a corrupt copy of chunk {}: {}", location.address.to_hex(),
                     erased.error().message);
    }
    return false;
  }

  void note_read_error(uint64_t offset, const Error& error) {
    spdlog::warn("offset {}: {}", offset, error.message);
    has_read_error_ = true;
  }

  Result<> commit_records(uint64_t size) {
    // A scan that finds nothing must succeed on a full disk.
    if (locations_.empty() && size == range_.indexed_size) return {};
    return index_.add_records(id_, size, std::exchange(locations_, {}));
  }

  ChunkIndex& index_;
  const SegmentDirectory& segments_;
  DamageLog& log_;
  SegmentId id_;
  DamageAnalyzer::Range range_;
  DamageAnalyzer analyzer_;
  bool has_read_error_ = false;
  std::vector<RecordLocation> corrupt_locations_;
  std::vector<RecordLocation> garbage_;
  std::vector<RecordLocation> locations_;
};

// As ChunkIndex::retain_segments, but first adds the records that the files lack to `log`.
Result<std::map<SegmentId, uint64_t>> retain_segments(
    ChunkIndex& index, const std::map<SegmentId, uint64_t>& file_sizes, DamageLog& log) {
  std::vector<RecordLocation> entries;
  std::map<SegmentId, uint64_t> required_sizes;
  const auto visit = [&](const RecordLocation& location) {
    const SegmentId id = location.segment_id;
    const uint64_t end = location.offset + location.get_record_size();
    if ((file_sizes.contains(id) && file_sizes.at(id) >= end) ||
        log.find_record(id, location.offset))
      return;
    if (log.get_records().size() + entries.size() < kMaxLoggedRecordCount) {
      entries.push_back(location);
    } else {
      required_sizes[id] = std::max(required_sizes[id], end);
    }
  };
  return index.retain_segments(file_sizes, visit, [&] {
    for (const auto& [id, size] : required_sizes)
      entries.push_back(DamageLog::make_segment_entry(id, size));
    log.add_records(entries);
  });
}

Result<> update_index(ChunkIndex& index, const SegmentDirectory& segments, DamageLog& log) {
  ASSIGN_OR_RETURN(const auto file_sizes, segments.list_segments());
  ASSIGN_OR_RETURN(auto indexed_sizes, retain_segments(index, file_sizes, log));
  // These rows tell a rebuild, also an interrupted one, from the first write to a new segment.
  if (indexed_sizes.empty()) {
    for (const auto& [id, file_size] : file_sizes)
      RETURN_IF_ERROR(index.add_records(id, indexed_sizes[id], {}));
  }
  // The index lags behind the holes after a crash on a full disk, or if it is an older copy.
  std::map<SegmentId, std::map<uint64_t, uint64_t>> extents_by_segment;
  for (const auto& [id, indexed_size] : indexed_sizes) {
    if (auto extents = segments.list_extents(id)) extents_by_segment[id] = *std::move(extents);
  }
  RETURN_IF_ERROR(hide_erased_records(index, segments, log, [&](const RecordLocation& location) {
    const auto& extents = extents_by_segment[location.segment_id];
    const auto extent = extents.lower_bound(location.offset + location.get_record_size());
    return extent == extents.end() || extent->second > location.offset;
  }));
  for (const auto& [id, file_size] : file_sizes) {
    const bool is_new_segment = !indexed_sizes.contains(id);
    if (indexed_sizes[id] == file_size) continue;
    spdlog::info("indexing {} bytes of segment {:016x}", file_size - indexed_sizes[id],
                 std::to_underlying(id));
    RETURN_IF_ERROR(
        SegmentIndexer(index, segments, log, id,
                       {indexed_sizes[id], indexed_sizes[id], file_size, is_new_segment})
            .index_records());
  }
  return {};
}

Result<std::unique_ptr<ChunkIndex>> open_empty_index(const std::filesystem::path& index_path) {
  for (const std::string& path : {index_path.string() + "-wal", index_path.string()}) {
    std::error_code error;
    std::filesystem::remove(path, error);
    if (error) return make_system_error(error.value(), fmt::format("cannot delete '{}'", path));
  }
  return ChunkIndex::open(index_path);
}

}  // namespace

Result<std::unique_ptr<ChunkIndex>> recover_index(const std::filesystem::path& index_path,
                                                  const SegmentDirectory& segments,
                                                  DamageLog& log) {
  using enum ErrorCode;
  auto index = ChunkIndex::open(index_path);
  if (!index && (index.error().code == kUnsupportedVersion || index.error().code == kBusy))
    return index;
  // SQLite reports damage with almost any code, such as that of a read-only database.
  if (!index && index.error().code != kDiskFull) {
    spdlog::warn("rebuilding the chunk index: {}", index.error().message);
    index = open_empty_index(index_path);
  }
  const Result<> updated =
      index ? update_index(**index, segments, log) : std::unexpected(index.error());
  if (updated) return index;
  if (index && updated.error().code != kDiskFull) return std::unexpected(updated.error());
  spdlog::warn("keeping the chunk index in memory until the next start: {}",
               updated.error().message);
  ASSIGN_OR_RETURN(auto memory_index, ChunkIndex::open(":memory:"));
  RETURN_IF_ERROR(update_index(*memory_index, segments, log));
  return memory_index;
}

Result<SegmentFollower::Change> SegmentFollower::update_index(ChunkIndex& index,
                                                              const SegmentDirectory& segments,
                                                              size_t max_ambiguous_count,
                                                              DamageLog& log) {
  ASSIGN_OR_RETURN(auto file_sizes, segments.list_segments());
  const uint64_t previous_count = index.get_chunk_count();
  ASSIGN_OR_RETURN(auto indexed_sizes, retain_segments(index, file_sizes, log));
  const uint64_t retained_count = index.get_chunk_count();
  ASSIGN_OR_RETURN(auto record_sizes, index.sum_record_sizes());
  missing_segment_count_ = log.count_missing_segments(file_sizes);
  std::erase_if(states_, [&](const auto& entry) { return !file_sizes.contains(entry.first); });
  for (const auto& [id, file_size] : file_sizes) {
    const auto time = segments.get_status(id).value_or(platform::FileStatus{}).change_time;
    const SegmentVersion version{file_size, {time.seconds, time.nanoseconds}, record_sizes[id]};
    SegmentState& state = states_[id];
    const bool has_changed = std::exchange(state.version, version) != version;
    state.update_count = has_changed ? 0 : state.update_count + 1;
    const bool is_due =
        state.coverage == Coverage::kAmbiguous ? max_ambiguous_count > 0 : state.is_retry_due();
    if (!has_changed && !is_due) continue;
    const auto coverage =
        index_segment(index, segments, id, version, indexed_sizes[id], max_ambiguous_count, log);
    if (!coverage)
      spdlog::warn("cannot index segment {:016x}: {}", std::to_underlying(id),
                   coverage.error().message);
    state.coverage = coverage.value_or(Coverage::kUnreadable);
  }
  const uint64_t chunk_count = index.get_chunk_count();
  return Change{previous_count - std::min(previous_count, chunk_count),
                chunk_count - retained_count};
}

size_t SegmentFollower::count_unreadable_segments() const {
  return missing_segment_count_ +
         std::ranges::count(states_, Coverage::kUnreadable,
                            [](const auto& entry) { return entry.second.coverage; });
}

std::vector<ChunkAddress> SegmentFollower::list_guessed_addresses() const {
  std::vector<ChunkAddress> addresses;
  for (const auto& [id, state] : states_)
    std::ranges::copy(state.guessed_addresses, std::back_inserter(addresses));
  return addresses;
}

bool SegmentFollower::SegmentState::is_retry_due() const {
  // A write within one clock tick of the previous one leaves the change time as it is.
  if (coverage == Coverage::kComplete) return update_count == 1;
  return std::has_single_bit(update_count) ||
         (coverage == Coverage::kUnreadable && update_count % kMaxRetryUpdateCount == 0);
}

Result<SegmentFollower::Coverage> SegmentFollower::index_segment(
    ChunkIndex& index, const SegmentDirectory& segments, SegmentId id,
    const SegmentVersion& version, uint64_t indexed_size, size_t& max_ambiguous_count,
    DamageLog& log) {
  Coverage coverage = Coverage::kIncomplete;
  states_[id].guessed_addresses.clear();
  if (indexed_size == version.file_size) {
    ASSIGN_OR_RETURN(const auto data_bytes, segments.count_data_bytes(id));
    if (std::cmp_less_equal(data_bytes.second, version.record_bytes)) return Coverage::kComplete;
    if (std::cmp_less_equal(data_bytes.first, version.record_bytes)) {
      if (max_ambiguous_count == 0) return Coverage::kAmbiguous;
      --max_ambiguous_count;
      coverage = Coverage::kComplete;
    }
  }
  SegmentIndexer indexer(index, segments, log, id, {0, indexed_size, version.file_size});
  RETURN_IF_ERROR(indexer.index_records());
  states_[id].guessed_addresses = indexer.get_guessed_addresses();
  if (indexer.has_unidentified_block()) return Coverage::kUnreadable;
  return indexer.has_corrupt_record() || indexer.has_read_error() ? Coverage::kIncomplete
                                                                  : coverage;
}

Result<std::vector<RecordLocation>> hide_erased_records(ChunkIndex& index,
                                                        const SegmentDirectory& segments,
                                                        DamageLog& log,
                                                        const RecordFilter& is_suspect) {
  ASSIGN_OR_RETURN(auto locations, index.find_records(is_suspect));
  std::ranges::sort(locations, {}, [](const RecordLocation& location) {
    return std::pair(location.segment_id, location.offset);
  });
  std::vector<RecordLocation> hidden_locations;
  std::optional<SegmentId> unreadable_id;  // Each bad sector can take seconds.
  for (const RecordLocation& location : locations) {
    if (location.segment_id == unreadable_id) continue;
    const auto proof = segments.read_proof(location);
    if (proof) continue;
    if (proof.error().code == ErrorCode::kCorruptData) {
      index.hide_record(location);
      hidden_locations.push_back(location);
    } else {
      unreadable_id = location.segment_id;
    }
  }
  log.add_records(hidden_locations);
  return hidden_locations;
}

}  // namespace larkspur::storage
