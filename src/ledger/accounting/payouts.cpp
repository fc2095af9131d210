#include "ledger/accounting/payouts.hpp"

#include "common/core/unicode.hpp"
#include "ledger/accounting/change_log.hpp"
#include "ledger/accounting/journal.hpp"
#include "ledger/accounting/restore.hpp"
#include "ledger/accounting/spent_earnings.hpp"
#include "ledger/accounting/text.hpp"
#include "ledger/accounting/unfinished_payouts.hpp"

namespace larkspur::accounting {
namespace {

Result<> insert_payout(Connection& connection, const wire::Payout& payout) {
  return connection.execute("INSERT INTO payouts VALUES ($1, $2, $3)",
                            {payout.reference(), payout.number(), payout.total_amount()});
}

wire::Payout decode_payout(const sql::Row& row) {
  wire::Payout payout;
  payout.set_number(row[0].get_integer());
  payout.set_total_amount(row[1].get_integer());
  payout.set_reference(row[2].get_text());
  return payout;
}

Transfer make_payout_transfer(const std::string& account, Amount amount,
                              const std::string& reference, int64_t unix_time_s) {
  return {unix_time_s, TransferKind::kPayout, account, std::string(kPayoutsAccount), amount,
          reference};
}

// Returns the number of the last payout, unless the ledger tables may lack a later one.
Result<int64_t> get_last_number(Connection& connection, int64_t last_exported_number) {
  RETURN_IF_ERROR(check_payouts_allowed(connection));
  ASSIGN_OR_RETURN(const int64_t number,
                   connection.query_integer("SELECT MAX(number) FROM payouts"));
  if (number >= last_exported_number) return number;
  return make_error(ErrorCode::kCorruptData,
                    "payout {} was exported, but the database ends at payout {}: it was rolled "
                    "back; run `larkspur-ledger reconcile`",
                    last_exported_number, number);
}

wire::PayoutItem make_item(const std::string& account, int64_t amount, const std::string& label,
                           int64_t spent_earnings) {
  wire::PayoutItem item;
  item.set_account(account);
  item.set_amount(amount);
  item.set_label(label);
  item.set_spent_earnings(spent_earnings);
  return item;
}

wire::Change make_change(const std::string& reference, const std::string& account) {
  wire::Change change;
  change.mutable_payout()->set_reference(reference);
  change.mutable_payout()->set_account(account);
  return change;
}

// Returns what `account` had spent of its earnings at payout `reference`.
Result<int64_t> get_spent_earnings(Connection& connection, const std::string& reference,
                                   const std::string& account) {
  ASSIGN_OR_RETURN(const wire::Change change,
                   get_latest_change(connection, make_change(reference, account)));
  return change.payout().spent_earnings();
}

Result<> record_spent_earnings(Connection& connection, const std::string& reference,
                               const std::string& account, int64_t amount) {
  if (amount <= 0) return {};
  ASSIGN_OR_RETURN(const int64_t stored_amount, get_spent_earnings(connection, reference, account));
  if (stored_amount > 0) return {};
  wire::Change change = make_change(reference, account);
  change.mutable_payout()->set_spent_earnings(amount);
  RETURN_IF_ERROR(append_change(connection, change));
  return {};
}

// Returns what `account` must have earned, beyond the earnings that the ledger tables have from
// before `payout`, to be paid `amount` on top of what it had spent by then.
Result<Amount> consume_backup_earnings(Connection& connection, const wire::Payout& payout,
                                       const std::string& account, Amount amount) {
  RETURN_IF_ERROR(create_account(connection, account));
  RETURN_IF_ERROR(connection.execute(
      "UPDATE accounts SET backup_earnings = backup_earnings + interim_earnings, "
      "interim_earnings = 0 WHERE account = $1 AND interim_payout_number < $2",
      {account, payout.number()}));
  ASSIGN_OR_RETURN(const int64_t spent_earnings,
                   get_spent_earnings(connection, payout.reference(), account));
  ASSIGN_OR_RETURN(
      const auto rows,
      connection.query_rows(
          "SELECT backup_earnings, backup_spent_earnings FROM accounts WHERE account = $1",
          {account}));
  const int64_t spent_amount = std::max<int64_t>(spent_earnings - rows.at(0)[1].get_integer(), 0);
  const int64_t earned_amount = amount.value + spent_amount;
  const int64_t known_amount = std::clamp<int64_t>(rows[0][0].get_integer(), 0, earned_amount);
  RETURN_IF_ERROR(
      connection.execute("UPDATE accounts SET backup_earnings = backup_earnings - $1, "
                         "backup_spent_earnings = backup_spent_earnings + $2 WHERE account = $3",
                         {known_amount, spent_amount, account}));
  return Amount{earned_amount - known_amount};
}

Result<wire::Payout> create_payout(Connection& connection, const wire::RecordPayoutRequest& request,
                                   const Currency& currency, int64_t unix_time_s) {
  ASSIGN_OR_RETURN(const int64_t last_number,
                   get_last_number(connection, request.last_exported_number()));
  wire::Payout payout;
  payout.set_reference(request.reference());
  std::vector<Transfer> transfers;
  wire::PreviewPayoutRequest preview;
  preview.set_min_amount(request.min_amount());
  while (true) {
    ASSIGN_OR_RETURN(const auto page, preview_payout(connection, preview, currency));
    if (page.items().empty()) break;
    for (const wire::PayoutItem& item : page.items()) {
      transfers.push_back(
          make_payout_transfer(item.account(), {item.amount()}, request.reference(), unix_time_s));
      payout.set_total_amount(payout.total_amount() + item.amount());
      RETURN_IF_ERROR(record_spent_earnings(connection, request.reference(), item.account(),
                                            item.spent_earnings()));
    }
    preview.set_after_account(transfers.back().debit_account);
  }
  if (transfers.empty()) return payout;
  payout.set_number(last_number + 1);
  RETURN_IF_ERROR(post_transfers(connection, transfers));
  RETURN_IF_ERROR(insert_payout(connection, payout));
  return payout;
}

std::unexpected<Error> make_conflict_error(const wire::Payout& payout) {
  return make_error(ErrorCode::kAlreadyExists,
                    "payout '{}' with number {} and total {} conflicts with the recorded payouts",
                    payout.reference(), payout.number(), payout.total_amount());
}

Result<> import_payout_header(Connection& connection, const wire::Payout& payout) {
  ASSIGN_OR_RETURN(const auto stored, find_payout(connection, payout.reference()));
  // Release 0.1.0 has recorded references that differ only in case.
  if (stored && stored->reference() == payout.reference()) {
    if (stored->SerializeAsString() == payout.SerializeAsString()) return {};
    return make_conflict_error(payout);
  }
  ASSIGN_OR_RETURN(
      const auto same_number,
      connection.find_row("SELECT 1 FROM payouts WHERE number = $1", {payout.number()}));
  if (same_number || payout.number() < 1) return make_conflict_error(payout);
  RETURN_IF_ERROR(freeze_payouts(connection));
  return insert_payout(connection, payout);
}

// Returns the amount that was not recorded yet.
Result<Amount> import_item(Connection& connection, const wire::Payout& payout,
                           const wire::PayoutItem& item, int64_t unix_time_s) {
  ASSIGN_OR_RETURN(const AccountId id, AccountId::from_text(item.account()));
  const std::string name = id.to_text();
  const Amount amount{item.amount()};
  ASSIGN_OR_RETURN(const int64_t stored_amount,
                   connection.query_integer("SELECT amount FROM journal WHERE kind = 'payout' "
                                            "AND reference = $1 AND debit_account = $2",
                                            {payout.reference(), name}));
  if (stored_amount == amount.value) return Amount{};
  if (stored_amount != 0 || amount <= Amount{}) return make_conflict_error(payout);

  RETURN_IF_ERROR(
      record_spent_earnings(connection, payout.reference(), name, item.spent_earnings()));
  ASSIGN_OR_RETURN(const Amount forgotten_earnings,
                   consume_backup_earnings(connection, payout, name, amount));
  std::vector<Transfer> transfers;
  if (forgotten_earnings > Amount{}) {
    transfers.push_back({unix_time_s, TransferKind::kEarnings, std::string(kEscrowAccount), name,
                         forgotten_earnings, "recovered"});
  }
  transfers.push_back(make_payout_transfer(name, amount, payout.reference(), unix_time_s));
  ASSIGN_OR_RETURN(const int64_t first_id, post_transfers(connection, transfers));
  RETURN_IF_ERROR(mark_entry_recovered(connection, first_id + std::ssize(transfers) - 1, 0));
  return amount;
}

}  // namespace

Result<std::optional<wire::Payout>> find_payout(Connection& connection,
                                                const std::string& reference) {
  RETURN_IF_ERROR(validate_payout_reference(reference));
  ASSIGN_OR_RETURN(
      const auto rows,
      connection.query_rows(
          "SELECT number, total_amount, reference FROM payouts ORDER BY reference = $1 DESC",
          {reference}));
  // SQL's lower() follows the server's locale.
  const auto row = std::ranges::find(rows, fold_case(reference), [](const sql::Row& candidate) {
    return fold_case(candidate[2].get_text());
  });
  if (row == rows.end()) return std::nullopt;
  return decode_payout(*row);
}

Result<> check_payouts_allowed(Connection& connection) {
  ASSIGN_OR_RETURN(const RestoreState state, get_restore_state(connection));
  if (state != RestoreState::kNone) {
    return make_error(ErrorCode::kPermissionDenied,
                      "payouts are frozen since the database was restored; run `larkspur-ledger "
                      "reconcile`");
  }
  return check_payouts_exported(connection);
}

Result<wire::PreviewPayoutResponse> preview_payout(Connection& connection,
                                                   const wire::PreviewPayoutRequest& request,
                                                   const Currency& currency) {
  RETURN_IF_ERROR(check_payouts_allowed(connection));
  const int64_t cent = currency.code.empty() ? 1 : std::max<int64_t>(currency.unit_count / 100, 1);
  constexpr std::string_view kQuery = R"(
    SELECT account, balance / $1 * $1, unpaid_earnings / $1 * $1, label, spent_earnings FROM accounts
    WHERE is_frozen = 0 AND balance / $1 * $1 >= $2 AND unpaid_earnings / $1 * $1 >= $2
      AND account > $3 ORDER BY account LIMIT $4)";
  ASSIGN_OR_RETURN(const auto rows,
                   connection.query_rows(kQuery, {cent, std::max<int64_t>(request.min_amount(), 1),
                                                  request.after_account(), kPageSize}));
  wire::PreviewPayoutResponse response;
  for (const sql::Row& row : rows) {
    const int64_t amount = std::min(row[1].get_integer(), row[2].get_integer());
    *response.add_items() =
        make_item(row[0].get_text(), amount, row[3].get_text(), row[4].get_integer());
  }
  return response;
}

