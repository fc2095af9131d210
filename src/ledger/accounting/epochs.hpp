#pragma once

#include <vector>

#include "ledger/accounting/accounts.hpp"

namespace larkspur::accounting {

// An epoch releases this part of the escrow, rounded up.
inline constexpr int64_t kEscrowReleaseDivisor = 1000;

enum class ChunkHealth { kHealthy, kUnderReplicated, kMissing };

// The audit of one chunk. No node is listed twice.
struct AuditReport {
  Amount price;
  ChunkHealth health = ChunkHealth::kHealthy;
  std::vector<NodeId> passed_nodes;
  std::vector<NodeId> failed_nodes;
};

// Adds `report` to the current epoch. A pass weighs as much as the chunk's price.
Result<> record_audit(Connection& connection, const AuditReport& report);

// Returns 0 before the first epoch, which is then due to start.
Result<int64_t> get_epoch_start_time(Connection& connection);

// If the current epoch has lasted `duration`, divides its part of the escrow by the nodes' weights
// and starts the next one. It reads no payment. Without a passed audit it releases nothing.
Result<> close_epoch_if_due(Connection& connection, Duration duration, int64_t unix_time_s);

Result<wire::GetEarningsResponse> get_earnings(Connection& connection, const NodeId& id);

}  // namespace larkspur::accounting
