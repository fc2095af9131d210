#pragma once

#include <map>

#include "storage/pinned_directory.hpp"
#include "storage/record_format.hpp"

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
  enum class Version : uint16_t { kWithoutRecordBytes = 1, kWithRecordBytes = 2 };

  // Reads any version, and writes `version`. An absent or damaged file counts as empty.
  explicit SegmentList(PinnedDirectory directory, Version version = Version::kWithRecordBytes,
                       std::string_view file_name = "segment-list");

  bool is_intact() const { return is_intact_; }
  const SegmentExtents& get_extents() const { return extents_; }
  // Writes the file unless it has `extents` already.
  Result<> set_extents(SegmentExtents extents);

 private:
  PinnedDirectory directory_;
  Version version_;
  std::filesystem::path path_;
  SegmentExtents extents_;
  bool is_intact_ = false;
};

// The SegmentList in the directory of a store. It has two files, of which release 0.4.0 updates
// only the first. So their difference shows what that release has removed after a rollback.
class StoreSegmentList {
 public:
  explicit StoreSegmentList(const PinnedDirectory& directory);

  const SegmentExtents& get_extents() const { return extents_; }
  // Returns whether the directory has had `size` bytes of the segment. An older copy has not.
  bool has_listed(SegmentId id, uint64_t size) const;
  Result<> set_extents(SegmentExtents extents);

 private:
  SegmentList shared_list_;
  SegmentList full_list_;
  SegmentExtents extents_;
};

}  // namespace larkspur::storage
