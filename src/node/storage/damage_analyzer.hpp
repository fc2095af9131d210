#pragma once

#include <vector>

#include "node/storage/damage_log.hpp"
#include "node/storage/segment_directory.hpp"

namespace larkspur::storage {

// Decides which chunks the blocks may hold that one scan of a segment has rejected.
class DamageAnalyzer {
 public:
  struct Range {
    uint64_t start_offset = 0;  // Of the scan.
    uint64_t indexed_size = 0;  // Before the scan.
    uint64_t file_size = 0;
    bool is_new_segment = false;  // An intact index has no row for it at a start.
  };

  DamageAnalyzer(const SegmentDirectory& segments, const DamageLog& log, SegmentId id, Range range);

  // Call both in the order of the offsets.
  void add_record(const RecordLocation& location);
  void add_rejected_block(uint64_t offset, const Result<std::string_view>& block);

  // The probable addresses of the damaged records that the log lacks. No node has a wrong one.
  const std::vector<ChunkAddress>& get_guessed_addresses() const { return guessed_addresses_; }
  // Returns whether a block may belong to a record whose address cannot even be guessed.
  bool has_unidentified_block() const { return has_unidentified_block_; }

 private:
  // Returns whether the block may belong to an acknowledged record that neither the index nor the
  // log has.
  bool is_unaccounted(uint64_t offset) const;
  void guess_record(uint64_t offset, std::string_view block);

  const SegmentDirectory& segments_;
  const DamageLog& log_;
  SegmentId id_;
  Range range_;
  uint64_t max_zero_size_;  // What erasures leave between two records besides a hole.
  uint64_t zero_size_ = 0;  // Of the unaccounted zeros since the last record.
  uint64_t record_end_;     // Of the last intact, logged or guessed record.
  std::vector<ChunkAddress> guessed_addresses_;
  bool has_unidentified_block_ = false;
};

}  // namespace larkspur::storage
