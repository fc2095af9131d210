#pragma once

#include "node/storage/damage_analyzer.hpp"
#include "node/storage/lost_records.hpp"

namespace larkspur::storage {

// Indexes the rest of one segment from its headers. Damage may be transient, so the indexed size
// advances only if the index or the log has each record below it.
class SegmentIndexer {
 public:
  SegmentIndexer(StoreParts store, SegmentId id, DamageAnalyzer::Range range)
      : store_(store), id_(id), range_(range), analyzer_(store.segments, store.log, id, range) {}

  Result<> index_records();

  bool has_read_error() const { return has_read_error_; }
  bool has_unidentified_block() const { return analyzer_.has_unidentified_block(); }
  bool has_corrupt_record() const {
    return !corrupt_locations_.empty() || !get_guessed_addresses().empty();
  }
  const std::vector<ChunkAddress>& get_guessed_addresses() const {
    return analyzer_.get_guessed_addresses();
  }
  // Returns the total size of the scanned records that were listed already.
  uint64_t get_listed_bytes() const { return listed_bytes_; }

 private:
  Result<> add_record(const RecordLocation& location);
  Result<bool> admit_record(const RecordLocation& location);
  void note_read_error(uint64_t offset, const Error& error);
  Result<> commit_records(uint64_t size);

  StoreParts store_;
  SegmentId id_;
  DamageAnalyzer::Range range_;
  DamageAnalyzer analyzer_;
  bool has_read_error_ = false;
  std::vector<RecordLocation> corrupt_locations_;
  std::vector<RecordLocation> garbage_;
  std::vector<RecordLocation> locations_;
  uint64_t listed_bytes_ = 0;
};

}  // namespace larkspur::storage
