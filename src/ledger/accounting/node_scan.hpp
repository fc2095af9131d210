#pragma once

#include <set>

#include "ledger/accounting/restore.hpp"

// The progress of the scan with which restored ledger tables catch up from the nodes.
namespace larkspur::accounting {

// The values of nodes.is_reconciled. The next `reconcile` scans a kReported node again. A kWaived
// one is unscanned, and the administrator has ended the wait for it.
enum class NodeScanState { kUnscanned, kScanned, kReported, kWaived };

struct ScanState {
  RestoreState restore_state = RestoreState::kNone;
  int64_t restore_count = 0;
  int64_t backup_unix_time_s = 0;
  int64_t recovery_unix_time_s = 0;  // When the ledger tables last left the state kRestored, or 0.
};

Result<ScanState> get_scan_state(Connection& connection);
Result<std::set<NodeId>> list_unscanned_nodes(Connection& connection);
// Has no effect if the database was restored again since they had `restore_count`.
Result<> mark_node_reconciled(Connection& connection, const NodeId& id, int64_t restore_count);
Result<> replace_scan_state(Connection& connection, NodeScanState old_state,
                            NodeScanState new_state);

// Fails with kUnavailable while a saved chunk is likely to have no scanned holder. It expects the
// `listed_ids` and, in the state kRestored, the nodes that were online before and have not
// departed. Fewer than `receipt_count` of them may be missing, or a tenth. Revoked ones
// count as missing only beside another.
Result<> check_scan_coverage(Connection& connection, const std::set<NodeId>& listed_ids,
                             int64_t receipt_count);
// In the state kRestored, marks the unscanned nodes that check_scan_coverage expects as kWaived.
Result<> waive_unscanned_nodes(Connection& connection, const std::set<NodeId>& listed_ids);
// Returns ScanState::recovery_unix_time_s while the kWaived nodes are at least
// `receipt_count`, exceed a tenth and are not all revoked, and otherwise 0.
Result<int64_t> find_incomplete_recovery(Connection& connection, int64_t receipt_count);
Result<> mark_payments_recovered(Connection& connection, int64_t restore_count,
                                 int64_t unix_time_s);

}  // namespace larkspur::accounting
