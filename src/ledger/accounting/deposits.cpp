#include "ledger/accounting/deposits.hpp"

#include "ledger/accounting/imported_rows.hpp"
#include "ledger/accounting/references.hpp"
#include "ledger/accounting/spent_earnings.hpp"
#include "ledger/accounting/text.hpp"
#include "ledger/accounting/write_off.hpp"

namespace larkspur::accounting {
namespace {

// All money stems from deposits, so this limit keeps every sum far from an overflow.
constexpr Amount kMaxTotalDeposits{1'000'000'000'000'000'000};

Result<> validate_amount(Connection& connection, Amount amount) {
  ASSIGN_OR_RETURN(const Account deposits, get_account(connection, kDepositsAccount));
  const Amount max_amount = kMaxTotalDeposits + deposits.balance;
  if (amount > Amount{} && amount <= max_amount) return {};
  return make_error(ErrorCode::kInvalidArgument, "amount {} is not between 1 and {}", amount.value,
                    max_amount.value);
}

Result<> post_credit(Connection& connection, const Transfer& transfer, bool is_repeated,
                     const std::string& alternative_reference = "", bool is_correction = false) {
  if (!is_correction) RETURN_IF_ERROR(deduct_spent_earnings(connection, transfer.credit_account));
  if (is_repeated)
    RETURN_IF_ERROR(mark_next_credit_repeated(connection, transfer.credit_account, is_correction));
  RETURN_IF_ERROR(post_with_reference(connection, transfer, alternative_reference));
  return is_repeated ? repay_write_off(connection, transfer) : Result<>();
}

// Returns how much higher the balance may have been at a transfer that the running restore has
// lost. The lost earnings of a volunteer are back in the escrow.
Result<Amount> compute_repetition_allowance(Connection& connection, const std::string& account) {
  ASSIGN_OR_RETURN(const Amount later_amount, sum_recovered_payments(connection, account));
  constexpr std::string_view kQuery = R"(
    SELECT CAST(SUM(balance) AS BIGINT) FROM accounts, books
    WHERE account = $1 AND restore_state <> 'none'
      AND EXISTS (SELECT 1 FROM nodes WHERE payout_account = $2))";
  ASSIGN_OR_RETURN(const int64_t escrow,
                   connection.query_integer(kQuery, {kEscrowAccount, account}));
  return later_amount + Amount{escrow};
}

// Returns what `transfer` is to the `earlier` entries with its reference, or kAlreadyExists.
Result<wire::DepositStatus> compare_with_earlier(const Transfer& transfer,
                                                 std::span<const ReferencedTransfer> earlier) {
  wire::DepositStatus status = wire::DEPOSIT_STATUS_NEW;
  for (const ReferencedTransfer& entry : earlier) {
    if (!has_same_effect(entry, transfer)) continue;
    if (!entry.is_reversed) return wire::DEPOSIT_STATUS_RECORDED;
    status = wire::DEPOSIT_STATUS_REVERSED;
  }
  const auto other = std::ranges::find(earlier, false, &ReferencedTransfer::is_reversed);
  if (other == earlier.end() || status == wire::DEPOSIT_STATUS_REVERSED) return status;
  return make_error(ErrorCode::kAlreadyExists,
                    "reference '{}' belongs to a {} of {} units to account {}", other->reference,
                    get_kind_name(other->kind), other->amount.value, other->credit_account);
}

// Erases the reversed entries up to `number`. A later equal entry stays, since it shows that this
// undo has been recorded already.
Result<> erase_undone_reversals(std::vector<ReferencedTransfer>& earlier, const Transfer& transfer,
                                size_t number) {
  const auto is_equal = std::bind_front(has_same_effect, transfer);
  if (number > earlier.size() || (number > 0 && !is_equal(earlier[number - 1]))) {
    return make_error(ErrorCode::kNotFound,
                      "reference '{}' has no deposit number {} with this account and amount",
                      transfer.reference, number);
  }
  const auto first_equal = std::ranges::find_if(earlier, is_equal);
  if (first_equal == earlier.end()) return {};
  const int64_t undone_id = number > 0 ? earlier[number - 1].journal_id : first_equal->journal_id;
  std::erase_if(earlier, [&](const ReferencedTransfer& entry) {
    return entry.is_reversed && entry.journal_id <= undone_id;
  });
  return {};
}

// Before a restore, the reference and number of a repeated deposit may have named another one.
Result<> check_reversal(Connection& connection, const wire::ReverseDepositRequest& request,
                        const ReferencedTransfer& deposit) {
  std::string account = deposit.credit_account;
  if (!request.account().empty()) {
    ASSIGN_OR_RETURN(account, resolve_account(connection, request.account()));
  }
  const std::string description =
      fmt::format("the deposit with reference '{}' has {} units for account {}", deposit.reference,
                  deposit.amount.value, deposit.credit_account);
  if (account != deposit.credit_account ||
      (request.amount() != 0 && request.amount() != deposit.amount.value)) {
    return make_error(ErrorCode::kNotFound, "{}, so it is not the one to reverse", description);
  }
  if (deposit.is_reversed || (!request.account().empty() && request.amount() != 0)) return {};
  ASSIGN_OR_RETURN(
      const auto is_repeated,
      connection.find_row(
          "SELECT 1 FROM books WHERE restore_state <> 'none' AND backup_journal_id < $1",
          {deposit.journal_id}));
  if (!is_repeated) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{}, but was entered after the restore and may be a corrected one; pass the "
                    "--account and --amount of the deposit to reverse",
                    description);
}

