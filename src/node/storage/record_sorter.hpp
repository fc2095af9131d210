#pragma once

#include "node/storage/chunk_rows.hpp"
#include "node/storage/pinned_directory.hpp"

namespace larkspur::storage {

// An external merge sort of records by address, through an unlinked file in `directory`. The order
// only makes the visitor faster, so a run that cannot be written is visited at once.
class RecordSorter {
 public:
  static constexpr size_t kDefaultRunSize = 16 * kMiB / sizeof(RecordLocation);

  RecordSorter(PinnedDirectory directory, RecordBatchVisitor visit,
               size_t run_size = kDefaultRunSize)
      : directory_(std::move(directory)), visit_(std::move(visit)), run_size_(run_size) {}

  Result<> add_record(const RecordLocation& location);
  // Visits the remaining records. Fails afterwards if the file has returned wrong bytes.
  Result<> merge_runs();

 private:
  struct Run {
    uint64_t offset = 0;  // Of the unread part in the file.
    uint64_t end_offset = 0;
    std::vector<RecordLocation> buffer;  // In descending order.
  };

  Result<> finish_run();
  Result<> write_run();
  Result<> fill_buffer(Run& run);

  PinnedDirectory directory_;
  RecordBatchVisitor visit_;
  size_t run_size_;
  std::vector<RecordLocation> records_;
  std::optional<File> file_;
  std::vector<Run> runs_;
  uint64_t unread_checksum_ = 0;  // The sum over the records that are in the file.
};

}  // namespace larkspur::storage
