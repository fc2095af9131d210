#include "ledger/accounting/held_rows.hpp"

#include <algorithm>

#include "common/protocol/payment_code.hpp"
#include "ledger/accounting/restore.hpp"
#include "ledger/accounting/row_matching.hpp"

namespace larkspur::accounting {
namespace {

// A transfer is sent and returned within this time.
constexpr int64_t kMaxPayoutAgeDays = 90;
// A pending row is booked within this time of its date, or of its file's last one.
constexpr int64_t kMaxPendingDays = 31;
// Fees and rates of exchange change the amount of a return by less than this factor.
constexpr int64_t kMaxAmountFactor = 2;

struct HeldRow {
  std::string row_hash;
  bool returns_debit = false;
  wire::RowOrigin origin{};
  bool covers_all_rows = false;  // Of the file that is being imported.
};

Result<std::vector<HeldRow>> list_held_rows(Connection& connection, const std::string& account,
                                            int64_t amount) {
  ASSIGN_OR_RETURN(
      const auto found,
      connection.query_rows("SELECT row_hash, origin, returns_debit FROM held_rows "
                            "WHERE account = $1 AND amount = $2 ORDER BY returns_debit, row_hash",
                            {account, amount}));
  std::vector<HeldRow> held_rows;
  for (const sql::Row& columns : found) {
    HeldRow& held = held_rows.emplace_back(columns[0].get_text(), columns[2].get_integer() != 0);
    const auto bytes = decode_hex(columns[1].get_text());
    if (!bytes || !held.origin.ParseFromString(*bytes))
      return make_error(ErrorCode::kCorruptData, "held row {} is damaged", held.row_hash);
  }
  return held_rows;
}

// Returns whether a date of `row` is from `min_days` to `max_days` after one of `held`.
bool is_dated_within(const wire::DepositRequest& row, const HeldRow& held, int64_t min_days,
                     int64_t max_days) {
  if (row.unix_days().empty() || held.origin.unix_days().empty()) return true;
  return std::ranges::any_of(row.unix_days(), [&](int64_t day) {
    return std::ranges::any_of(held.origin.unix_days(), [&](int64_t held_day) {
      return min_days <= day - held_day && day - held_day <= max_days;
    });
  });
}

bool may_be_same_transfer(const wire::DepositRequest& row, const HeldRow& held) {
  if (row.alternative_reference() == held.row_hash) return true;
  if (const int64_t import_day = held.origin.import_unix_day(); import_day != 0) {
    return row.unix_days().empty() ||
           std::ranges::min(row.unix_days()) <= import_day + kMaxPendingDays;
  }
  // Only a row that may have been pending is stored without its source.
  if (held.origin.source() == 0 && is_dated_within(row, held, 0, kMaxPendingDays)) return true;
  if (held.origin.is_return_of_credit()) return is_dated_within(row, held, -kMaxPayoutAgeDays, 0);
  const wire::RowOrigin origin = make_row_origin(row);
  const bool has_other_id = origin.source() == held.origin.source() &&
                            origin.reference_hash() != held.origin.reference_hash() &&
                            !row.may_change_reference();
  return !has_other_id && may_have_same_date(origin, {.reference = "", .origins = {held.origin}});
}

// Returns whether `row` is nearer to the date of `held` than each creditable row that it may be.
bool is_nearest_row(const wire::DepositRequest& row, const HeldRow& held,
                    std::span<const wire::DepositRequest> rows) {
  int64_t distance_days = 0;
  while (distance_days < kMaxPayoutAgeDays &&
         !is_dated_within(row, held, -distance_days, distance_days))
    ++distance_days;
  // Of two rows of that very day, either may be the returned one.
  if (distance_days == 0 && !held.origin.unix_days().empty()) return true;
  return std::ranges::none_of(rows, [&](const wire::DepositRequest& other) {
    return other.return_reason().empty() && may_be_same_transfer(other, held) &&
           is_dated_within(other, held, -distance_days, distance_days);
  });
}

// Returns why `row`, which has no payment code, may return a payout, or an empty string.
Result<std::string> assess_payouts(Connection& connection, const std::string& account,
                                   const wire::DepositRequest& row) {
  constexpr std::string_view kQuery = R"(
    SELECT payouts.reference, amount, unix_time_s FROM payouts CROSS JOIN journal
    WHERE kind = 'payout' AND journal.reference = payouts.reference AND debit_account = $1)";
  ASSIGN_OR_RETURN(const auto payouts, connection.query_rows(kQuery, {account}));
  for (const sql::Row& payout : payouts) {
    const int64_t amount = payout[1].get_integer();
    // A payout that a restore has lost has the time of its reconciliation, after its return.
    const auto is_near = [payout_day = payout[2].get_integer() / (24h / 1s)](int64_t day) {
      return std::abs(day - payout_day) <= kMaxPayoutAgeDays;
    };
    if (amount / kMaxAmountFactor <= row.amount() && row.amount() / kMaxAmountFactor <= amount &&
        (row.unix_days().empty() || std::ranges::any_of(row.unix_days(), is_near)))
      return fmt::format("it may return payout '{}'", payout[0].get_text());
  }
  ASSIGN_OR_RETURN(const RestoreState state, get_restore_state(connection));
  if (state == RestoreState::kNone) return "";
  ASSIGN_OR_RETURN(
      const auto node,
      connection.find_row("SELECT 1 FROM nodes WHERE payout_account = $1 LIMIT 1", {account}));
  return node ? "it may return a payout that the restore has lost" : "";
}

// Returns those of `held_rows` that no row with a `return_reason` accounts for.
std::vector<HeldRow> find_unlisted_rows(std::vector<HeldRow> held_rows,
                                        std::span<const wire::DepositRequest> rows) {
  for (const wire::DepositRequest& row : rows) {
    if (row.return_reason().empty()) continue;
    auto held = std::ranges::find(held_rows, row.alternative_reference(), &HeldRow::row_hash);
    if (held == held_rows.end() && !row.is_refused()) {
      held = std::ranges::find_if(held_rows, [&](const HeldRow& other) {
        // Only a return itself accounts for a return, and a bounce for no returned credit.
        return !other.origin.is_return_of_credit() &&
               (other.returns_debit || !row.returns_debit()) && may_be_same_transfer(row, other) &&
               is_nearest_row(row, other, rows) &&
               std::ranges::count(rows, other.row_hash,
                                  &wire::DepositRequest::alternative_reference) == 0;
      });
    }
    if (held == held_rows.end()) continue;
    // The file has taken a repeated refund for the return of the first one's bounce.
    if (held->returns_debit && !row.returns_debit()) {
      held->covers_all_rows = true;
    } else {
      held_rows.erase(held);
    }
  }
  return held_rows;
}

Result<> store_held_row(Connection& connection, const std::string& account,
                        const wire::DepositRequest& row, int32_t unix_day) {
  wire::RowOrigin origin = make_row_origin(row);
  origin.set_is_return_of_credit(row.is_return_of_credit());
  const bool may_be_pending = row.is_refused() && row.source() == 0;
  if (may_be_pending && row.unix_days().empty()) origin.set_import_unix_day(unix_day);
  const std::string origin_text = encode_hex(origin.SerializeAsString());
  std::string row_hash = row.alternative_reference();
  if (may_be_pending) {
    // A pending row may lack a date and an id, so a later transfer can have the same hash.
    ASSIGN_OR_RETURN(const auto other,
                     connection.find_row("SELECT 1 FROM held_rows WHERE account = $1 AND amount = "
                                         "$2 AND row_hash = $3 AND origin <> $4",
                                         {account, row.amount(), row_hash, origin_text}));
    if (other) row_hash += ":" + origin_text;
  }
  return connection.execute(
      "INSERT INTO held_rows VALUES ($1, $2, $3, $4, $5) ON CONFLICT DO NOTHING",
      {account, row.amount(), row_hash, origin_text, row.returns_debit()});
}

}  // namespace

Result<std::vector<std::string>> assess_returns(Connection& connection, const std::string& account,
                                                std::span<const wire::DepositRequest> rows,
                                                int32_t unix_day) {
  ASSIGN_OR_RETURN(auto held_rows, list_held_rows(connection, account, rows.front().amount()));
  const std::vector<HeldRow> unlisted_rows = find_unlisted_rows(std::move(held_rows), rows);
  std::vector<std::string> reasons;
  for (const wire::DepositRequest& row : rows) {
    std::string& reason = reasons.emplace_back(row.return_reason());
    const auto covers_row = [&](const HeldRow& held) {
      return held.covers_all_rows || may_be_same_transfer(row, held);
    };
    if (!reason.empty()) {
      RETURN_IF_ERROR(store_held_row(connection, account, row, unix_day));
    } else if (std::ranges::any_of(unlisted_rows, covers_row)) {
      reason = "another file has shown that it may be taken back, or return an outgoing transfer";
    } else if (!has_payment_code_prefix(row.account())) {
      ASSIGN_OR_RETURN(reason, assess_payouts(connection, account, row));
    }
  }
  return reasons;
}

}  // namespace larkspur::accounting