Result<wire::DepositOutcome> apply_deposit(Connection& connection,
                                           const wire::DepositRequest& request,
                                           int64_t unix_time_s) {
  Transfer transfer{unix_time_s, TransferKind::kDeposit,   std::string(kDepositsAccount),
                    "",          Amount{request.amount()}, ""};
  ASSIGN_OR_RETURN(transfer.credit_account, resolve_account(connection, request.account()));
  ASSIGN_OR_RETURN(transfer.reference, parse_reference(request.reference()));
  ASSIGN_OR_RETURN(auto earlier, find_by_reference(connection, transfer.kind, transfer.reference));
  const std::string& alternative = request.alternative_reference();
  RETURN_IF_ERROR(validate_text(alternative, "alternative_reference"));
  bool is_unknown_row = false;
  if (!alternative.empty()) {
    ASSIGN_OR_RETURN(auto same_rows, find_by_reference(connection, transfer.kind, alternative));
    is_unknown_row = same_rows.empty();
    if (!is_unknown_row &&
        std::ranges::none_of(earlier, std::bind_front(has_same_effect, transfer))) {
      earlier = std::move(same_rows);
    }
  }
  bool is_correction = std::ranges::any_of(earlier, [&](const ReferencedTransfer& entry) {
    return entry.is_reversed && entry.credit_account == transfer.credit_account;
  });
  if (request.undoes_reversal()) {
    RETURN_IF_ERROR(erase_undone_reversals(earlier, transfer, request.undone_number()));
  }
  ASSIGN_OR_RETURN(const wire::DepositStatus status, compare_with_earlier(transfer, earlier));
  if (status == wire::DEPOSIT_STATUS_NEW) {
    RETURN_IF_ERROR(validate_amount(connection, transfer.amount));
    if (is_unknown_row && !is_correction) {
      ASSIGN_OR_RETURN(is_correction, has_reversed_manual_deposit(
                                          connection, transfer.credit_account, transfer.amount));
    }
    RETURN_IF_ERROR(
        post_credit(connection, transfer, request.is_repeated(), alternative, is_correction));
  } else if (is_unknown_row) {
    std::erase_if(earlier, std::not_fn(std::bind_front(has_same_effect, transfer)));
    RETURN_IF_ERROR(add_reference(connection, earlier.back(), alternative));
  }
  wire::DepositOutcome outcome;
  outcome.set_status(status);
  outcome.set_account(transfer.credit_account);
  outcome.set_reference(transfer.reference);
  return outcome;
}

}  // namespace

Result<wire::DepositResponse> record_deposit(Connection& connection,
                                             const wire::DepositRequest& request,
                                             int64_t unix_time_s) {
  ASSIGN_OR_RETURN(const auto outcome, apply_deposit(connection, request, unix_time_s));
  if (outcome.status() == wire::DEPOSIT_STATUS_REVERSED) {
    return make_error(
        ErrorCode::kAlreadyExists,
        "the deposit with reference '{}' and this account and amount was reversed; "
        "pass --undo-reversal to credit it again, with the --number of `reverse` if that had one",
        request.reference());
  }
  ASSIGN_OR_RETURN(const Account account, get_account(connection, outcome.account()));
  wire::DepositResponse response;
  response.set_account(outcome.account());
  response.set_balance(account.balance.value);
  response.set_is_new(outcome.status() == wire::DEPOSIT_STATUS_NEW);
  return response;
}

