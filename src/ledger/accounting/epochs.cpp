#include "ledger/accounting/epochs.hpp"

#include <map>

#include "ledger/accounting/audits.hpp"
#include "ledger/accounting/journal.hpp"
#include "ledger/accounting/sanctions.hpp"

namespace larkspur::accounting {
namespace {

struct Share {
  sql::Value node_id;
  std::string account;
  int64_t weight = 0;
  Amount amount{};
};

// Rounds the running total, so that the amounts add up to exactly `total`.
void divide_by_weight(Amount total, std::span<Share> shares) {
  __int128 total_weight = 0;
  for (const Share& share : shares) total_weight += share.weight;
  __int128 running_weight = 0;
  Amount divided;
  for (Share& share : shares) {
    running_weight += share.weight;
    share.amount =
        Amount{static_cast<int64_t>(total.value * running_weight / total_weight)} - divided;
    divided += share.amount;
  }
}

Result<std::vector<Share>> list_shares(Connection& connection) {
  constexpr std::string_view kQuery = R"(
    SELECT node_id, payout_account, epoch_weight FROM earnings JOIN nodes USING (node_id)
    WHERE epoch_weight > 0 AND node_id NOT IN (SELECT node_id FROM ({}) AS sanctioned)
    ORDER BY node_id)";
  ASSIGN_OR_RETURN(const auto rows,
                   connection.query_rows(fmt::format(kQuery, kSanctionedNodesQuery)));
  std::vector<Share> shares;
  shares.reserve(rows.size());
  for (const sql::Row& row : rows) {
    shares.push_back({row[0], row[1].get_text(), row[2].get_integer()});
  }
  return shares;
}

Result<> credit_shares(Connection& connection, std::span<const Share> shares,
                       const std::string& reference, int64_t unix_time_s) {
  std::vector<sql::Row> node_rows;
  std::map<std::string, Amount> account_amounts;
  for (const Share& share : shares) {
    if (share.amount == Amount{}) continue;
    node_rows.push_back({share.node_id, share.amount.value});
    account_amounts[share.account] += share.amount;
  }
  std::vector<Transfer> transfers;
  transfers.reserve(account_amounts.size());
  for (const auto& [account, amount] : account_amounts) {
    transfers.push_back({unix_time_s, TransferKind::kEarnings, std::string(kEscrowAccount), account,
                         amount, reference});
  }
  RETURN_IF_ERROR(post_transfers(connection, transfers));
  return connection.insert_rows(
      "INSERT INTO earnings (node_id, earned_amount) VALUES {} ON CONFLICT (node_id) "
      "DO UPDATE SET earned_amount = earnings.earned_amount + excluded.earned_amount",
      node_rows);
}

// Returns the released amount.
Result<Amount> release_escrow(Connection& connection, int64_t epoch_number, int64_t unix_time_s) {
  ASSIGN_OR_RETURN(const Account escrow, get_account(connection, kEscrowAccount));
  ASSIGN_OR_RETURN(auto shares, list_shares(connection));
  if (shares.empty() || escrow.balance <= Amount{}) return Amount{};
  const Amount amount{(escrow.balance.value + kEscrowReleaseDivisor - 1) / kEscrowReleaseDivisor};
  // The rounding favors the last share, so each epoch starts with another node.
  std::ranges::rotate(shares, shares.begin() + epoch_number % std::ssize(shares));
  divide_by_weight(amount, shares);
  RETURN_IF_ERROR(
      credit_shares(connection, shares, fmt::format("epoch {}", epoch_number), unix_time_s));
  return amount;
}

}  // namespace

Result<int64_t> get_epoch_start_time(Connection& connection) {
  return connection.query_integer(
      fmt::format("SELECT start_unix_time_s FROM epochs WHERE {}", kCurrentEpochCondition));
}

Result<> clamp_epoch_starts(Connection& connection, int64_t unix_time_s) {
  return connection.execute("UPDATE epochs SET start_unix_time_s = $1 WHERE start_unix_time_s > $1",
                            {unix_time_s});
}

Result<> close_epoch_if_due(Connection& connection, Duration duration, int64_t unix_time_s) {
  ASSIGN_OR_RETURN(const int64_t start_time, get_epoch_start_time(connection));
  if (unix_time_s < start_time + duration / 1s) return {};
  ASSIGN_OR_RETURN(const int64_t number,
                   connection.query_integer("SELECT MAX(number) FROM epochs"));
  ASSIGN_OR_RETURN(const Amount released, release_escrow(connection, number, unix_time_s));
  RETURN_IF_ERROR(
      connection.execute("UPDATE earnings SET epoch_weight = 0 WHERE epoch_weight > 0"));
  RETURN_IF_ERROR(connection.execute("UPDATE epochs SET released_amount = $1 WHERE number = $2",
                                     {released.value, number}));
  return connection.execute(
      "INSERT INTO epochs (number, start_unix_time_s, start_payment_count) "
      "SELECT $1, $2, payment_count FROM books",
      {number + 1, unix_time_s});
}

Result<wire::GetEarningsResponse> get_earnings(Connection& connection, const NodeId& id) {
  ASSIGN_OR_RETURN(const auto row,
                   connection.find_row("SELECT earned_amount, passed_audit_count, "
                                       "failed_audit_count, payout_account FROM nodes "
                                       "LEFT JOIN earnings USING (node_id) WHERE node_id = $1",
                                       {id}));
  wire::GetEarningsResponse response;
  if (!row) return response;
  response.set_earned_amount((*row)[0].get_integer());
  response.set_passed_audit_count((*row)[1].get_integer());
  response.set_failed_audit_count((*row)[2].get_integer());
  ASSIGN_OR_RETURN(const AccountId account, AccountId::from_text((*row)[3].get_text()));
  response.set_payout_account(account.key.to_bytes());
  ASSIGN_OR_RETURN(*response.mutable_suspension_reason(), describe_suspension(connection, id));
  return response;
}

}  // namespace larkspur::accounting
