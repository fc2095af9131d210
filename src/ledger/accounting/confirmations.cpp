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

Result<std::vector<std::vector<UnconfirmedPayment>>> find_unconfirmed_payments(
    Connection& connection, std::span<const SavedChunkReport> reports) {
  std::vector<ChunkAddress> addresses;
  for (const SavedChunkReport& report : reports)
    addresses.insert(addresses.end(), report.addresses.begin(), report.addresses.end());
  ASSIGN_OR_RETURN(const PaymentMap payments, find_payments(connection, addresses));
  std::vector<std::vector<UnconfirmedPayment>> results;
  for (const SavedChunkReport& report : reports) {
    std::vector<UnconfirmedPayment>& unconfirmed = results.emplace_back();
    for (const ChunkAddress& address : report.addresses) {
      const auto found = payments.find(address);
      if (found == payments.end()) continue;
      const StoredPayment& payment = found->second;
      if (payment.payer == report.payer && !payment.is_known_as_sent())
        unconfirmed.push_back({payment.unconfirmed_journal_id, address, report.is_team});
    }
  }
  return results;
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
