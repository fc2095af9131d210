#pragma once

#include "client/archive/piece_queue.hpp"

namespace larkspur {

// Makes the error of `bytes`, if any, name the file that was being read.
Result<Payload> name_file_in_error(Result<Payload> bytes, std::string_view path);

// Reads a byte range of a file in order. The caller has asked for all of it, so the read-ahead
// is at its full size from the start.
class RangeReader {
 public:
  // The range must lie within `file`.
  RangeReader(ArchiveReader& reader, Entry file, uint64_t offset, uint64_t length);

  // Returns the next bytes, which are empty only at the end of the range. `max_read_ahead`
  // counts pieces.
  Task<Result<Payload>> read_next(size_t max_read_ahead);

 private:
  Task<Result<>> fill_read_ahead();

  ArchiveReader& reader_;
  Entry file_;
  // At `requested_offset_`. After an error it is absent until the queue is empty.
  std::optional<LeafCursor> leaves_;
  uint64_t offset_;
  uint64_t first_piece_offset_ = 0;  // Of the queue.
  uint64_t requested_offset_;
  uint64_t end_offset_;
  PieceQueue pieces_;
};

}  // namespace larkspur
