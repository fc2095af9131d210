#pragma once

#include <span>
#include <vector>

#include "common/protocol/node_record.hpp"

namespace larkspur::ledger {

// The close group that a lookup of a random position returned.
struct GroupSample {
  Position target = 0;
  std::vector<RecordPtr> group;
};

// Zero turns the plausibility check off.
struct Density {
  uint64_t node_count = 0;
  uint64_t position_count = 0;
};

// Only an overestimate can make an honest group implausible, so this errs low: it measures the very
// distance that the check limits, that of a group's farthest member, and is zero if any group is
// incomplete.
Density estimate_density(std::span<const GroupSample> samples, size_t group_size);

}  // namespace larkspur::ledger
