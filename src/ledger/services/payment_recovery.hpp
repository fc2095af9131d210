#pragma once

#include "ledger/accounting/node_scan.hpp"
#include "ledger/services/census.hpp"
#include "ledger/services/checkpoint_import.hpp"
#include "ledger/services/network_publisher.hpp"

namespace larkspur::ledger {

// Makes restored ledger tables catch up. It collects from the nodes the proofs since the backup,
// and records the payments, catalog records, rotations, certificates and revocations that they
// lack.
class PaymentRecovery {
 public:
  PaymentRecovery(const Context& context, NodeRegistry& registry, const Census& census,
                  CheckpointImport& checkpoint_import, NetworkFileExchange& network_files,
                  NetworkPublisher& publisher);

  // Runs forever. After the first scan it scans each absent node when it returns, and for some days
  // all nodes again, since an upload may still send chunks that it has prepaid.
  Task<> follow_database();

  // Fails with kUnavailable if the database lacks payments, unless the next attempt at the first
  // scan recovers them within `timeout`.
  Task<Result<>> wait_for_payments(Duration timeout);

  // Scans the nodes that were not scanned since the last successful call, on any ledger tables.
  // Reports all that this process has recovered since then.
  Task<Result<wire::RecoverPaymentsResponse>> recover_payments(bool ignores_absent_nodes);

 private:
  Task<Result<>> find_nodes(NodeMap& nodes);
  // Scans until the coverage suffices, and ends the state kRestored. Slow scans continue
  // afterwards.
  Task<Result<>> catch_up(std::set<NodeId>& listed_ids);
  Task<Result<>> scan_again(accounting::ScanState state);
  // Covers the nodes of the last census too, since lookups omit some.
  Task<Result<>> start_scans(NodeMap nodes, accounting::ScanState state, bool skips_scanned_nodes);
  Task<> run_scan(RecordPtr node, accounting::ScanState state);
  Task<Result<>> scan_node(RecordPtr node, accounting::ScanState state);

  const Context& context_;
  NodeRegistry& registry_;
  const Census& census_;
  CheckpointImport& checkpoint_import_;
  NetworkFileExchange& network_files_;
  NetworkPublisher& publisher_;
  wire::RecoverPaymentsResponse totals_;
  std::string failure_;
  // With the restore_count of each scan, since it does not count for a later restore.
  std::set<std::pair<NodeId, int64_t>> running_ids_;
  std::weak_ptr<const NodeSnapshot> scanned_snapshot_;
  TimePoint rescan_time_;
  Condition attempt_requested_;
  Condition attempt_ended_;
  Condition scan_ended_;
  TaskScope scans_;
};

}  // namespace larkspur::ledger
