#pragma once

#include "ledger/accounting/nodes.hpp"

namespace larkspur::accounting {

// A node's table holds its whole section, so a larger section takes no more nodes.
inline constexpr int64_t kMaxSectionNodeCount = 3000;
// From this size, the administrator should raise section_depth.
inline constexpr int64_t kSplitSectionNodeCount = 700;

// Returns the position limit of a new node that has redeemed `invitation_id`: the invitation's, or
// less if its payout account has few left. Fails with kPermissionDenied if the account or the
// section is full.
Result<uint32_t> check_registration_limits(Connection& connection, const Registration& registration,
                                           std::string_view invitation_id,
                                           const NetworkParameters& parameters);

}  // namespace larkspur::accounting
