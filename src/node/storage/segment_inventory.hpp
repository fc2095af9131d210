#pragma once

#include "node/storage/lost_records.hpp"

namespace larkspur::storage {

// Keeps the SegmentList of a store current, and its copy outside the store's directory. Only that
// copy shows the segments of a directory that was emptied or replaced. Blocking and not
// thread-safe.
class SegmentInventory {
 public:
  SegmentInventory(PinnedDirectory directory, std::optional<PinnedDirectory> copy_directory);

  bool has_segment(SegmentId id) const { return list_.get_extents().contains(id); }
  // Returns how many segments only the copy knows.
  size_t count_orphans() const { return orphans_.size(); }

  // Leaves those of them to the index and the log whose files have returned, or whose loss is
  // logged.
  Result<> adopt_orphans(StoreParts store);
  // Lists the segments that the index has. A full disk is reported elsewhere, and the next call
  // tries again.
  void update_lists(StoreParts store);
  // Call before the deletion of an empty segment.
  Result<> remove_segment(SegmentId id);

 private:
  bool is_only_in_log(SegmentId id) const {
    return damaged_extents_.contains(id) && !has_segment(id);
  }
  Result<> write_lists(SegmentExtents extents);

  SegmentList list_;
  std::optional<SegmentList> copy_;
  SegmentExtents orphans_;
  // The damage log is lost with the store's directory, so the copy also lists its segments.
  SegmentExtents damaged_extents_;
};

}  // namespace larkspur::storage
