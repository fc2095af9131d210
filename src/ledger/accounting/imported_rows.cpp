#include "ledger/accounting/imported_rows.hpp"

#include <fmt/chrono.h>

#include <map>

#include "ledger/accounting/held_rows.hpp"
#include "ledger/accounting/known_transfers.hpp"

namespace larkspur::accounting {
namespace {

constexpr int kMaxDateCount = 8;

wire::DepositOutcome make_ambiguous_outcome(const std::string& similar_reference,
                                            std::string message) {
  wire::DepositOutcome outcome;
  outcome.set_similar_reference(similar_reference);
  outcome.set_error_message(std::move(message));
  return outcome;
}

std::string describe_transfer(const KnownTransfer& transfer) {
  const auto booking_day = transfer.get_booking_day();
  const char* event = transfer.row_hashes.empty() ? "entered by hand" : "imported";
  return fmt::format("'{}', {} on {:%F}", transfer.reference, booking_day ? "booked" : event,
                     fmt::gmtime(booking_day.value_or(transfer.entry_unix_day) * (24h / 1s)));
}

std::string describe_similarity(const wire::DepositRequest& row, std::span<const size_t> indexes,
                                std::span<const KnownTransfer> transfers) {
  std::string text =
      "it has the account and amount of deposit " + describe_transfer(transfers[indexes[0]]);
  // A reversal under the row's own id may be that of the bank, so the row stays held back.
  if (transfers[indexes[0]].row_hashes.empty() &&
      compute_reference_key(transfers[indexes[0]].reference) !=
          compute_reference_key(row.reference()))
    text += " (to replace it, reverse that deposit and import again)";
  if (indexes.size() > 1) text += ", and of " + describe_transfer(transfers[indexes[1]]);
  if (indexes.size() > 2) text += fmt::format(", and of {} more", indexes.size() - 2);
  return text;
}

// Returns whether `deposit`, which has the reference of `row`, may be that row with a mistake in
// its account or amount.
Result<bool> may_be_mistaken_row(Connection& connection, const wire::DepositRequest& row,
                                 const ReferencedTransfer& deposit) {
  ASSIGN_OR_RETURN(const auto transfers, list_known_transfers(connection, deposit.credit_account,
                                                              deposit.amount, {&row, 1}));
  const std::string key = compute_reference_key(deposit.reference);
  return std::ranges::any_of(transfers, [&](const KnownTransfer& transfer) {
    return compute_reference_key(transfer.reference) == key &&
           may_have_same_date(make_row_origin(row), transfer);
  });
}

// For a row whose reference is taken.
std::string make_distinct_reference(const wire::DepositRequest& row) {
  const std::string suffix = make_reference_suffix(row.alternative_reference());
  return parse_reference(row.reference() + suffix).value_or(suffix.substr(1));
}

// `row` has a resolved account. Updates the reference of its `transfer`.
Result<wire::DepositOutcome> apply_new_row(Connection& connection, wire::DepositRequest row,
                                           KnownTransfer& transfer,
                                           const DepositFunction& apply_deposit) {
  ASSIGN_OR_RETURN(const auto deposits,
                   find_by_reference(connection, TransferKind::kDeposit, row.reference()));
  for (const ReferencedTransfer& deposit : deposits) {
    const bool is_equal =
        deposit.credit_account == row.account() && deposit.amount.value == row.amount();
    if (deposit.is_reversed && !is_equal) continue;
    ASSIGN_OR_RETURN(const bool is_ambiguous, may_be_mistaken_row(connection, row, deposit));
    if (is_ambiguous && row.decided_status() != wire::DEPOSIT_STATUS_NEW) {
      return make_ambiguous_outcome(
          deposit.reference,
          fmt::format("reference '{}' belongs to a deposit of {} units to account "
                      "{}; if that is a mistake, `reverse` it and import again",
                      deposit.reference, deposit.amount.value, deposit.credit_account));
    }
    transfer.reference = make_distinct_reference(row);
  }
  row.set_reference(transfer.reference);
  return apply_deposit(row);
}

Result<wire::DepositOutcome> apply_match(Connection& connection, const wire::DepositRequest& row,
                                         const RowMatch& match,
                                         std::vector<KnownTransfer>& transfers,
                                         const DepositFunction& apply_deposit) {
  if (match.transfer_indexes.empty()) {
    return make_error(ErrorCode::kNotFound,
                      "it is in --recorded-rows, but no deposit is left that it could repeat");
  }
  KnownTransfer& transfer = transfers[match.transfer_indexes[0]];
  wire::DepositOutcome outcome;
  if (match.status == wire::DEPOSIT_STATUS_REFUSED) {
    outcome = make_ambiguous_outcome(transfer.reference,
                                     describe_similarity(row, match.transfer_indexes, transfers));
  } else if (match.status == wire::DEPOSIT_STATUS_NEW) {
    ASSIGN_OR_RETURN(outcome, apply_new_row(connection, row, transfer, apply_deposit));
  } else {
    wire::DepositRequest repetition = row;
    repetition.set_reference(transfer.reference);
    ASSIGN_OR_RETURN(outcome, apply_deposit(repetition));
  }
  if (outcome.status() != wire::DEPOSIT_STATUS_REFUSED) {
    const bool is_only_origin = match.status == wire::DEPOSIT_STATUS_NEW &&
                                outcome.status() == wire::DEPOSIT_STATUS_NEW &&
                                transfer.reference == row.reference();
    RETURN_IF_ERROR(record_origin(connection, row, is_only_origin));
  }
  return outcome;
}

// Credits a row with a `return_reason` only on the treasurer's decision.
Result<wire::DepositOutcome> apply_match_unless_returned(Connection& connection,
                                                         const wire::DepositRequest& row,
                                                         const RowMatch& match,
                                                         std::string_view return_reason,
                                                         std::vector<KnownTransfer>& transfers,
                                                         const DepositFunction& apply_deposit) {
  const bool is_in_doubt =
      !return_reason.empty() && row.decided_status() == wire::DEPOSIT_STATUS_REFUSED;
  if (is_in_doubt && match.status != wire::DEPOSIT_STATUS_RECORDED) {
    const std::string similarity =
        match.status == wire::DEPOSIT_STATUS_REFUSED
            ? ", and " + describe_similarity(row, match.transfer_indexes, transfers)
            : "";
    return make_error(ErrorCode::kInvalidArgument,
                      "{}{}; if it is a new deposit and the money has stayed, import it with "
                      "--new-rows and its number",
                      return_reason, similarity);
  }
  ASSIGN_OR_RETURN(wire::DepositOutcome outcome,
                   apply_match(connection, row, match, transfers, apply_deposit));
  if (!is_in_doubt || row.return_reason().empty() ||
      outcome.status() != wire::DEPOSIT_STATUS_RECORDED)
    return outcome;
  return make_error(ErrorCode::kInvalidArgument,
                    "it is already credited as '{}', but {}; if so, `reverse` that deposit",
                    outcome.reference(), return_reason);
}

// Returns the row's account.
Result<std::string> validate_row(Connection& connection, const wire::DepositRequest& row) {
  RETURN_IF_ERROR(parse_reference(row.reference()));
  if (!row.alternative_reference().starts_with(kRowHashPrefix) ||
      row.unix_days_size() > kMaxDateCount) {
    return make_error(ErrorCode::kInvalidArgument, "a row needs a hash and at most {} dates",
                      kMaxDateCount);
  }
  return resolve_account(connection, row.account());
}

// Only a failure of the database can follow a partial write, so any other one refuses just its row.
Result<wire::DepositOutcome> convert_refusal(const Result<wire::DepositOutcome>& result) {
  if (result || result.error().code == ErrorCode::kUnavailable) return result;
  wire::DepositOutcome outcome;
  outcome.set_error_message(result.error().message);
  return outcome;
}

}  // namespace

Result<wire::ImportDepositsResponse> import_rows(Connection& connection,
                                                 const wire::ImportDepositsRequest& request,
                                                 int64_t unix_time_s,
                                                 const DepositFunction& apply_deposit) {
  struct Group {
    std::vector<wire::DepositRequest> rows;
    std::vector<wire::DepositOutcome*> outcomes;
    std::vector<wire::DepositRequest> refused_rows;
  };
  std::map<std::pair<std::string, Amount>, Group> groups;
  wire::ImportDepositsResponse response;
  response.set_compares_sources(true);
  response.set_holds_returns(true);
  for (const wire::DepositRequest& row : request.deposits()) {
    wire::DepositOutcome& outcome = *response.add_outcomes();
    if (row.alternative_reference().empty()) {
      ASSIGN_OR_RETURN(outcome, convert_refusal(apply_deposit(row)));
    } else if (const auto account = validate_row(connection, row); !account) {
      ASSIGN_OR_RETURN(outcome, convert_refusal(std::unexpected(account.error())));
    } else if (row.is_refused()) {
      groups[{*account, {row.amount()}}].refused_rows.push_back(row);
    } else {
      Group& group = groups[{*account, {row.amount()}}];
      group.rows.push_back(row);
      group.outcomes.push_back(&outcome);
    }
  }
  const auto unix_day = static_cast<int32_t>(unix_time_s / (24h / 1s));
  for (auto& [key, group] : groups) {
    std::vector<wire::DepositRequest> all_rows = group.rows;
    std::ranges::copy(group.refused_rows, std::back_inserter(all_rows));
    ASSIGN_OR_RETURN(const auto return_reasons,
                     assess_returns(connection, key.first, all_rows, unix_day));
    if (group.rows.empty()) continue;
    for (wire::DepositRequest& row : group.rows) row.set_account(key.first);
    ASSIGN_OR_RETURN(auto transfers,
                     list_known_transfers(connection, key.first, key.second, group.rows));
    const std::vector<RowMatch> matches = match_rows(group.rows, transfers, unix_day);
    for (size_t index = 0; index < matches.size(); ++index) {
      ASSIGN_OR_RETURN(*group.outcomes[index],
                       convert_refusal(apply_match_unless_returned(
                           connection, group.rows[index], matches[index], return_reasons[index],
                           transfers, apply_deposit)));
    }
  }
  return response;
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
