#include "ledger/accounting/imported_rows.hpp"

namespace larkspur::accounting {
namespace {

// A treasurer may enter a transfer on the payer's word, before the bank books it.
constexpr int64_t kMaxBookingDelayS = 14 * 24 * 3600;

}  // namespace

Result<> link_imported_row(Connection& connection, const wire::DepositRequest& row,
                           const ReferencedTransfer& entry) {
  constexpr std::string_view kQuery =
      "SELECT journal_id FROM journal_references WHERE journal_id = $1 AND reference_key LIKE "
      "'row:%'";
  ASSIGN_OR_RETURN(const auto other_rows, connection.query_rows(kQuery, {entry.journal_id}));
  if (!other_rows.empty() && row.may_repeat_reference()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "a different row with its reference '{}', account and amount was imported "
                      "earlier. If it is another transfer, name the bank's unique id with "
                      "--reference-column; otherwise it is credited already",
                      entry.reference);
  }
  return add_reference(connection, entry, row.alternative_reference());
}

Result<> check_manual_deposits(Connection& connection, const wire::DepositRequest& row,
                               const Transfer& transfer) {
  constexpr std::string_view kQuery = R"(
    SELECT reference FROM manual_deposits AS manual CROSS JOIN journal
    WHERE account = $1 AND manual.amount = $2 AND id = manual.journal_id AND unix_time_s >= $3
      AND NOT EXISTS (SELECT 1 FROM journal_references
                      WHERE journal_id = id AND (is_reversed <> 0 OR reference_key LIKE 'row:%'))
    LIMIT 1)";
  ASSIGN_OR_RETURN(const auto entries,
                   connection.query_rows(kQuery, {transfer.credit_account, transfer.amount.value,
                                                  row.min_unix_time_s() - kMaxBookingDelayS}));
  if (entries.empty()) return {};
  return make_error(ErrorCode::kAlreadyExists,
                    "it has the account and amount of deposit '{}', which was entered by hand. If "
                    "it is that transfer, reverse that deposit and import again; otherwise enter "
                    "this one by hand with --reference '{}'",
                    entries[0][0].get_text(), transfer.reference);
}

Result<bool> has_reversed_manual_deposit(Connection& connection, std::string_view account,
                                         Amount amount) {
  constexpr std::string_view kQuery = R"(
    SELECT 1 FROM manual_deposits JOIN journal_references USING (journal_id)
    WHERE account = $1 AND amount = $2 AND is_reversed <> 0 LIMIT 1)";
  ASSIGN_OR_RETURN(const auto row, connection.find_row(kQuery, {account, amount.value}));
  return row.has_value();
}

}  // namespace larkspur::accounting
