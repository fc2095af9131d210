#pragma once

#include <map>

#include "node/placement/slot_summary.hpp"

namespace larkspur::placement {

// The content of a SlotIndex at one time. It may omit slots.
struct SlotSnapshot {
  ViewPtr view;
  std::map<uint32_t, SlotSummary> slots{};
};

// Fits into a state file, and has room for the lists of 256 bands.
inline constexpr size_t kMaxSnapshotSize = 63 * kMiB;

// Omits the slots that exceed kMaxSnapshotSize.
std::string encode_snapshot(const SlotSnapshot& snapshot);
// Also fails if this program, with `parameters`, would rank the saved view differently. The records
// of that view are placeholders.
Result<SlotSnapshot> decode_snapshot(std::string_view bytes, const NetworkParameters& parameters);

}  // namespace larkspur::placement
