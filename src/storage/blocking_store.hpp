#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "storage/chunk_index.hpp"
#include "storage/segment_directory.hpp"
#include "storage/store_options.hpp"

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

// The operations of ChunkStore as blocking, thread-safe calls. It orders the writes to the segments
// and to the index so that a crash at any point is recoverable.
class BlockingStore {
 public:
  static Result<std::unique_ptr<BlockingStore>> open(SegmentStoreOptions options);
  BlockingStore(SegmentStoreOptions options, SegmentDirectory segments,
                std::unique_ptr<ChunkIndex> index);

  // Stores `chunks`, whose records total at most kMaxBatchSize, with one sync. Returns one result
  // per chunk.
  std::vector<Result<>> put_chunks(const std::vector<NewChunk>& chunks);
  Result<StoredChunk> get_chunk(const ChunkAddress& address);
  Result<std::string> get_proof(const ChunkAddress& address);
  Result<> remove_chunk(const ChunkAddress& address);
  Result<> probe_disk();

  ChunkIndex& get_index() { return *index_; }

  // Updates the capacity from the free space of the file system, and completes the removals for
  // which the index had no space.
  Result<> refresh_capacity();
  // Does not block.
  StoreUsage get_usage() const;

 private:
  template <typename T>
  using ReadMethod = Result<T> (SegmentDirectory::*)(const RecordLocation&) const;

  template <typename T>
  Result<T> read_or_discard(const ChunkAddress& address, ReadMethod<T> read);

  // These expect write_mutex_ to be held.
  Result<> forget_if_missing(SegmentId id);
  Result<> update_capacity();
  Result<bool> admit_chunk(const NewChunk& chunk, uint64_t& admitted_bytes);
  Result<> append_chunks(const std::vector<const NewChunk*>& chunks);
  void close_segment();
  Result<> remove_record(const RecordLocation& location);
  Result<> unlist_erased_records();
  Result<> collect_garbage();

  const SegmentStoreOptions options_;
  const SegmentDirectory segments_;
  const std::unique_ptr<ChunkIndex> index_;
  std::atomic<uint64_t> capacity_bytes_ = 0;
  std::mutex write_mutex_;
  std::optional<SegmentWriter> writer_;
  // Records that were erased to make space for the index, which still lists them.
  std::vector<RecordLocation> listed_erasures_;
  // Only the next process tries these again: a bad sector must not delay every write.
  std::vector<RecordLocation> failed_erasures_;
};

}  // namespace larkspur::storage
