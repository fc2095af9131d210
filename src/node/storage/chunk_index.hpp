#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "common/core/file.hpp"
#include "node/storage/prefix_filter.hpp"
#include "node/storage/range_summaries.hpp"
#include "node/storage/segment_summaries.hpp"

namespace larkspur::storage {

// Maps chunk addresses to records. Blocking and thread-safe. Only remove_record and finish_build
// sync: the segments restore any other transaction that a power loss undoes. No result rests on a
// row that this process has not verified.
class ChunkIndex {
 public:
  struct VerifiedRows {
    std::vector<RecordLocation> rows;
    bool is_first = false;  // Of a pass over all rows.
    bool is_last = false;
  };

  static constexpr const char* kMemoryPath = ":memory:";

  // Reads only the summaries of a large database, unless it must compute them. Fails if it finds
  // damage.
  static Result<std::unique_ptr<ChunkIndex>> open(const std::filesystem::path& path);
  ChunkIndex(sqlite::Database database, std::filesystem::path path)
      : path_(std::move(path)), database_(std::move(database)) {}

  Result<std::optional<RecordLocation>> find_record(const ChunkAddress& address);
  Result<std::vector<RecordLocation>> list_records(const RowQuery& query);
  Result<std::vector<ChunkEntry>> list_chunks(const RowQuery& query);
  Result<RangeSummary> summarize_range(AddressRange range);
  // The record_bytes omit the hidden records.
  SegmentSummaryMap list_segments();

  // Returns false for a new index until finish_build.
  bool is_built();
  // Adds records of any segments, except those of listed chunks. Fastest in address order.
  Result<> load_records(std::span<const RecordLocation> locations);
  Result<> finish_build(const std::map<SegmentId, uint64_t>& indexed_sizes);

  // Adds the records of one segment up to `indexed_size`. A record that one replaces is garbage.
  Result<> add_records(SegmentId segment_id, uint64_t indexed_size,
                       const std::vector<RecordLocation>& locations);
  // Durably makes the current record of a chunk garbage.
  Result<> remove_record(const RecordLocation& location);
  // Forgets a segment whose records are all hidden or removed.
  Result<> remove_segment(SegmentId id);
  Result<> save_checks(const std::map<SegmentId, SegmentCheck>& checks);

  // Unlists an erased or damaged record without a write, so also on a full disk. Its row stays
  // until remove_hidden_records. It does not become garbage, because it may be intact again later.
  void hide_record(const RecordLocation& location);
  Result<> remove_hidden_records();
  // Returns the sum of the sizes of the hidden records.
  uint64_t get_hidden_size();

  // The entries that the DamageLog could not write. The next transaction stores them, so the rows
  // of their records never go without a trace.
  void set_unlogged_damage(std::string entries);
  std::string get_unlogged_damage();

  // The checksum of a SegmentList, all of whose segments this index has known. Returns nothing if
  // there is none, or it is unreadable.
  std::optional<uint64_t> find_list_checksum();
  Result<> save_list_checksum(uint64_t checksum);

  // Garbage is the records that must still be erased from their segments.
  Result<std::vector<RecordLocation>> list_garbage();
  Result<> forget_garbage(const RecordLocation& location);

  // Continues the cyclic verification of all rows, whose result is_corrupt reports.
  Result<VerifiedRows> verify_next_rows();
  bool is_corrupt();

  // None of these blocks.
  // Returns false only if no chunk has `prefix`.
  bool may_contain(Position prefix) const {
    return prefix > last_filtered_prefix_ || prefixes_.may_contain(prefix);
  }
  bool is_in_memory() const { return path_ == kMemoryPath; }
  uint64_t get_chunk_count() const { return chunk_count_; }
  uint64_t get_byte_count() const { return byte_count_; }

 private:
  bool is_prefetch_due();
  void prefetch_once();
  // These expect mutex_ to be held, or the index to be unshared.
  Result<> load_state();
  Result<> load_summaries();
  Result<> compute_summaries();
  template <typename T>
  Result<T> note_corruption(Result<T> result);
  Result<std::vector<RecordLocation>> select_listed_rows(RowQuery query);
  Result<VerifiedRows> verify_leaves(size_t min_row_count);
  // Runs `body`, which calls add_change for each row that it changes, as one transaction.
  Result<> run_transaction(const std::function<Result<>()>& body);
  Result<> run_durable_transaction(const std::function<Result<>()>& body);
  void add_change(const RecordLocation& location, RowChange change);
  void update_totals();
  Result<> insert_row(const RecordLocation& location);
  Result<> delete_row(const ChunkAddress& address);
  Result<> move_to_garbage(const ChunkAddress& address);
  Result<> delete_hidden_rows();

  std::mutex mutex_;
  std::filesystem::path path_;
  // It stays open, because closing any descriptor of the file would release SQLite's lock.
  std::optional<File> prefetched_file_;
  std::atomic<bool> has_prefetched_ = false;
  sqlite::Database database_;
  // Both include the hidden records.
  RangeSummaries ranges_{database_};
  SegmentSummaries segments_{database_};
  std::map<ChunkAddress, RecordLocation> hidden_records_;
  RangeSummary hidden_summary_;
  bool is_built_ = false;
  std::string unlogged_damage_;
  std::string stored_unlogged_damage_;
  Position verification_cursor_ = 0;
  int failed_verification_count_ = 0;  // In a row.
  bool has_wrong_rows_ = false;
  // The first pass of the verification fills it. It keeps the chunks that were removed since.
  PrefixFilter prefixes_;
  std::atomic<Position> last_filtered_prefix_ = 0;
  std::atomic<uint64_t> chunk_count_ = 0;
  std::atomic<uint64_t> byte_count_ = 0;
};

}  // namespace larkspur::storage
