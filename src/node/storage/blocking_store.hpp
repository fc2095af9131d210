#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <shared_mutex>
#include <vector>

#include "node/storage/chunk_index.hpp"
#include "node/storage/segment_directory.hpp"
#include "node/storage/segment_follower.hpp"
#include "node/storage/segment_inventory.hpp"
#include "node/storage/store_options.hpp"
#include "node/storage/table_backfill.hpp"

namespace larkspur::storage {

// ChunkStore defines which errors a caller sees; a damaged index or a deleted directory is a
// failing disk to it.
template <typename T>
Result<T> map_to_disk_error(Result<T> result) {
  if (!result && result.error().code != ErrorCode::kDiskFull) {
    result.error().code = ErrorCode::kIoError;
  }
  return result;
}

inline std::unexpected<Error> make_not_stored_error(const ChunkAddress& address) {
  return make_error(ErrorCode::kNotFound, "chunk {} is not stored", address.to_hex());
}

template <typename T>
using ReadMethod = Result<T> (SegmentDirectory::*)(const RecordLocation&) const;

// The operations of ChunkStore as blocking, thread-safe calls. It orders the writes to the segments
// and to the index so that a crash at any point is recoverable.
class BlockingStore {
 public:
  static Result<std::unique_ptr<BlockingStore>> open(SegmentStoreOptions options);
  BlockingStore(SegmentStoreOptions options, SegmentDirectory segments,
                std::unique_ptr<ChunkIndex> index, DamageLog damage_log,
                SegmentInventory inventory);
  ~BlockingStore();

  // Stores `chunks`, whose records total at most kMaxBatchSize, with one sync. Returns one result
  // per chunk.
  std::vector<Result<>> put_chunks(const std::vector<NewChunk>& chunks);
  // Waits for no writer, and so can fail with kCorruptData if it races with a removal.
  template <typename T>
  Result<T> read_record(const ChunkAddress& address, ReadMethod<T> read) const {
    ASSIGN_OR_RETURN(const RecordLocation location, locate_record(address));
    return (segments_.*read)(location);
  }
  // Excludes the writers, so its kCorruptData is proven, and unlists the record.
  template <typename T>
  Result<T> read_or_discard(const ChunkAddress& address, ReadMethod<T> read) {
    const std::scoped_lock lock(write_mutex_);
    ASSIGN_OR_RETURN(const RecordLocation location, locate_record(address));
    Result<T> result = (segments_.*read)(location);
    if (!result && result.error().code == ErrorCode::kCorruptData)
      RETURN_IF_ERROR(map_to_disk_error(discard_record(location, result.error())));
    return result;
  }
  Result<> remove_chunk(const ChunkAddress& address);
  Result<> probe_disk();
  Result<> refresh_index();
  Result<std::vector<ChunkAddress>> list_corrupt_chunks();

  // Calls `query` with the index. Fails with kIoError while that is being rebuilt.
  template <typename Query>
  std::invoke_result_t<Query, ChunkIndex&> query_index(Query query) const {
    const std::shared_lock lock(index_mutex_);
    RETURN_IF_ERROR(check_index());
    return map_to_disk_error(query(*index_));
  }
  // Returns false only if the chunk is not stored. Does not block.
  bool may_contain(const ChunkAddress& address) const;

  // Updates the capacity from the free space of the file system.
  Result<> refresh_capacity();
  // Verifies a part of the index, rebuilds it if it is corrupt, makes it follow the segment files,
  // and completes the removals for which it had no space.
  Result<> maintain_index();
  // Does not block.
  StoreUsage get_usage() const;

 private:
  Result<RecordLocation> locate_record(const ChunkAddress& address) const;
  // Expects either mutex to be held.
  Result<> check_index() const;
  // These expect write_mutex_ to be held.
  StoreParts get_parts() { return {*index_, segments_, damage_log_}; }
  void verify_next_rows();
  Result<> discard_record(const RecordLocation& location, const Error& cause);
  Result<> rebuild_index();
  Result<> update_segments(size_t max_deferred_count);
  Result<> update_capacity();
  Result<bool> admit_chunk(const NewChunk& chunk, uint64_t& admitted_bytes);
  Result<> append_chunks(const std::vector<const NewChunk*>& chunks);
  void close_segment();
  Result<> erase_record(const RecordLocation& location);
  Result<> remove_record(const RecordLocation& location);
  Result<> collect_garbage();
  void remove_segment_if_empty(SegmentId id);

  const SegmentStoreOptions options_;
  const SegmentDirectory segments_;
  // Null during a rebuild, in which the usage is last_usage_. Both change under both mutexes.
  std::unique_ptr<ChunkIndex> index_;
  StoreUsage last_usage_;
  mutable std::shared_mutex index_mutex_;
  std::atomic<uint64_t> recovery_count_ = 0;
  std::atomic<uint64_t> lost_chunk_count_ = 0;
  std::atomic<uint64_t> discarded_chunk_count_ = 0;
  std::atomic<uint64_t> unreadable_segment_count_ = 0;
  std::atomic<uint64_t> orphaned_segment_count_ = 0;
  std::atomic<uint64_t> capacity_bytes_ = 0;
  std::mutex write_mutex_;
  std::optional<SegmentWriter> writer_;
  SegmentFollower follower_;
  TableBackfill backfill_;
  DamageLog damage_log_;
  SegmentInventory inventory_;
  bool has_updated_segments_ = false;  // Until then the lists may know more than the index.
  int failed_update_count_ = 0;        // In a row, with an error that the index may have caused.
  // Only the next process tries these again: a bad sector must not delay every write.
  std::vector<RecordLocation> failed_erasures_;
};

}  // namespace larkspur::storage