Result<wire::ImportDepositsResponse> import_deposits(Connection& connection,
                                                     const wire::ImportDepositsRequest& request,
                                                     int64_t unix_time_s) {
  RETURN_IF_ERROR(connection.execute("SAVEPOINT import"));
  ASSIGN_OR_RETURN(
      wire::ImportDepositsResponse response,
      import_rows(connection, request, unix_time_s, [&](const wire::DepositRequest& deposit) {
        return apply_deposit(connection, deposit, unix_time_s);
      }));
  if (request.is_dry_run()) RETURN_IF_ERROR(connection.execute("ROLLBACK TO SAVEPOINT import"));
  RETURN_IF_ERROR(connection.execute("RELEASE SAVEPOINT import"));
  return response;
}

Result<wire::ReverseDepositResponse> reverse_deposit(Connection& connection,
                                                     const wire::ReverseDepositRequest& request,
                                                     int64_t unix_time_s) {
  ASSIGN_OR_RETURN(const std::string reference, parse_reference(request.reference()));
  ASSIGN_OR_RETURN(const auto deposits,
                   find_by_reference(connection, TransferKind::kDeposit, reference));
  if (request.number() == 0 && deposits.size() > 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "reference '{0}' has {1} deposits; select one with --number, from 1 for the "
                      "oldest to {1}",
                      reference, deposits.size());
  }
  const size_t index = std::max(request.number(), 1U) - 1;
  if (index >= deposits.size()) {
    return make_error(ErrorCode::kNotFound, "reference '{}' has no deposit number {}", reference,
                      index + 1);
  }
  const ReferencedTransfer& deposit = deposits[index];
  RETURN_IF_ERROR(check_reversal(connection, request, deposit));
  if (!deposit.is_reversed) {
    RETURN_IF_ERROR(post_reversal(connection, deposit, unix_time_s));
  }
  ASSIGN_OR_RETURN(const Account account, get_account(connection, deposit.credit_account));
  wire::ReverseDepositResponse response;
  response.set_account(deposit.credit_account);
  response.set_amount(deposit.amount.value);
  response.set_balance(account.balance.value);
  response.set_is_new(!deposit.is_reversed);
  return response;
}

Result<wire::TransferResponse> record_transfer(Connection& connection,
                                               const wire::TransferRequest& request,
                                               int64_t unix_time_s) {
  Transfer transfer{unix_time_s, TransferKind::kTransfer, "", "", Amount{request.amount()}, ""};
  ASSIGN_OR_RETURN(transfer.debit_account, resolve_account(connection, request.source_account()));
  ASSIGN_OR_RETURN(transfer.credit_account,
                   resolve_account(connection, request.destination_account()));
  ASSIGN_OR_RETURN(transfer.reference, parse_reference(request.reference()));
  if (transfer.amount <= Amount{} || transfer.debit_account == transfer.credit_account) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a transfer needs a positive amount and two different accounts");
  }
  ASSIGN_OR_RETURN(const bool is_recorded, has_equal_transfer(connection, transfer));
  wire::TransferResponse response;
  response.set_is_new(!is_recorded);
  if (response.is_new()) {
    ASSIGN_OR_RETURN(auto earlier,
                     find_by_reference(connection, transfer.kind, transfer.reference));
    // It may repeat a `wallet transfer`, and each sender has its own references.
    std::erase_if(earlier, [&](const ReferencedTransfer& entry) {
      return request.is_repeated() && entry.debit_account != transfer.debit_account;
    });
    RETURN_IF_ERROR(compare_with_earlier(transfer, earlier));
    // A freeze does not stop the administrator, who may be rescuing a stolen account's balance.
    ASSIGN_OR_RETURN(const Account source, get_account(connection, transfer.debit_account));
    ASSIGN_OR_RETURN(const Amount allowance,
                     request.is_repeated()
                         ? compute_repetition_allowance(connection, transfer.debit_account)
                         : Amount{});
    RETURN_IF_ERROR(check_spendable({.balance = source.balance + allowance}, transfer.amount));
    RETURN_IF_ERROR(post_credit(connection, transfer, request.is_repeated()));
    RETURN_IF_ERROR(deduct_spent_earnings(connection, transfer.debit_account));
  }
  ASSIGN_OR_RETURN(*response.mutable_source(),
                   summarize_account(connection, transfer.debit_account));
  ASSIGN_OR_RETURN(*response.mutable_destination(),
                   summarize_account(connection, transfer.credit_account));
  return response;
}

}  // namespace larkspur::accounting
