#include "ledger/accounting/confirmations.hpp"

#include "ledger/accounting/payments.hpp"

namespace larkspur::accounting {

Result<std::vector<UnconfirmedPayment>> list_unconfirmed(Connection& connection,
                                                         const UnconfirmedPayment& after,
                                                         size_t limit) {
  ASSIGN_OR_RETURN(
      const auto rows,
      connection.query_rows("SELECT journal_id, address FROM unconfirmed_payments "
                            "WHERE (journal_id, address) > ($1, $2) ORDER BY 1, 2 LIMIT $3",
                            {after.journal_id, after.address, limit}));
  std::vector<UnconfirmedPayment> payments;
  payments.reserve(rows.size());
  for (const sql::Row& row : rows) {
    payments.push_back({row[0].get_integer(), row[1].get_id<ChunkAddress>()});
  }
  return payments;
}

Result<> confirm_payments(Connection& connection, std::span<const UnconfirmedPayment> payments) {
  std::vector<sql::Row> rows;
  std::vector<sql::Row> reported_rows;
  for (const auto& [journal_id, address, is_team_report] : payments) {
    rows.push_back({journal_id, address});
    if (is_team_report) reported_rows.push_back({kReportedJournalId, address});
  }
  RETURN_IF_ERROR(connection.delete_rows("unconfirmed_payments", "journal_id, address", rows));
  return connection.insert_rows("INSERT INTO unconfirmed_payments VALUES {} ON CONFLICT DO NOTHING",
                                reported_rows);
}

Result<std::vector<UnconfirmedPayment>> find_unconfirmed_payments(
    Connection& connection, const AccountId& payer, std::span<const ChunkAddress> addresses) {
  ASSIGN_OR_RETURN(const PaymentMap payments, find_payments(connection, addresses));
  ASSIGN_OR_RETURN(const bool is_team, is_team_account(connection, payer));
  std::vector<UnconfirmedPayment> unconfirmed;
  for (const auto& [address, payment] : payments) {
    if (payment.payer == payer && !payment.is_known_as_sent())
      unconfirmed.push_back({payment.unconfirmed_journal_id, address, is_team});
  }
  return unconfirmed;
}

Result<> mark_payments_undetermined(Connection& connection) {
  return connection.execute(fmt::format(
      "INSERT INTO unconfirmed_payments SELECT {}, address FROM payments", kUndeterminedJournalId));
}

Result<> mark_early_payments_undetermined(Connection& connection) {
  constexpr std::string_view kStatement = R"(
    INSERT INTO unconfirmed_payments SELECT {}, address FROM payments
    WHERE journal_id < COALESCE((SELECT MIN(journal_id) FROM unconfirmed_payments), journal_id + 1))";
  return connection.execute(fmt::format(kStatement, kUndeterminedJournalId));
}

}  // namespace larkspur::accounting
