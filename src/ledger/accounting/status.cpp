#include "ledger/accounting/status.hpp"

#include "ledger/accounting/accounts.hpp"
#include "ledger/accounting/node_alerts.hpp"
#include "ledger/accounting/restore.hpp"
#include "ledger/accounting/sanctions.hpp"

namespace larkspur::accounting {
namespace {

Result<> add_epoch_statistics(Connection& connection, int64_t unix_time_s,
                              wire::BooksStatus& status) {
  constexpr int kRateEpochCount = 8;
  constexpr size_t kAuditEpochCount = 2;
  ASSIGN_OR_RETURN(const auto rows,
                   connection.query_rows("SELECT number, start_unix_time_s, start_payment_count, "
                                         "sampled_chunk_count, under_replicated_count, "
                                         "missing_count FROM epochs ORDER BY number DESC LIMIT $1",
                                         {kRateEpochCount}));
  if (rows.empty()) return {};
  status.set_epoch_number(rows.front()[0].get_integer());
  const int64_t elapsed_s = std::max<int64_t>(unix_time_s - rows.back()[1].get_integer(), 1);
  const int64_t payment_count = status.totals().payment_count() - rows.back()[2].get_integer();
  status.set_payments_per_day(static_cast<double>(payment_count) * to_seconds(24h) /
                              static_cast<double>(elapsed_s));
  for (const sql::Row& row : std::span(rows).first(std::min(rows.size(), kAuditEpochCount))) {
    status.set_sampled_chunk_count(status.sampled_chunk_count() + row[3].get_integer());
    status.set_under_replicated_count(status.under_replicated_count() + row[4].get_integer());
    status.set_missing_count(status.missing_count() + row[5].get_integer());
  }
  return {};
}

}  // namespace

Result<wire::BookTotals> get_totals(Connection& connection) {
  ASSIGN_OR_RETURN(const Account deposits, get_account(connection, kDepositsAccount));
  ASSIGN_OR_RETURN(const Account escrow, get_account(connection, kEscrowAccount));
  ASSIGN_OR_RETURN(const Account payouts, get_account(connection, kPayoutsAccount));
  ASSIGN_OR_RETURN(
      const int64_t balances,
      connection.query_integer(fmt::format(
          "SELECT CAST(SUM(balance) AS BIGINT) FROM accounts WHERE {}", kUserAccountCondition)));
  ASSIGN_OR_RETURN(const int64_t payment_count,
                   connection.query_integer("SELECT payment_count FROM books"));
  wire::BookTotals totals;
  totals.set_deposits(-deposits.balance.value);
  totals.set_balances(balances);
  totals.set_escrow(escrow.balance.value);
  totals.set_payouts(payouts.balance.value);
  totals.set_payment_count(payment_count);
  return totals;
}

Result<wire::BooksStatus> get_status(Connection& connection, int64_t unix_time_s) {
  wire::BooksStatus status;
  ASSIGN_OR_RETURN(*status.mutable_totals(), get_totals(connection));
  constexpr std::string_view kCountQuery = R"(
    WITH sanctioned AS ({})
    SELECT (SELECT COUNT(*) FROM accounts WHERE {}), (SELECT COUNT(*) FROM nodes),
           (SELECT COUNT(*) FROM sanctioned WHERE kind = $1),
           (SELECT COUNT(*) FROM sanctioned WHERE kind = $2))";
  ASSIGN_OR_RETURN(
      const auto counts,
      connection.find_row(fmt::format(kCountQuery, kSanctionedNodesQuery, kUserAccountCondition),
                          {wire::SANCTION_KIND_REVOKED, wire::SANCTION_KIND_SUSPENDED}));
  status.set_account_count((*counts)[0].get_integer());
  status.set_registered_node_count((*counts)[1].get_integer());
  status.set_revoked_node_count((*counts)[2].get_integer());
  status.set_suspended_node_count((*counts)[3].get_integer());
  ASSIGN_OR_RETURN(const int64_t alert_count, count_pending_alerts(connection));
  status.set_pending_alert_count(alert_count);
  ASSIGN_OR_RETURN(const RestoreState state, get_restore_state(connection));
  status.set_is_restore_pending(state != RestoreState::kNone);
  RETURN_IF_ERROR(add_epoch_statistics(connection, unix_time_s, status));
  return status;
}

}  // namespace larkspur::accounting
