#include "ledger/accounting/audits.hpp"

#include "ledger/accounting/epochs.hpp"
#include "ledger/accounting/restore.hpp"
#include "ledger/accounting/sanctions.hpp"

namespace larkspur::accounting {
namespace {

// Bounds the repetitions that one node can cause.
constexpr int kMaxOpenChallengeCount = 16;
constexpr int kOverdueCountToSuspend = 3;
constexpr size_t kPassCountToReinstate = 20;
static_assert(kOverdueCountToSuspend <= kMaxOpenChallengeCount);

sql::Row make_failure_row(const NodeId& id) { return {id, 0, 1, "F"}; }

Result<> add_results(Connection& connection, std::span<const sql::Row> rows) {
  constexpr std::string_view kStatement = R"(
    INSERT INTO earnings
      (node_id, passed_audit_count, failed_audit_count, recent_audits) VALUES {{}}
    ON CONFLICT (node_id) DO UPDATE SET
      passed_audit_count = earnings.passed_audit_count + excluded.passed_audit_count,
      failed_audit_count = earnings.failed_audit_count + excluded.failed_audit_count,
      recent_audits = substr(excluded.recent_audits || earnings.recent_audits, 1, {}))";
  return connection.insert_rows(fmt::format(kStatement, kPassCountToReinstate), rows);
}

Result<> open_challenge(Connection& connection, const NodeId& id, const AuditReport& report,
                        bool is_failed) {
  ASSIGN_OR_RETURN(
      const int64_t open_count,
      connection.query_integer("SELECT COUNT(*) FROM open_challenges WHERE node_id = $1", {id}));
  if (open_count >= kMaxOpenChallengeCount) return {};
  return connection.execute(
      "INSERT INTO open_challenges (node_id, address, start_unix_time_s, due_unix_time_s, "
      "is_failed) VALUES ($1, $2, $3, $4, $5) ON CONFLICT DO NOTHING",
      {id, report.address, report.unix_time_s, report.repeat_unix_time_s, is_failed});
}

Result<int64_t> count_overdue(Connection& connection, const NodeId& id) {
  return connection.query_integer(
      "SELECT COUNT(*) FROM open_challenges WHERE node_id = $1 AND is_overdue = 1", {id});
}

}  // namespace

Result<> record_audit(Connection& connection, const AuditReport& report) {
  std::vector<sql::Row> rows;
  rows.reserve(report.passed_nodes.size() + report.failed_nodes.size());
  for (const NodeId& id : report.passed_nodes) rows.push_back({id, 1, 0, "P"});
  for (const NodeId& id : report.failed_nodes) {
    rows.push_back(make_failure_row(id));
    RETURN_IF_ERROR(open_challenge(connection, id, report, true));
  }
  for (const NodeId& id : report.deferred_nodes) {
    RETURN_IF_ERROR(open_challenge(connection, id, report, false));
  }
  RETURN_IF_ERROR(add_results(connection, rows));
  RETURN_IF_ERROR(add_epoch_weights(connection, report.passed_nodes, report.price));
  return connection.execute(
      fmt::format("UPDATE epochs SET sampled_chunk_count = sampled_chunk_count + 1, "
                  "under_replicated_count = under_replicated_count + $1, "
                  "missing_count = missing_count + $2 WHERE {}",
                  kCurrentEpochCondition),
      {report.health == ChunkHealth::kUnderReplicated, report.health == ChunkHealth::kMissing});
}

Result<std::vector<OpenChallenge>> list_due_challenges(Connection& connection, int64_t unix_time_s,
                                                       Duration max_delay, size_t limit) {
  ASSIGN_OR_RETURN(
      const auto rows,
      connection.query_rows("SELECT * FROM open_challenges WHERE due_unix_time_s <= "
                            "$1 OR due_unix_time_s > $2 ORDER BY due_unix_time_s LIMIT $3",
                            {unix_time_s, unix_time_s + 1 + max_delay / 1s, limit}));
  std::vector<OpenChallenge> challenges;
  challenges.reserve(rows.size());
  for (const sql::Row& row : rows) {
    challenges.push_back({row[0].get_id<NodeId>(), row[1].get_id<ChunkAddress>(),
                          row[2].get_integer(), row[3].get_integer(), row[4].get_integer(),
                          row[5].get_integer() != 0, row[6].get_integer() != 0});
  }
  return challenges;
}

Result<> update_challenge(Connection& connection, const OpenChallenge& listed,
                          const OpenChallenge& updated, bool may_suspend) {
  constexpr std::string_view kStatement = R"(
    UPDATE open_challenges
    SET due_unix_time_s = $1, owed_duration_s = $2, is_failed = $3, is_overdue = $4
    WHERE node_id = $5 AND address = $6 AND due_unix_time_s = $7 RETURNING is_failed)";
  const NodeId& id = listed.node_id;
  ASSIGN_OR_RETURN(
      const auto changed,
      connection.find_row(kStatement,
                          {updated.due_unix_time_s, updated.owed_duration_s, updated.is_failed,
                           updated.is_overdue, id, listed.address, listed.due_unix_time_s}));
  if (!changed) return {};
  if (updated.is_failed && !listed.is_failed) {
    RETURN_IF_ERROR(add_results(connection, std::array{make_failure_row(id)}));
  }
  if (!updated.is_overdue || !may_suspend) return {};
  ASSIGN_OR_RETURN(const int64_t overdue_count, count_overdue(connection, id));
  ASSIGN_OR_RETURN(const RestoreState state, get_restore_state(connection));
  if (overdue_count < kOverdueCountToSuspend || state == RestoreState::kRestored) return {};
  RETURN_IF_ERROR(append_sanction(connection, id, wire::SANCTION_KIND_SUSPENDED));
  // Only audits during the suspension count toward its end.
  return connection.execute("UPDATE earnings SET recent_audits = 'F' WHERE node_id = $1", {id});
}

Result<> close_challenge(Connection& connection, const OpenChallenge& challenge) {
  return connection.execute("DELETE FROM open_challenges WHERE node_id = $1 AND address = $2",
                            {challenge.node_id, challenge.address});
}

Result<> review_suspension(Connection& connection, const NodeId& id) {
  ASSIGN_OR_RETURN(
      const auto has_passed,
      connection.find_row("SELECT 1 FROM earnings WHERE node_id = $1 AND recent_audits = $2",
                          {id, std::string(kPassCountToReinstate, 'P')}));
  ASSIGN_OR_RETURN(const int64_t overdue_count, count_overdue(connection, id));
  if (!has_passed || overdue_count > 0) return {};
  RETURN_IF_ERROR(append_sanction(connection, id, wire::SANCTION_KIND_REINSTATED));
  return {};
}

Result<std::string> describe_suspension(Connection& connection, const NodeId& id) {
  ASSIGN_OR_RETURN(const wire::SanctionKind kind, get_last_sanction(connection, id));
  if (kind != wire::SANCTION_KIND_SUSPENDED) return "";
  ASSIGN_OR_RETURN(const int64_t overdue_count, count_overdue(connection, id));
  return fmt::format(
      "the ledger has suspended this node, because it repeatedly did not prove chunks that it must "
      "hold ({} still unproved). Check its disk and upload limit, and keep it running: it earns "
      "again once it has proved them and passed {} audits in a row",
      overdue_count, kPassCountToReinstate);
}

}  // namespace larkspur::accounting
