#pragma once

#include <map>

#include "storage/pinned_directory.hpp"
#include "storage/record_format.hpp"

namespace larkspur::storage {

// The segments that have records, with a lower bound of each one's size. It is a file of its own,
// so that it shows a segment that is lost together with the index and its table.
// Blocking and not thread-safe.
class SegmentList {
 public:
  using SizeMap = std::map<SegmentId, uint64_t>;

  // An absent or damaged file counts as empty.
  explicit SegmentList(PinnedDirectory directory);

  const SizeMap& get_sizes() const { return sizes_; }
  // Writes the file unless it has `sizes` already.
  Result<> set_sizes(SizeMap sizes);

 private:
  PinnedDirectory directory_;
  SizeMap sizes_;
};

}  // namespace larkspur::storage
