#include "ledger/accounting/epochs.hpp"

#include <map>

#include "ledger/accounting/audits.hpp"
#include "ledger/accounting/journal.hpp"
#include "ledger/accounting/sanctions.hpp"

namespace larkspur::accounting {
namespace {

// Payments wait for the write lock during one page.
constexpr int kSettlementPageSize = 128;

// A row of epoch_settlements.
struct Settlement {
  int64_t epoch_number = 0;
  Amount amount;
  int64_t total_weight = 0;
  int64_t settled_weight = 0;
  sql::Value last_account = "";
  sql::Value last_node_id = sql::Blob();

  // Returns the sum of the shares so far. Rounding this running total makes them add up to exactly
  // `amount`. The offset is a Weyl sequence over the epochs, so that the rounding favors no node.
  Amount compute_settled_amount() const {
    if (total_weight == 0) return {};
    using Wide = unsigned __int128;
    constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
    const Wide offset = Wide{epoch_number * kGoldenRatio} * total_weight >> 64;
    const Wide weight = std::min(settled_weight, total_weight);
    return {static_cast<int64_t>((amount.value * weight + offset) / total_weight)};
  }
};

// Returns rows of a payout account, a node id and a weight.
Result<std::vector<sql::Row>> list_next_weights(Connection& connection,
                                                const Settlement& settlement) {
  constexpr std::string_view kQuery = R"(
    SELECT * FROM (
      SELECT payout_account, node_id, (SELECT weight FROM epoch_weights
                                       WHERE epoch_number = $1 AND node_id = nodes.node_id) AS weight
      FROM nodes WHERE (payout_account, node_id) > ($2, $3)) AS weighted
    WHERE weight > 0 ORDER BY payout_account, node_id LIMIT $4)";
  return connection.query_rows(kQuery, {settlement.epoch_number, settlement.last_account,
                                        settlement.last_node_id, kSettlementPageSize});
}

Result<> credit_shares(Connection& connection, std::span<const sql::Row> weights,
                       Settlement& settlement, int64_t unix_time_s) {
  const Amount start_amount = settlement.compute_settled_amount();
  std::vector<sql::Row> weight_keys;
  std::vector<sql::Row> node_rows;
  std::map<std::string, Amount> account_amounts;
  for (const sql::Row& row : weights) {
    weight_keys.push_back({settlement.epoch_number, row[1]});
    const Amount previous_amount = settlement.compute_settled_amount();
    settlement.settled_weight += row[2].get_integer();
    const Amount amount = settlement.compute_settled_amount() - previous_amount;
    if (amount == Amount{}) continue;
    node_rows.push_back({row[1], amount.value});
    account_amounts[row[0].get_text()] += amount;
  }
  std::vector<Transfer> transfers;
  transfers.reserve(account_amounts.size());
  for (const auto& [account, amount] : account_amounts) {
    transfers.push_back({unix_time_s, TransferKind::kEarnings, std::string(kEscrowAccount), account,
                         amount, fmt::format("epoch {}", settlement.epoch_number)});
  }
  RETURN_IF_ERROR(post_transfers(connection, transfers));
  RETURN_IF_ERROR(connection.insert_rows(
      "INSERT INTO earnings (node_id, earned_amount) VALUES {} ON CONFLICT (node_id) "
      "DO UPDATE SET earned_amount = earnings.earned_amount + excluded.earned_amount",
      node_rows));
  RETURN_IF_ERROR(connection.delete_rows("epoch_weights", "epoch_number, node_id", weight_keys));
  return connection.execute(
      "UPDATE epochs SET released_amount = released_amount + $1 WHERE number = $2",
      {(settlement.compute_settled_amount() - start_amount).value, settlement.epoch_number});
}

Result<> settle_page(Connection& connection, Settlement settlement, int64_t unix_time_s) {
  const bool is_first_page = settlement.last_account.get_text().empty();
  ASSIGN_OR_RETURN(const auto weights, list_next_weights(connection, settlement));
  RETURN_IF_ERROR(credit_shares(connection, weights, settlement, unix_time_s));
  const bool is_last_page = std::ssize(weights) < kSettlementPageSize;
  if (settlement.settled_weight >= settlement.total_weight || (is_first_page && is_last_page)) {
    RETURN_IF_ERROR(connection.execute("DELETE FROM epoch_weights WHERE epoch_number <= $1",
                                       {settlement.epoch_number}));
    return connection.execute("DELETE FROM epoch_settlements");
  }
  // Another pass finds the nodes that a new payout account has moved behind the cursor.
  return connection.execute(
      "UPDATE epoch_settlements SET settled_weight = $1, last_account = $2, last_node_id = $3",
      {settlement.settled_weight, is_last_page ? sql::Value("") : weights.back()[0],
       is_last_page ? sql::Value(sql::Blob()) : weights.back()[1]});
}

Result<std::optional<Settlement>> find_settlement(Connection& connection) {
  ASSIGN_OR_RETURN(const auto found, connection.find_row("SELECT * FROM epoch_settlements"));
  return found.transform([](const sql::Row& row) {
    return Settlement{row[0].get_integer(),
                      {row[1].get_integer()},
                      row[2].get_integer(),
                      row[3].get_integer(),
                      row[4],
                      row[5]};
  });
}

// Ends the current epoch and starts the next one.
Result<Settlement> start_settlement(Connection& connection, int64_t unix_time_s) {
  ASSIGN_OR_RETURN(const int64_t number,
                   connection.query_integer("SELECT MAX(number) FROM epochs"));
  RETURN_IF_ERROR(
      connection.execute("INSERT INTO epochs (number, start_unix_time_s, start_payment_count) "
                         "SELECT $1, $2, payment_count FROM books",
                         {number + 1, unix_time_s}));
  constexpr std::string_view kExclusion = R"(
    DELETE FROM epoch_weights
    WHERE epoch_number = $1 AND node_id IN (SELECT node_id FROM ({}) AS sanctioned))";
  RETURN_IF_ERROR(connection.execute(fmt::format(kExclusion, kSanctionedNodesQuery), {number}));
  constexpr std::string_view kSumQuery = R"(
    SELECT CAST(SUM(weight) AS BIGINT) FROM epoch_weights JOIN nodes USING (node_id)
    WHERE epoch_number = $1)";
  ASSIGN_OR_RETURN(const int64_t total_weight, connection.query_integer(kSumQuery, {number}));
  ASSIGN_OR_RETURN(const Account escrow, get_account(connection, kEscrowAccount));
  const Amount amount{(std::max(escrow.balance, Amount{}).value + kEscrowReleaseDivisor - 1) /
                      kEscrowReleaseDivisor};
  RETURN_IF_ERROR(connection.execute("INSERT INTO epoch_settlements VALUES ($1, $2, $3, 0, '', $4)",
                                     {number, amount.value, total_weight, sql::Blob()}));
  return Settlement{number, amount, total_weight};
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

