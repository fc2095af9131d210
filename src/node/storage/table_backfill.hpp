#pragma once

#include "node/storage/chunk_index.hpp"
#include "node/storage/table_directory.hpp"

namespace larkspur::storage {

// Writes the tables that sealed segments lack, as after a restart or an upgrade. It collects their
// records from the index's cyclic verification, and so reads nothing itself.
class TableBackfill {
 public:
  // Call with each result of ChunkIndex::verify_next_rows. `open_id` is the segment being written.
  void add_rows(const ChunkIndex::VerifiedRows& verified, ChunkIndex& index,
                const TableDirectory& tables, std::optional<SegmentId> open_id);
  // Writes a few of the tables that are complete.
  Result<> write_tables(ChunkIndex& index, const TableDirectory& tables);

 private:
  using RecordMap = std::map<SegmentId, std::vector<RecordLocation>>;

  RecordMap partial_tables_;
  size_t row_count_ = 0;  // Of partial_tables_.
  RecordMap complete_tables_;
};

}  // namespace larkspur::storage
