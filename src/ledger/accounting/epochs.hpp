#pragma once

#include "ledger/accounting/accounts.hpp"

namespace larkspur::accounting {

// An epoch releases this part of the escrow, rounded up.
inline constexpr int64_t kEscrowReleaseDivisor = 1000;

// Selects the current row of the table epochs.
inline constexpr std::string_view kCurrentEpochCondition =
    "number = (SELECT MAX(number) FROM epochs)";

// Returns 0 before the first epoch, which is then due to start.
Result<int64_t> get_epoch_start_time(Connection& connection);

// Moves the starts that lie in the future, because the clock was ahead, to `unix_time_s`.
Result<> clamp_epoch_starts(Connection& connection, int64_t unix_time_s);

// Adds `weight` to that of each node in the current epoch.
Result<> add_epoch_weights(Connection& connection, std::span<const NodeId> ids, Amount weight);

// If the current epoch has lasted `duration`, starts the next one. The settlement then divides the
// ended epoch's part of the escrow by the nodes' weights: each call credits one page of nodes, as
// long as is_settling_epoch. Without a passed audit it releases nothing.
Result<> close_epoch_if_due(Connection& connection, Duration duration, int64_t unix_time_s);
Result<bool> is_settling_epoch(Connection& connection);

Result<wire::GetEarningsResponse> get_earnings(Connection& connection, const NodeId& id);

}  // namespace larkspur::accounting
