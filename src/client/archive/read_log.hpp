#pragma once

#include <deque>

#include "client/archive/source.hpp"

namespace larkspur {

// The checksums of the ranges that were read from a source, in 24 bytes each.
class ReadLog {
 public:
  struct Record {
    uint32_t entry_index = 0;  // In the order of the walk.
    uint32_t size = 0;
    uint64_t offset = 0;
    uint64_t checksum = 0;
  };

  static Record make_record(size_t entry_index, uint64_t offset, std::span<const char> bytes);
  void add_record(const Record& record) { records_.push_back(record); }

  // As SourceSnapshot::check_unchanged, and also finds stores through a mapping: it reads each file
  // again whose times may not show them. Without change times, another card may have stood in for
  // a while with the same status, so it reads an evenly spaced sample of the ranges again.
  Task<Result<>> check_unchanged(EventLoop& loop, const SourceSnapshot& snapshot);

 private:
  std::deque<Record> records_;
};

}  // namespace larkspur
