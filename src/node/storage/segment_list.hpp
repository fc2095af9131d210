#pragma once

#include <map>

#include "node/storage/pinned_directory.hpp"
#include "node/storage/record_format.hpp"

namespace larkspur::storage {

// What a segment had at one time.
struct SegmentExtent {
  uint64_t size = 0;
  uint64_t record_bytes = 0;  // Of its listed records, or 0 if that is unknown.
  bool operator==(const SegmentExtent&) const = default;
};
using SegmentExtents = std::map<SegmentId, SegmentExtent>;

// The segments that have records. It is a file of its own, so that it shows a segment that is lost
// together with the index and its table. Blocking and not thread-safe.
class SegmentList {
 public:
  // An absent or damaged file counts as empty.
  explicit SegmentList(PinnedDirectory directory);

  const SegmentExtents& get_extents() const { return extents_; }
  uint64_t compute_checksum() const;
  // Writes the file unless it has `extents` already.
  Result<> set_extents(SegmentExtents extents);

 private:
  PinnedDirectory directory_;
  SegmentExtents extents_;
};

}  // namespace larkspur::storage
