#include "ledger/accounting/references.hpp"

#include <set>

#include "common/core/unicode.hpp"
#include "ledger/accounting/text.hpp"

namespace larkspur::accounting {
namespace {

constexpr std::string_view kInsertReferences = "INSERT INTO journal_references VALUES {}";

}  // namespace

std::string compute_reference_key(std::string_view reference) {
  std::string key = fold_case(clean_pasted_token(reference));
  if (!key.empty() && key.find_first_not_of("0123456789") == std::string::npos) {
    key.erase(0, std::min(key.find_first_not_of('0'), key.size() - 1));
  }
  return key;
}

Result<std::string> parse_reference(std::string_view text) {
  text = trim_text(text);
  RETURN_IF_ERROR(validate_text(text, "the reference"));
  if (!compute_reference_key(text).empty()) return std::string(text);
  return make_error(ErrorCode::kInvalidArgument, "the reference is empty");
}

bool has_same_effect(const Transfer& left, const Transfer& right) {
  return left.debit_account == right.debit_account && left.credit_account == right.credit_account &&
         left.amount == right.amount;
}

Result<std::vector<ReferencedTransfer>> find_by_reference(Connection& connection, TransferKind kind,
                                                          std::string_view reference) {
  constexpr std::string_view kQuery = R"(
    SELECT unix_time_s, debit_account, credit_account, amount, reference, id, is_reversed
    FROM journal_references CROSS JOIN journal
    WHERE journal_references.kind = $1 AND reference_key = $2 AND id = journal_id ORDER BY id)";
  ASSIGN_OR_RETURN(
      const auto rows,
      connection.query_rows(kQuery, {get_kind_name(kind), compute_reference_key(reference)}));
  std::vector<ReferencedTransfer> entries;
  entries.reserve(rows.size());
  for (const sql::Row& row : rows) {
    const Transfer transfer{row[0].get_integer(),
                            kind,
                            row[1].get_text(),
                            row[2].get_text(),
                            Amount{row[3].get_integer()},
                            row[4].get_text()};
    entries.push_back({transfer, row[5].get_integer(), row[6].get_integer() != 0});
  }
  return entries;
}

Result<std::optional<Transfer>> find_wallet_transfer(Connection& connection,
                                                     const std::string& sender,
                                                     std::string_view reference) {
  constexpr std::string_view kQuery = R"(
    SELECT unix_time_s, credit_account, amount, reference FROM account_transfers CROSS JOIN journal
    WHERE account = $1 AND reference_key = $2 AND id = journal_id)";
  ASSIGN_OR_RETURN(const auto row,
                   connection.find_row(kQuery, {sender, compute_reference_key(reference)}));
  if (!row) return std::nullopt;
  return Transfer{(*row)[0].get_integer(), TransferKind::kTransfer,         sender,
                  (*row)[1].get_text(),    Amount{(*row)[2].get_integer()}, (*row)[3].get_text()};
}

Result<bool> has_equal_transfer(Connection& connection, const Transfer& transfer) {
  ASSIGN_OR_RETURN(const auto own,
                   find_wallet_transfer(connection, transfer.debit_account, transfer.reference));
  if (own && has_same_effect(*own, transfer)) return true;
  ASSIGN_OR_RETURN(const auto others,
                   find_by_reference(connection, transfer.kind, transfer.reference));
  return std::ranges::any_of(others, std::bind_front(has_same_effect, transfer));
}

Result<> post_with_reference(Connection& connection, const Transfer& transfer,
                             std::string_view alternative_reference) {
  ASSIGN_OR_RETURN(const int64_t id, post_transfers(connection, {&transfer, 1}));
  std::vector<sql::Row> rows;
  for (const std::string& key : std::set{compute_reference_key(transfer.reference),
                                         compute_reference_key(alternative_reference)}) {
    if (!key.empty()) rows.push_back({get_kind_name(transfer.kind), key, id, 0});
  }
  if (transfer.kind == TransferKind::kDeposit) {
    RETURN_IF_ERROR(connection.execute(
        "INSERT INTO deposit_origins (journal_id, account, amount) VALUES ($1, $2, $3)",
        {id, transfer.credit_account, transfer.amount.value}));
  }
  if (transfer.kind == TransferKind::kDeposit && !alternative_reference.starts_with("row:")) {
    RETURN_IF_ERROR(connection.execute("INSERT INTO manual_deposits VALUES ($1, $2, $3)",
                                       {transfer.credit_account, transfer.amount.value, id}));
  }
  return connection.insert_rows(kInsertReferences, rows);
}

Result<> add_reference(Connection& connection, const ReferencedTransfer& entry,
                       std::string_view reference) {
  const std::vector<sql::Row> rows = {{get_kind_name(entry.kind), compute_reference_key(reference),
                                       entry.journal_id, entry.is_reversed}};
  return connection.insert_rows(kInsertReferences, rows);
}

Result<> post_reversal(Connection& connection, const ReferencedTransfer& entry,
                       int64_t unix_time_s) {
  const Transfer reversal{unix_time_s,          TransferKind::kReversal,
                          entry.credit_account, entry.debit_account,
                          entry.amount,         entry.reference};
  RETURN_IF_ERROR(post_transfers(connection, {&reversal, 1}));
  return connection.execute("UPDATE journal_references SET is_reversed = 1 WHERE journal_id = $1",
                            {entry.journal_id});
}

Result<> index_deposit_references(Connection& connection) {
  ASSIGN_OR_RETURN(const auto reversals,
                   connection.query_rows("SELECT reference FROM journal WHERE credit_account = $1",
                                         {kDepositsAccount}));
  std::set<std::string> reversed;
  for (const sql::Row& row : reversals) reversed.insert(row[0].get_text());
  ASSIGN_OR_RETURN(
      auto rows, connection.query_rows("SELECT reference, id FROM journal WHERE debit_account = $1",
                                       {kDepositsAccount}));
  for (sql::Row& row : rows) {
    const std::string reference = row[0].get_text();
    row = {get_kind_name(TransferKind::kDeposit), compute_reference_key(reference), row[1],
           reversed.contains(reference)};
  }
  return connection.insert_rows(kInsertReferences, rows);
}

}  // namespace larkspur::accounting