Result<wire::RecordPayoutResponse> record_payout(Connection& connection,
                                                 const wire::RecordPayoutRequest& request,
                                                 const Currency& currency, int64_t unix_time_s) {
  ASSIGN_OR_RETURN(auto payout, find_payout(connection, request.reference()));
  wire::RecordPayoutResponse response;
  response.set_is_new(!payout);
  if (!payout) {
    ASSIGN_OR_RETURN(payout, create_payout(connection, request, currency, unix_time_s));
  }
  *response.mutable_payout() = *payout;
  return response;
}

Result<wire::ListPayoutItemsResponse> list_payout_items(
    Connection& connection, const wire::ListPayoutItemsRequest& request) {
  constexpr std::string_view kQuery = R"(
    SELECT debit_account, amount, (SELECT label FROM accounts WHERE account = debit_account)
    FROM journal WHERE kind = 'payout' AND reference = $1 AND debit_account > $2
    ORDER BY debit_account LIMIT $3)";
  ASSIGN_OR_RETURN(
      const auto rows,
      connection.query_rows(kQuery, {request.reference(), request.after_account(), kPageSize}));
  wire::ListPayoutItemsResponse response;
  ASSIGN_OR_RETURN(const auto payout, find_payout(connection, request.reference()));
  if (payout) response.set_number(payout->number());
  for (const sql::Row& row : rows) {
    const std::string& account = row[0].get_text();
    ASSIGN_OR_RETURN(const int64_t spent_earnings,
                     get_spent_earnings(connection, request.reference(), account));
    *response.add_items() =
        make_item(account, row[1].get_integer(), row[2].get_text(), spent_earnings);
  }
  return response;
}

