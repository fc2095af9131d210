#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "storage/prefix_filter.hpp"
#include "storage/record_format.hpp"
#include "storage/sqlite/database.hpp"
#include "storage/summary_tree.hpp"

namespace larkspur::storage {

// Maps chunk addresses to records. Blocking and thread-safe. Only remove_record syncs: the segments
// restore any other transaction that a power loss undoes.
class ChunkIndex {
 public:
  // Returns kCorruptData if the database fails its integrity check.
  static Result<std::unique_ptr<ChunkIndex>> open(const std::filesystem::path& path);
  explicit ChunkIndex(sqlite::Database database);

  Result<std::optional<RecordLocation>> find_record(const ChunkAddress& address);
  Result<std::vector<ChunkEntry>> list_chunks(AddressRange range,
                                              const std::optional<ChunkAddress>& after,
                                              size_t limit, int64_t min_unix_time_s = 0);
  Result<RangeSummary> summarize_range(AddressRange range);

  // Adds the records of one segment up to `indexed_size`. A record that one replaces is garbage.
  Result<> add_records(SegmentId segment_id, uint64_t indexed_size,
                       const std::vector<RecordLocation>& locations);
  // Makes the next retain_segments forget the segment.
  Result<> forget_indexed_size(SegmentId segment_id);
  // Durably makes the current record of a chunk garbage.
  Result<> remove_record(const RecordLocation& location);

  // Garbage is the records that must still be erased from their segments.
  Result<std::vector<RecordLocation>> list_garbage();
  Result<> forget_garbage(const RecordLocation& location);

  // Forgets each segment, with its records, that `file_sizes` lacks or lists as shorter than its
  // indexed size. Returns the indexed sizes of the others. Call it once, before any other method.
  Result<std::map<SegmentId, uint64_t>> retain_segments(
      const std::map<SegmentId, uint64_t>& file_sizes);

  bool is_corrupt();

  // None of these blocks.
  // Returns false only if no chunk has `prefix`.
  bool may_contain(Position prefix) const { return prefixes_.may_contain(prefix); }
  uint64_t get_chunk_count() const { return chunk_count_; }
  uint64_t get_byte_count() const { return byte_count_; }

 private:
  // These expect mutex_ to be held.
  Result<std::vector<RecordLocation>> select_locations(std::string_view sql,
                                                       const sqlite::Parameters& parameters);
  Result<std::vector<ChunkEntry>> select_entries(AddressRange range,
                                                 const std::optional<ChunkAddress>& after,
                                                 size_t limit, int64_t min_unix_time_s);
  Result<bool> move_to_garbage(const ChunkAddress& address);

  std::mutex mutex_;
  sqlite::Database database_;
  SummaryTree summaries_;
  // Also has the chunks that were removed since the index was opened.
  PrefixFilter prefixes_;
  std::atomic<uint64_t> chunk_count_ = 0;
  std::atomic<uint64_t> byte_count_ = 0;
};

}  // namespace larkspur::storage
