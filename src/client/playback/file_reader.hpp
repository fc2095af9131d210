#pragma once

#include <list>
#include <vector>

#include "client/playback/read_stream.hpp"

namespace larkspur::playback {

// Serves reads at any offset, and gives each sequential reader a ReadStream, within bounded memory.
class FileReader {
 public:
  explicit FileReader(ArchiveReader& reader) : reader_(reader), cache_(reader) {}

  // A read with this handle starts no read-ahead.
  static constexpr uint64_t kProbeHandle = 0;

  // A handle identifies an open file or a response. Shortly after it is closed its read-ahead ends,
  // unless another handle has continued the stream.
  uint64_t open_handle() { return ++handle_count_; }
  void close_handle(uint64_t handle);

  // Deducts what others read ahead in this process from the total read-ahead, of which it must
  // leave a part.
  void set_reserved_bytes(uint64_t byte_count);
  // Returns the read-ahead of all streams.
  uint64_t get_committed_bytes() const;

  // Returns from 1 to `max_size` bytes at `offset`, which must lie within the file. A large
  // `max_size` announces the reads that follow.
  Task<Result<Payload>> read_some(InodePtr file, uint64_t handle, uint64_t offset,
                                  uint64_t max_size);

 private:
  struct Reader {
    Reader(FileReader& owner, const PiecePtr& piece, uint64_t offset);

    ReadStream stream;
    Timer close_timer;
    // The first boundary between pieces from the first read on.
    uint64_t start_file_number;
    uint64_t start_offset;
    // Of the last read.
    uint64_t handle = 0;
    TimePoint read_time;
  };

  Task<Result<PiecePtr>> request_piece(InodePtr file, uint64_t handle, uint64_t offset);
  void record_read(const PiecePtr& piece, uint64_t handle, uint64_t offset, uint64_t max_size);
  // Returns whether a stream has started at `offset`, and has read after `time`.
  bool has_parallel_stream(TimePoint time, const Inode& file, uint64_t offset) const;
  uint64_t compute_window(const Reader& current) const;
  uint64_t get_total_window() const;
  bool is_active(const Reader& reader) const;
  void limit_read_ahead();
  void evict_readers();

  ArchiveReader& reader_;
  PieceCache cache_;
  uint64_t handle_count_ = 0;
  uint64_t reserved_bytes_ = 0;
  std::list<Reader> readers_;  // The most recently used first.
};

}  // namespace larkspur::playback
