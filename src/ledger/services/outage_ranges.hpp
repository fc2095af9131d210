#pragma once

#include "ledger/services/node_snapshot.hpp"

namespace larkspur::ledger {

// Returns ascending parts of `range` that cover each of its addresses of whose
// `copy_count` nearest positions, among the present and departed nodes, fewer than
// `min_present_count` are present. It reads no payment. It ignores failure domains and repair, so
// the result says only where to look first.
std::vector<AddressRange> find_outage_ranges(const NodeSnapshot& snapshot, AddressRange range,
                                             size_t copy_count, size_t min_present_count);

}  // namespace larkspur::ledger
