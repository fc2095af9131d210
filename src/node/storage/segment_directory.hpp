#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <vector>

#include "common/core/file.hpp"
#include "node/storage/pinned_directory.hpp"
#include "node/storage/record_format.hpp"
#include "node/storage/table_directory.hpp"

namespace larkspur::storage {

// The most record bytes that are written between two syncs, and so the most that a crash can tear.
inline constexpr size_t kMaxBatchSize = 8 * kMiB;
static_assert(kBlockSize % kDirectIoAlignment == 0);
static_assert(kMaxBatchSize >= kMaxRecordSize);

constexpr bool may_be_torn(uint64_t offset, uint64_t file_size) {
  return offset + kMaxBatchSize >= file_size;
}

// Maps the end of each range of a segment that is not a hole to its start.
using Extents = std::map<uint64_t, uint64_t>;

inline bool overlaps_hole(const RecordLocation& location, const Extents& extents) {
  const auto extent = extents.lower_bound(location.get_end_offset());
  return extent == extents.end() || extent->second > location.offset;
}

// The temporary file of SegmentDirectory::probe_disk.
inline constexpr const char* kProbeFileName = "probe";

// Makes the writes to a segment durable. Tests substitute one that injects faults.
using SyncFunction = std::function<Result<>(const File&)>;

// Calls fdatasync.
Result<> sync_file_data(const File& file);

struct NewChunk {
  ChunkAddress address;
  StoredChunk chunk;

  RecordLocation get_location(SegmentId segment_id, uint64_t offset) const;
  size_t get_record_size() const { return get_location({}, 0).get_record_size(); }
};

// Appends to one new segment file.
class SegmentWriter {
 public:
  SegmentWriter(SegmentId id, File file, SyncFunction sync)
      : id_(id), file_(std::move(file)), sync_(std::move(sync)) {}

  // Returns once the records are durable. After an error, call only truncate().
  Result<std::vector<RecordLocation>> append_chunks(const std::vector<const NewChunk*>& chunks);
  Result<> truncate(uint64_t size);

  // Returns whether another program has shortened the file. An append would conceal that.
  bool is_truncated() const;
  SegmentId get_id() const { return id_; }
  uint64_t get_size() const { return size_; }
  // The records for the segment's table.
  std::vector<RecordLocation>& get_records() { return records_; }

 private:
  SegmentId id_;
  File file_;
  SyncFunction sync_;
  uint64_t size_ = 0;
  std::vector<RecordLocation> records_;
};

// Blocking, thread-safe access to the segment files of one directory.
class SegmentDirectory {
 public:
  using RecordVisitor = std::function<Result<>(const RecordLocation&)>;
  using BlockVisitor = std::function<void(uint64_t offset, const Result<std::string_view>&)>;

  SegmentDirectory(PinnedDirectory directory, SyncFunction sync, uint64_t min_block_size = 0)
      : directory_(std::move(directory)), sync_(std::move(sync)), min_block_size_(min_block_size) {}

  Result<> check_attached() const { return directory_.check_attached(); }
  const PinnedDirectory& get_directory() const { return directory_; }
  const TableDirectory& get_tables() const { return tables_; }

  // Returns the size of each segment.
  Result<std::map<SegmentId, uint64_t>> list_segments() const;
  // Returns the size of each file that is named by a segment id and `extension`. A file whose
  // size is unreadable has 0, so that it keeps no other file from being used.
  Result<std::map<SegmentId, uint64_t>> list_files(std::string_view extension) const;
  Result<Extents> list_extents(SegmentId id) const;
  // Returns a lower and an upper bound of a segment's size without its holes. They differ if blocks
  // exceed kBlockSize, as on ZFS, where an erasure leaves zeros on each side of a hole.
  Result<std::pair<uint64_t, uint64_t>> count_data_bytes(SegmentId id) const;
  // Returns the most zeros that an erasure leaves on one side of a hole.
  Result<uint64_t> get_hole_margin(SegmentId id) const;
  Result<platform::FileStatus> get_status(SegmentId id) const;
  bool is_forbidden(SegmentId id) const;
  Result<SegmentWriter> create_segment() const;
  // Deletes the segment file, and its table, if all of it is a hole and `prepare_removal` succeeds.
  Result<> remove_if_empty(SegmentId id, const std::function<Result<>()>& prepare_removal) const;

  // Both return kCorruptData unless `location` holds the intact record that it describes.
  Result<StoredChunk> read_chunk(const RecordLocation& location) const;
  Result<std::string> read_proof(const RecordLocation& location) const;
  // As read_chunk, without hashing the payload.
  Result<StoredChunk> read_unverified_chunk(const RecordLocation& location) const;

  // Syncs the segment, then visits each record from `offset` on whose header is intact, and the
  // bytes or the read error of each other block that is not a hole.
  Result<> scan_segment(SegmentId id, uint64_t offset, const RecordVisitor& visit,
                        const BlockVisitor& visit_rejected_block) const;
  // Applies guess_location to `block`, which is empty if unreadable, and the bytes after it.
  std::optional<RecordLocation> guess_record(SegmentId id, uint64_t offset,
                                             std::string_view block) const;

  // Durably replaces the record by a hole. Does nothing unless its header confirms `location`, so
  // a damaged index cannot destroy another record.
  Result<> erase_record(const RecordLocation& location) const;

  // Writes, syncs and erases one block. Returns kInvalidDataDirectory if holes are unsupported.
  Result<> probe_disk() const;
  // As probe_disk, but succeeds on a full disk. A failure shows that errors may be transient.
  Result<> check_disk_online() const;

 private:
  Result<File> open_segment(SegmentId id, FileAccess access) const;
  // Returns the blocks that hold the first `size` bytes of the record, after verifying its header.
  Result<Payload> read_record(const RecordLocation& location, size_t size) const;

  PinnedDirectory directory_;
  TableDirectory tables_{directory_};
  SyncFunction sync_;
  uint64_t min_block_size_;
};

}  // namespace larkspur::storage