Result<wire::ImportPayoutResponse> import_payout(Connection& connection,
                                                 const wire::ImportPayoutRequest& request,
                                                 int64_t unix_time_s) {
  RETURN_IF_ERROR(import_payout_header(connection, request.payout()));
  Amount imported;
  for (const wire::PayoutItem& item : request.items()) {
    ASSIGN_OR_RETURN(const Amount amount,
                     import_item(connection, request.payout(), item, unix_time_s));
    imported += amount;
  }
  wire::ImportPayoutResponse response;
  response.set_imported_amount(imported.value);
  return response;
}

Result<wire::Payout> get_last_payout(Connection& connection) {
  ASSIGN_OR_RETURN(
      const auto row,
      connection.find_row(
          "SELECT number, total_amount, reference FROM payouts ORDER BY 1 DESC LIMIT 1"));
  return row ? decode_payout(*row) : wire::Payout();
}

Result<int64_t> get_max_known_payout_number(Connection& connection) {
  return connection.query_integer(
      "SELECT MAX(number) FROM (SELECT number FROM payouts "
      "UNION ALL SELECT min_payout_number FROM books) AS numbers");
}

Result<> expect_payout_number(Connection& connection, int64_t number) {
  ASSIGN_OR_RETURN(const int64_t last_number,
                   connection.query_integer("SELECT MAX(number) FROM payouts"));
  if (last_number >= number) return {};
  ASSIGN_OR_RETURN(const RestoreState state, get_restore_state(connection));
  if (state == RestoreState::kNone) RETURN_IF_ERROR(mark_restored(connection));
  return connection.execute("UPDATE books SET min_payout_number = $1 WHERE min_payout_number < $1",
                            {number});
}

Result<> expect_payout(Connection& connection, const std::string& reference) {
  if (reference.empty()) return {};
  ASSIGN_OR_RETURN(const auto payout, find_payout(connection, reference));
  return payout ? Result<>() : freeze_payouts(connection);
}

}  // namespace larkspur::accounting
