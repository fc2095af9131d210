#pragma once

#include "node/storage/pinned_directory.hpp"
#include "node/storage/segment_table.hpp"

namespace larkspur::storage {

inline constexpr std::string_view kTableExtension = ".table";

// Blocking, thread-safe access to the tables of the sealed segments. A table only saves the scan of
// its segment, so any of them may be missing.
class TableDirectory {
 public:
  explicit TableDirectory(PinnedDirectory directory) : directory_(std::move(directory)) {}

  bool has_table(SegmentId id) const;
  // Deletes a corrupt table, so that a new one is written.
  Result<SegmentTable> read_table(SegmentId id) const;
  Result<> write_table(SegmentId id, uint64_t segment_size,
                       std::vector<RecordLocation> records) const;
  // Appends a tombstone, or else deletes the table. It does not sync: the record's hole shows the
  // removal too, and the tombstone only covers a hole that a copy or a large block has filled.
  void mark_removed(const RecordLocation& location) const;
  void remove_table(SegmentId id) const;

 private:
  PinnedDirectory directory_;
};

}  // namespace larkspur::storage
