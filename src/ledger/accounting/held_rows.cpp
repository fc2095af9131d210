#include "ledger/accounting/held_rows.hpp"

#include <algorithm>

#include "ledger/accounting/row_matching.hpp"

namespace larkspur::accounting {
namespace {

// A payout is sent and returned within this time.
constexpr int64_t kMaxPayoutAgeDays = 90;
// Fees and rates of exchange change the amount of a return by less than this factor.
constexpr int64_t kMaxAmountFactor = 2;

struct HeldRow {
  std::string row_hash;
  wire::RowOrigin origin;
};

Result<std::vector<HeldRow>> list_held_rows(Connection& connection,
                                            const wire::DepositRequest& row) {
  ASSIGN_OR_RETURN(const auto found,
                   connection.query_rows(
                       "SELECT row_hash, origin FROM held_rows WHERE account = $1 AND amount = $2",
                       {row.account(), row.amount()}));
  std::vector<HeldRow> held_rows;
  for (const sql::Row& columns : found) {
    HeldRow& held = held_rows.emplace_back(columns[0].get_text());
    const auto bytes = decode_hex(columns[1].get_text());
    if (!bytes || !held.origin.ParseFromString(*bytes))
      return make_error(ErrorCode::kCorruptData, "held row {} is damaged", held.row_hash);
  }
  return held_rows;
}

bool may_be_same_transfer(const wire::DepositRequest& row, const HeldRow& held) {
  if (row.alternative_reference() == held.row_hash) return true;
  const wire::RowOrigin origin = make_row_origin(row);
  const bool has_other_id = origin.source() == held.origin.source() &&
                            origin.reference_hash() != held.origin.reference_hash() &&
                            !row.may_change_reference();
  return !has_other_id && may_have_same_date(origin, {.reference = "", .origins = {held.origin}});
}

// Returns the reference of a payout that `row` may return.
Result<std::optional<std::string>> find_recent_payout(Connection& connection,
                                                      const wire::DepositRequest& row) {
  constexpr std::string_view kQuery = R"(
    SELECT payouts.reference, amount, unix_time_s FROM payouts CROSS JOIN journal
    WHERE kind = 'payout' AND journal.reference = payouts.reference AND debit_account = $1)";
  ASSIGN_OR_RETURN(const auto payouts, connection.query_rows(kQuery, {row.account()}));
  for (const sql::Row& payout : payouts) {
    const int64_t amount = payout[1].get_integer();
    const auto is_recent = [payout_day = payout[2].get_integer() / (24h / 1s)](int64_t day) {
      // The bank's time zone can differ by a day.
      return day >= payout_day - 1 && day <= payout_day + kMaxPayoutAgeDays;
    };
    if (amount / kMaxAmountFactor <= row.amount() && row.amount() / kMaxAmountFactor <= amount &&
        (row.unix_days().empty() || std::ranges::any_of(row.unix_days(), is_recent)))
      return payout[0].get_text();
  }
  return std::nullopt;
}

}  // namespace

Result<std::vector<std::string>> assess_returns(Connection& connection,
                                                std::span<const wire::DepositRequest> rows) {
  ASSIGN_OR_RETURN(std::vector<HeldRow> unlisted_rows, list_held_rows(connection, rows.front()));
  for (const wire::DepositRequest& row : rows) {
    if (row.return_reason().empty()) continue;
    std::erase_if(unlisted_rows, std::bind_front(may_be_same_transfer, std::cref(row)));
    RETURN_IF_ERROR(
        connection.execute("INSERT INTO held_rows VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING",
                           {row.account(), row.amount(), row.alternative_reference(),
                            encode_hex(make_row_origin(row).SerializeAsString())}));
  }
  std::vector<std::string> reasons;
  for (const wire::DepositRequest& row : rows) {
    std::string& reason = reasons.emplace_back(row.return_reason());
    if (!reason.empty()) continue;
    if (std::ranges::any_of(unlisted_rows, std::bind_front(may_be_same_transfer, std::cref(row)))) {
      reason = "another file has shown that it may be taken back, or return an outgoing transfer";
    } else if (row.has_no_payment_code()) {
      ASSIGN_OR_RETURN(const auto payout, find_recent_payout(connection, row));
      if (payout) reason = fmt::format("it may return payout '{}'", *payout);
    }
  }
  return reasons;
}

}  // namespace larkspur::accounting
