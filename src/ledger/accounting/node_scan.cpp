#include "ledger/accounting/node_scan.hpp"

namespace larkspur::accounting {

Result<ScanState> get_scan_state(Connection& connection) {
  ASSIGN_OR_RETURN(const RestoreState state, get_restore_state(connection));
  ASSIGN_OR_RETURN(
      const auto rows,
      connection.query_rows(
          "SELECT restore_count, backup_unix_time_s, recovery_unix_time_s FROM books"));
  const sql::Row& row = rows.at(0);
  return ScanState{state, row[0].get_integer(), row[1].get_integer(), row[2].get_integer()};
}

Result<std::set<NodeId>> list_unscanned_nodes(Connection& connection) {
  ASSIGN_OR_RETURN(const auto rows, connection.query_rows(
                                        "SELECT node_id FROM nodes WHERE is_reconciled IN ($1, $2)",
                                        {NodeScanState::kUnscanned, NodeScanState::kWaived}));
  std::set<NodeId> ids;
  for (const sql::Row& row : rows) ids.insert(row[0].get_id<NodeId>());
  return ids;
}

Result<> mark_node_reconciled(Connection& connection, const NodeId& id, int64_t restore_count) {
  return connection.execute(
      "UPDATE nodes SET is_reconciled = $1 WHERE node_id = $2 AND $3 = (SELECT restore_count FROM "
      "books)",
      {NodeScanState::kScanned, id, restore_count});
}

Result<> replace_scan_state(Connection& connection, NodeScanState old_state,
                            NodeScanState new_state) {
  return connection.execute("UPDATE nodes SET is_reconciled = $1 WHERE is_reconciled = $2",
                            {new_state, old_state});
}

Result<> check_scan_coverage(Connection& connection, const std::set<NodeId>& listed_ids,
                             int64_t receipt_count) {
  constexpr std::string_view kQuery = R"(
    SELECT node_id, is_reconciled, was_online,
           (SELECT COUNT(*) FROM sanctions WHERE sanctions.node_id = nodes.node_id AND kind = 0),
           has_departed
    FROM nodes)";
  ASSIGN_OR_RETURN(const auto rows, connection.query_rows(kQuery));
  ASSIGN_OR_RETURN(const RestoreState state, get_restore_state(connection));
  ASSIGN_OR_RETURN(const int64_t min_count,
                   connection.query_integer(
                       "SELECT min_node_count FROM books WHERE restore_state = 'restored'"));
  int64_t expected_count = 0;
  int64_t scanned_count = 0;
  int64_t revoked_count = 0;
  for (const sql::Row& row : rows) {
    const bool is_listed = listed_ids.contains(row[0].get_id<NodeId>());
    // `min_count` omits a departed node too, so its scan must not replace that of another node.
    if (row[4].get_integer() != 0 && !is_listed) continue;
    const bool was_online = state == RestoreState::kRestored && row[2].get_integer() != 0;
    if (const auto scan_state = static_cast<NodeScanState>(row[1].get_integer());
        scan_state == NodeScanState::kScanned || scan_state == NodeScanState::kReported) {
      ++scanned_count;
      ++expected_count;
    } else if (row[3].get_integer() != 0) {
      // A revoked node stays online in the ledger tables until the next census.
      if (was_online) ++revoked_count;
    } else if (was_online || is_listed) {
      ++expected_count;
    }
  }
  expected_count = std::max(expected_count, min_count - revoked_count);
  // A chunk may have been only on revoked nodes and on one that can return.
  if (expected_count > scanned_count) expected_count += revoked_count;
  const int64_t missing_count = expected_count - scanned_count;
  if (scanned_count > 0 && (missing_count < receipt_count || 10 * missing_count <= expected_count))
    return {};
  return make_error(ErrorCode::kUnavailable, "only {} of {} nodes have listed their proofs",
                    scanned_count, expected_count);
}

Result<> waive_unscanned_nodes(Connection& connection, const std::set<NodeId>& listed_ids) {
  ASSIGN_OR_RETURN(const RestoreState state, get_restore_state(connection));
  if (state != RestoreState::kRestored) return {};
  ASSIGN_OR_RETURN(
      const auto rows,
      connection.query_rows(
          "SELECT node_id, was_online, has_departed FROM nodes WHERE is_reconciled = $1",
          {NodeScanState::kUnscanned}));
  for (const sql::Row& row : rows) {
    if (!listed_ids.contains(row[0].get_id<NodeId>()) &&
        (row[1].get_integer() == 0 || row[2].get_integer() != 0))
      continue;
    RETURN_IF_ERROR(connection.execute("UPDATE nodes SET is_reconciled = $1 WHERE node_id = $2",
                                       {NodeScanState::kWaived, row[0]}));
  }
  return {};
}

Result<int64_t> find_incomplete_recovery(Connection& connection, int64_t receipt_count) {
  ASSIGN_OR_RETURN(const ScanState state, get_scan_state(connection));
  if (state.recovery_unix_time_s == 0) return 0;
  // A revocation shows nothing about a node's records, and any of the others can return with them.
  constexpr std::string_view kQuery = R"(
    SELECT COUNT(CASE WHEN is_reconciled = $1 THEN 1 END), COUNT(*),
           COUNT(CASE WHEN is_reconciled = $1 AND NOT EXISTS (
             SELECT 1 FROM sanctions WHERE sanctions.node_id = nodes.node_id AND kind = 0) THEN 1 END)
    FROM nodes WHERE is_reconciled = $1 OR was_online = 1)";
  ASSIGN_OR_RETURN(const auto rows, connection.query_rows(kQuery, {NodeScanState::kWaived}));
  const int64_t waived_count = rows.at(0)[0].get_integer();
  const bool may_any_return = rows.at(0)[2].get_integer() > 0;
  return may_any_return && waived_count >= receipt_count &&
                 10 * waived_count > rows.at(0)[1].get_integer()
             ? state.recovery_unix_time_s
             : 0;
}

Result<> mark_payments_recovered(Connection& connection, int64_t restore_count,
                                 int64_t unix_time_s) {
  return connection.execute(
      "UPDATE books SET restore_state = 'payments_recovered', recovery_unix_time_s = $1 "
      "WHERE restore_state = 'restored' AND restore_count = $2",
      {unix_time_s, restore_count});
}

}  // namespace larkspur::accounting
