#pragma once

#include <list>
#include <vector>

#include "mount/read_stream.hpp"

namespace larkspur::mount {

// Serves reads at any offset, and gives each sequential reader a ReadStream, within bounded memory.
class FileReader {
 public:
  explicit FileReader(ArchiveReader& reader) : reader_(reader), cache_(reader) {}

  // Returns consecutive parts, which total less than `size` only at the end of the file. `handle`
  // identifies the open file.
  Task<Result<std::vector<Payload>>> read_range(InodePtr file, uint64_t handle, uint64_t offset,
                                                uint64_t size);

 private:
  struct Reader {
    std::unique_ptr<ReadStream> stream;
    // Of the last read.
    uint64_t handle = 0;
    TimePoint read_time;
  };

  Task<Result<PiecePtr>> request_piece(InodePtr file, uint64_t handle, uint64_t offset);
  void record_read(const PiecePtr& piece, uint64_t handle);
  void evict_readers();

  ArchiveReader& reader_;
  PieceCache cache_;
  std::list<Reader> readers_;  // The most recently used first.
};

}  // namespace larkspur::mount