Result<> add_epoch_weights(Connection& connection, std::span<const NodeId> ids, Amount weight) {
  ASSIGN_OR_RETURN(const int64_t number,
                   connection.query_integer("SELECT COALESCE(MAX(number), 1) FROM epochs"));
  std::vector<sql::Row> rows;
  for (const NodeId& id : ids) rows.push_back({number, id, weight.value});
  return connection.insert_rows(
      "INSERT INTO epoch_weights VALUES {} ON CONFLICT (epoch_number, node_id) "
      "DO UPDATE SET weight = epoch_weights.weight + excluded.weight",
      rows);
}

Result<> close_epoch_if_due(Connection& connection, Duration duration, int64_t unix_time_s) {
  ASSIGN_OR_RETURN(auto settlement, find_settlement(connection));
  if (!settlement) {
    ASSIGN_OR_RETURN(const int64_t start_time, get_epoch_start_time(connection));
    if (unix_time_s < start_time + duration / 1s) return {};
    ASSIGN_OR_RETURN(settlement, start_settlement(connection, unix_time_s));
  }
  return settle_page(connection, *settlement, unix_time_s);
}

Result<bool> is_settling_epoch(Connection& connection) {
  ASSIGN_OR_RETURN(const auto settlement, find_settlement(connection));
  return settlement.has_value();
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
