#include "ledger/accounting/spent_earnings.hpp"

#include <algorithm>
#include <set>

#include "ledger/accounting/imported_rows.hpp"
#include "ledger/accounting/references.hpp"

namespace larkspur::accounting {
namespace {

Result<> set_unpaid_earnings(Connection& connection, std::string_view account, int64_t amount) {
  return connection.execute(
      "UPDATE accounts SET spent_earnings = spent_earnings + unpaid_earnings - $1, "
      "unpaid_earnings = $1 WHERE account = $2",
      {amount, account});
}

Result<int64_t> replay_unpaid_earnings(Connection& connection, const std::string& account) {
  constexpr std::string_view kQuery = R"(
    SELECT id, kind, amount, reference FROM journal WHERE credit_account = $1
    UNION ALL SELECT id, kind, -amount, reference FROM journal WHERE debit_account = $1
    ORDER BY 1)";
  int64_t balance = 0;
  int64_t earnings = 0;
  bool is_order_known = true;
  std::set<std::string> reversed_keys;
  const auto apply_entry = [&](const sql::Row& row) {
    const std::string& kind = row[1].get_text();
    const auto compute_key = [&] { return compute_reference_key(row[3].get_text()); };
    if (kind == "reversal") reversed_keys.insert(compute_key());
    // The deposits after a recovered payment may be repeated ones that preceded it.
    if (kind == "payment") is_order_known = row[3].get_text() != "recovered";
    if (is_order_known &&
        (kind == "transfer" || (kind == "deposit" && !reversed_keys.contains(compute_key())))) {
      earnings = std::min(earnings, balance);
    }
    balance += row[2].get_integer();
    if (kind == "earnings" || kind == "payout") earnings += row[2].get_integer();
    if (kind == "transfer" || (kind == "payment" && row[3].get_text() != "recovered")) {
      earnings = std::min(earnings, balance);
    }
    earnings = std::max<int64_t>(earnings, 0);
    return Result<>();
  };
  RETURN_IF_ERROR(connection.for_each_row(kQuery, {account}, apply_entry));
  return earnings;
}

// Returns whether `posting`, a row of recompute_account, follows the reversal that it corrects.
// A payment or transfer after a reversal has already counted the earnings that covered it as spent.
Result<bool> is_correction(Connection& connection, const std::string& account,
                           const sql::Row& posting) {
  if (posting[0].get_text() != "deposit") return false;
  constexpr std::string_view kQuery = R"(
    SELECT reference, amount FROM journal AS reversal, books
    WHERE debit_account = $1 AND kind <> 'payment' AND kind = 'reversal' AND id < $2 AND NOT EXISTS (
      SELECT 1 FROM journal AS debit
      WHERE debit.debit_account || '' = $1 AND debit.id > reversal.id
        AND substr(debit.debit_account, 1, 8) = substr($1, 1, 8)
        AND debit.kind IN ('payment', 'transfer') AND CASE debit.reference
          WHEN 'recovered' THEN debit.unix_time_s > reversal.unix_time_s OR reversal.id <= backup_journal_id
          ELSE debit.id < $2 END))";
  ASSIGN_OR_RETURN(const auto reversals, connection.query_rows(kQuery, {account, posting[5]}));
  const std::string key = compute_reference_key(posting[2].get_text());
  const Amount amount{posting[1].get_integer()};
  bool has_equal_reversal = false;
  for (const sql::Row& reversal : reversals) {
    if (compute_reference_key(reversal[0].get_text()) == key) return true;
    if (reversal[1].get_integer() == amount.value) has_equal_reversal = true;
  }
  const bool is_imported = posting[4].get_integer() > 0;
  if (!is_imported || !has_equal_reversal) return false;
  return has_reversed_manual_deposit(connection, account, amount);
}

// Proofs state only the second of a payment, so a recovered credit brings its own deficit. The time
// decides only between recovered entries and new ones. No payout can follow a new one.
// An entry is older than a recovered one if the backup, from an unfinished restore, already had it.
// A replayed entry precedes those with a higher id, even if the clock was set back.
Result<> recompute_account(Connection& connection, const std::string& account, int64_t balance,
                           int64_t net_earnings, int64_t spent_amount) {
  constexpr std::string_view kQuery = R"(
    SELECT kind, amount, reference, COALESCE(deficit, -1),
           (SELECT COUNT(*) FROM journal_references AS keys
            WHERE keys.journal_id = id AND reference_key LIKE 'row:%'), id
    FROM (
      SELECT id, unix_time_s, kind, amount, reference FROM journal
      WHERE credit_account = $1 AND kind <> 'payment' AND id > (SELECT backup_journal_id FROM books)
      UNION ALL SELECT id, unix_time_s, kind, -amount, reference FROM journal
      WHERE debit_account || '' = $1 AND substr(debit_account, 1, 8) = substr($1, 1, 8)
        AND id > (SELECT backup_journal_id FROM books)) AS postings
    LEFT JOIN recovered_entries ON journal_id = id
    ORDER BY kind = 'payout' OR (kind = 'earnings' AND reference = 'recovered') DESC,
             CASE WHEN journal_id IS NULL THEN unix_time_s ELSE
               MIN(CASE WHEN kind IN ('deposit', 'transfer') THEN unix_time_s END)
                 OVER (ORDER BY id DESC) END,
             reference <> 'recovered', id)";
  ASSIGN_OR_RETURN(const auto rows, connection.query_rows(kQuery, {account}));
  const auto add_amount = [&](const sql::Row& row, int64_t sign) {
    const std::string& kind = row[0].get_text();
    balance += sign * row[1].get_integer();
    if (kind == "earnings" || kind == "payout") net_earnings += sign * row[1].get_integer();
  };
  const auto cover_deficit = [&](int64_t deficit) {
    spent_amount = std::min(std::max(spent_amount, deficit), net_earnings);
  };

  for (const sql::Row& row : rows) add_amount(row, -1);
  // The part of the deficit that a payment or transfer has made final. A reversal's is provisional.
  int64_t final_deficit = 0;
  for (const sql::Row& row : rows) {
    const std::string& kind = row[0].get_text();
    if (const int64_t deficit = row[3].get_integer(); deficit >= 0) {
      if (row[1].get_integer() > 0) cover_deficit(deficit);
    } else if (kind == "transfer" || kind == "deposit") {
      ASSIGN_OR_RETURN(const bool corrects_deposit, is_correction(connection, account, row));
      cover_deficit(corrects_deposit ? final_deficit : net_earnings - balance);
    }
    add_amount(row, 1);
    const bool is_spending = kind == "payment" || (kind == "transfer" && row[1].get_integer() < 0);
    const int64_t deficit = net_earnings - balance;
    final_deficit = is_spending ? deficit : std::min(final_deficit, deficit);
  }
  cover_deficit(final_deficit);
  return set_unpaid_earnings(connection, account, net_earnings - spent_amount);
}

}  // namespace

