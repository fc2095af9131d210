#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "storage/index_verifier.hpp"
#include "storage/prefix_filter.hpp"
#include "storage/record_format.hpp"
#include "storage/sqlite/database.hpp"
#include "storage/summary_tree.hpp"

namespace larkspur::storage {

using RecordFilter = std::function<bool(const RecordLocation&)>;

// Maps chunk addresses to records. Blocking and thread-safe. Only remove_record syncs: the segments
// restore any other transaction that a power loss undoes.
class ChunkIndex {
 public:
  // Fails if the database is damaged.
  static Result<std::unique_ptr<ChunkIndex>> open(const std::filesystem::path& path);
  explicit ChunkIndex(sqlite::Database database);

  Result<std::optional<RecordLocation>> find_record(const ChunkAddress& address);
  Result<std::vector<ChunkEntry>> list_chunks(AddressRange range,
                                              const std::optional<ChunkAddress>& after,
                                              size_t limit, int64_t min_unix_time_s = 0);
  Result<RangeSummary> summarize_range(AddressRange range);
  // Reads the whole index.
  Result<std::vector<RecordLocation>> find_records(const RecordFilter& filter);

  // Adds the records of one segment up to `indexed_size`. A record that one replaces is garbage.
  Result<> add_records(SegmentId segment_id, uint64_t indexed_size,
                       const std::vector<RecordLocation>& locations);
  // Durably makes the current record of a chunk garbage.
  Result<> remove_record(const RecordLocation& location);

  // Unlists an erased or damaged record without a write, so also on a full disk. Its row stays
  // until remove_hidden_records. It does not become garbage, because it may be intact again later.
  void hide_record(const RecordLocation& location);
  Result<> remove_hidden_records();
  // Returns the sum of the sizes of the hidden records.
  uint64_t get_hidden_size();

  // Returns the total size of the listed records and the garbage of each segment.
  Result<std::map<SegmentId, int64_t>> sum_record_sizes();

  // Garbage is the records that must still be erased from their segments.
  Result<std::vector<RecordLocation>> list_garbage();
  Result<> forget_garbage(const RecordLocation& location);

  // Forgets each segment, with its records, that `file_sizes` lacks or lists as shorter than its
  // indexed size. Visits those records first, and then calls `prepare_removal`.
  // Returns the indexed sizes of the others.
  Result<std::map<SegmentId, uint64_t>> retain_segments(
      const std::map<SegmentId, uint64_t>& file_sizes,
      const std::function<void(const RecordLocation&)>& visit,
      const std::function<void()>& prepare_removal);

  // Continues the verification of the rows, whose result is_corrupt reports.
  void verify_next_rows();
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
  Result<> load_totals();
  // Runs `body`, which may call change_row, as one transaction.
  Result<> run_transaction(const std::function<Result<>()>& body);
  // Runs a statement that returns the row of `chunks` that it inserts (`sign` 1) or deletes (-1).
  Result<> change_row(std::string_view sql, const sqlite::Parameters& parameters, int sign);
  Result<bool> move_to_garbage(const ChunkAddress& address);
  Result<> delete_row(const ChunkAddress& address);
  Result<> delete_hidden_rows();

  std::mutex mutex_;
  sqlite::Database database_;
  IndexVerifier verifier_;
  int failed_verification_count_ = 0;  // In a row.
  std::map<ChunkAddress, RecordLocation> hidden_records_;
  // The total record size of each segment's rows in `chunks`, and its uncommitted changes.
  std::map<SegmentId, int64_t> record_sizes_;
  std::map<SegmentId, int64_t> record_size_changes_;
  SummaryTree summaries_;
  // Also has the chunks that were removed since the index was opened.
  PrefixFilter prefixes_;
  std::atomic<uint64_t> chunk_count_ = 0;
  std::atomic<uint64_t> byte_count_ = 0;
};

}  // namespace larkspur::storage
