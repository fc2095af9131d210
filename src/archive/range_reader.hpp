#pragma once

#include <deque>

#include "archive/reader.hpp"

namespace larkspur {

// Makes the error of `bytes`, if any, name the file that was being read.
Result<Payload> name_file_in_error(Result<Payload> bytes, std::string_view path);

// Reads a byte range of a file in order. The read-ahead starts small, so that a seek wastes little,
// and doubles with each piece that is consumed.
class RangeReader {
 public:
  // The range must lie within `file`.
  RangeReader(ArchiveReader& reader, const Entry& file, uint64_t offset, uint64_t length);

  // Returns the next bytes, which are empty only at the end of the range. `max_read_ahead`
  // counts pieces.
  Task<Result<Payload>> read_next(size_t max_read_ahead);

 private:
  Task<Result<>> fill_read_ahead();
  Task<Result<Payload>> read_part(Slice piece, uint64_t offset, uint64_t length);

  ArchiveReader& reader_;
  std::string file_name_;
  LeafCursor pieces_;
  uint64_t requested_offset_;
  uint64_t end_offset_;
  size_t read_ahead_ = 1;
  std::deque<SharedResult<Payload>> requested_pieces_;
  TaskScope reads_;
};

}  // namespace larkspur