Result<> deduct_spent_earnings(Connection& connection, std::string_view account) {
  ASSIGN_OR_RETURN(const Account state, get_account(connection, account));
  const Amount covered_amount = std::max(state.balance, Amount{});
  if (state.unpaid_earnings <= covered_amount) return {};
  return set_unpaid_earnings(connection, account, covered_amount.value);
}

Result<Amount> sum_recovered_payments(Connection& connection, std::string_view account) {
  constexpr std::string_view kQuery = R"(
    SELECT CAST(SUM(amount) AS BIGINT) FROM books CROSS JOIN journal
    WHERE restore_state <> 'none' AND debit_account || '' = $1
      AND substr(debit_account, 1, 8) = substr($1, 1, 8)
      AND id > backup_journal_id AND kind = 'payment' AND reference = 'recovered')";
  ASSIGN_OR_RETURN(const int64_t amount, connection.query_integer(kQuery, {account}));
  return Amount{amount};
}

Result<> mark_next_credit_repeated(Connection& connection, std::string_view account,
                                   bool is_correction) {
  ASSIGN_OR_RETURN(const Amount later_amount, sum_recovered_payments(connection, account));
  ASSIGN_OR_RETURN(
      const auto row,
      connection.find_row(
          "SELECT last_journal_id + 1, unpaid_earnings + spent_earnings - balance - $2 "
          "FROM accounts, books WHERE account = $1 AND restore_state <> 'none'",
          {account, later_amount.value}));
  if (!row) return {};
  return mark_entry_recovered(connection, (*row)[0].get_integer(),
                              is_correction ? 0 : std::max<int64_t>((*row)[1].get_integer(), 0));
}

Result<> record_backup_spent_earnings(Connection& connection) {
  RETURN_IF_ERROR(
      connection.execute("UPDATE accounts SET backup_spent_earnings = spent_earnings "
                         "WHERE backup_spent_earnings <> spent_earnings"));
  RETURN_IF_ERROR(connection.execute("DELETE FROM recovered_entries"));
  return connection.execute("UPDATE books SET backup_journal_id = last_journal_id");
}

Result<> mark_entry_recovered(Connection& connection, int64_t journal_id, int64_t deficit) {
  return connection.execute("INSERT INTO recovered_entries VALUES ($1, $2) ON CONFLICT DO NOTHING",
                            {journal_id, deficit});
}

Result<> recompute_spent_earnings(Connection& connection) {
  // Unpaid earnings are negative if an imported payout covers some that were deducted meanwhile.
  constexpr std::string_view kQuery = R"(
    SELECT account, balance, unpaid_earnings + spent_earnings, backup_spent_earnings
    FROM accounts, books
    WHERE (unpaid_earnings <> 0 OR spent_earnings <> 0)
      AND (unpaid_earnings NOT BETWEEN 0 AND balance OR spent_earnings <> backup_spent_earnings
           OR EXISTS (SELECT 1 FROM journal WHERE debit_account = account
                      AND substr(debit_account, 1, 8) = substr(account, 1, 8)
                      AND id > backup_journal_id AND kind <> 'payout')
           OR EXISTS (SELECT 1 FROM journal WHERE credit_account = account AND kind <> 'payment'
                      AND id > backup_journal_id AND kind <> 'earnings')))";
  ASSIGN_OR_RETURN(const auto rows, connection.query_rows(kQuery));
  for (const sql::Row& row : rows) {
    RETURN_IF_ERROR(recompute_account(connection, row[0].get_text(), row[1].get_integer(),
                                      row[2].get_integer(), row[3].get_integer()));
  }
  return {};
}

Result<> migrate_spent_earnings(Connection& connection) {
  ASSIGN_OR_RETURN(const auto rows,
                   connection.query_rows("SELECT account FROM accounts WHERE unpaid_earnings > 0"));
  for (const sql::Row& row : rows) {
    ASSIGN_OR_RETURN(const int64_t earnings, replay_unpaid_earnings(connection, row[0].get_text()));
    RETURN_IF_ERROR(set_unpaid_earnings(connection, row[0].get_text(), earnings));
  }
  return {};
}

}  // namespace larkspur::accounting
