#include "ledger/accounting/check.hpp"

#include <array>

#include "ledger/accounting/status.hpp"

namespace larkspur::accounting {
namespace {

constexpr int kMaxProblemsPerRule = 10;

// `query` returns rows of a subject, its stored value and its expected value.
struct Rule {
  std::string_view description;
  std::string_view query;
};

constexpr std::array kJournalRules = {
    Rule{"balance of account", R"(
      SELECT account, SUM(stored), SUM(posted) FROM (
        SELECT account, balance AS stored, 0 AS posted FROM accounts
        UNION ALL SELECT credit_account, 0, amount FROM journal
        UNION ALL SELECT debit_account, 0, -amount FROM journal) AS postings
      GROUP BY account)"},
    Rule{"amount of payment entry", R"(
      SELECT id, SUM(stored), SUM(paid) FROM (
        SELECT id, amount AS stored, 0 AS paid FROM journal WHERE kind = 'payment'
        UNION ALL SELECT journal_id, 0, price FROM payments) AS amounts
      GROUP BY id)"},
    Rule{"count of", R"(
      SELECT 'payments', payment_count, (SELECT COUNT(*) FROM payments)
      FROM books
      UNION ALL SELECT 'paid chunks', payment_count, (SELECT SUM(chunk_count) FROM journal)
      FROM books)"},
    Rule{"earnings of", R"(
      SELECT 'all nodes', (SELECT SUM(earned_amount) FROM earnings),
             (SELECT SUM(amount) FROM journal
              WHERE kind = 'earnings' AND reference <> 'recovered'))"},
};

// "{}" stands for the spent earnings, which a backup of an earlier format version lacks.
constexpr std::string_view kEarningsQuery = R"(
  SELECT account, SUM(stored), SUM(posted) FROM (
    SELECT account, unpaid_earnings + {} AS stored, 0 AS posted FROM accounts
    UNION ALL SELECT credit_account, 0, amount FROM journal WHERE kind = 'earnings'
    UNION ALL SELECT debit_account, 0, -amount FROM journal WHERE kind = 'payout') AS postings
  GROUP BY account)";

constexpr std::array kPayoutRules = {
    Rule{"total of payout", R"(
      SELECT reference, SUM(stored), SUM(paid) FROM (
        SELECT reference, total_amount AS stored, 0 AS paid FROM payouts
        UNION ALL SELECT reference, 0, amount FROM journal WHERE kind = 'payout') AS amounts
      GROUP BY reference)"},
    Rule{"count of", R"(
      SELECT 'payouts', COUNT(*), MAX(number) FROM payouts WHERE number > 0)"},
};

Result<std::vector<std::string>> apply_rules(Connection& connection, std::span<const Rule> rules) {
  std::vector<std::string> problems;
  for (const Rule& rule : rules) {
    // PostgreSQL's SUM is NUMERIC, and NULL without rows.
    const std::string query = fmt::format(R"(
      WITH totals (subject, stored, expected) AS ({})
      SELECT CAST(subject AS TEXT), CAST(stored AS BIGINT), CAST(expected AS BIGINT) FROM totals
      WHERE COALESCE(stored, 0) <> COALESCE(expected, 0) LIMIT $1)",
                                          rule.query);
    ASSIGN_OR_RETURN(const auto rows, connection.query_rows(query, {kMaxProblemsPerRule}));
    for (const sql::Row& row : rows) {
      problems.push_back(fmt::format("the {} {} is {}, expected {}", rule.description,
                                     row[0].get_text(), row[1].get_integer(),
                                     row[2].get_integer()));
    }
  }
  return problems;
}

}  // namespace

Result<wire::CheckBooksResponse> check_accounts(Connection& connection) {
  wire::CheckBooksResponse response;
  ASSIGN_OR_RETURN(const wire::BookTotals totals, get_totals(connection));
  *response.mutable_totals() = totals;
  const int64_t accounted = totals.balances() + totals.escrow() + totals.payouts();
  if (totals.deposits() != accounted) {
    response.add_problems(fmt::format("deposits are {}, but balances, escrow and payouts are {}",
                                      totals.deposits(), accounted));
  }
  ASSIGN_OR_RETURN(const int64_t version,
                   connection.query_integer("SELECT format_version FROM books"));
  const std::string earnings_query =
      fmt::format(kEarningsQuery, get_spent_earnings_expression(version));
  const std::string count_query = fmt::format(
      "SELECT 'journal entries', last_journal_id - {}, (SELECT COUNT(*) FROM journal) FROM books",
      get_unused_id_expression(version));
  const std::array versioned_rules = {Rule{"count of", count_query},
                                      Rule{"unpaid and spent earnings of account", earnings_query}};
  for (const auto rules :
       {std::span<const Rule>(kJournalRules), {versioned_rules}, {kPayoutRules}}) {
    ASSIGN_OR_RETURN(const auto problems, apply_rules(connection, rules));
    response.mutable_problems()->Add(problems.begin(), problems.end());
  }
  return response;
}

Result<std::vector<std::string>> check_payouts(Connection& connection) {
  return apply_rules(connection, kPayoutRules);
}

}  // namespace larkspur::accounting
