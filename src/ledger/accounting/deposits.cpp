#include "ledger/accounting/deposits.hpp"

#include "ledger/accounting/journal.hpp"
#include "ledger/accounting/text.hpp"

namespace larkspur::accounting {
namespace {

// All money stems from deposits, so this limit keeps every sum far from an overflow.
constexpr Amount kMaxTotalDeposits{1'000'000'000'000'000'000};

struct Deposit {
  std::string account;
  Amount amount;
  bool is_reversed = false;
};

Result<std::optional<Deposit>> find_deposit(Connection& connection, std::string_view reference) {
  RETURN_IF_ERROR(validate_text(reference, "reference"));
  if (reference.empty()) return make_error(ErrorCode::kInvalidArgument, "reference is empty");
  constexpr std::string_view kQuery = R"(
    SELECT credit_account, amount,
           (SELECT COUNT(*) FROM journal WHERE kind = 'reversal' AND reference = $1)
    FROM journal WHERE kind = 'deposit' AND reference = $1)";
  ASSIGN_OR_RETURN(const auto row, connection.find_row(kQuery, {reference}));
  if (!row) return std::nullopt;
  return Deposit{(*row)[0].get_text(), {(*row)[1].get_integer()}, (*row)[2].get_integer() != 0};
}

Result<> validate_amount(Connection& connection, Amount amount) {
  ASSIGN_OR_RETURN(const Account deposits, get_account(connection, kDepositsAccount));
  const Amount max_amount = kMaxTotalDeposits + deposits.balance;
  if (amount > Amount{} && amount <= max_amount) return {};
  return make_error(ErrorCode::kInvalidArgument, "amount {} is not between 1 and {}", amount.value,
                    max_amount.value);
}

}  // namespace

Result<wire::DepositResponse> record_deposit(Connection& connection,
                                             const wire::DepositRequest& request,
                                             int64_t unix_time_s) {
  const std::string reference(trim_text(request.reference()));
  const Amount amount{request.amount()};
  ASSIGN_OR_RETURN(const std::string name, resolve_account(connection, request.account()));
  ASSIGN_OR_RETURN(const auto earlier, find_deposit(connection, reference));
  if (!earlier) {
    RETURN_IF_ERROR(validate_amount(connection, amount));
    const Transfer transfer{
        unix_time_s, TransferKind::kDeposit, std::string(kDepositsAccount), name, amount,
        reference};
    RETURN_IF_ERROR(post_transfers(connection, {&transfer, 1}));
  } else if (earlier->account != name || earlier->amount != amount || earlier->is_reversed) {
    return make_error(ErrorCode::kAlreadyExists,
                      "reference '{}' belongs to a {}deposit of {} to account {}", reference,
                      earlier->is_reversed ? "reversed " : "", earlier->amount.value,
                      earlier->account);
  }
  ASSIGN_OR_RETURN(const Account account, get_account(connection, name));
  wire::DepositResponse response;
  response.set_balance(account.balance.value);
  response.set_is_new(!earlier);
  return response;
}

Result<wire::ReverseDepositResponse> reverse_deposit(Connection& connection,
                                                     const wire::ReverseDepositRequest& request,
                                                     int64_t unix_time_s) {
  const std::string reference(trim_text(request.reference()));
  ASSIGN_OR_RETURN(const auto deposit, find_deposit(connection, reference));
  if (!deposit) return make_error(ErrorCode::kNotFound, "no deposit has reference '{}'", reference);
  if (!deposit->is_reversed) {
    const Transfer transfer{unix_time_s,      TransferKind::kReversal,
                            deposit->account, std::string(kDepositsAccount),
                            deposit->amount,  reference};
    RETURN_IF_ERROR(post_transfers(connection, {&transfer, 1}));
  }
  ASSIGN_OR_RETURN(const Account account, get_account(connection, deposit->account));
  wire::ReverseDepositResponse response;
  response.set_account(deposit->account);
  response.set_amount(deposit->amount.value);
  response.set_balance(account.balance.value);
  response.set_is_new(!deposit->is_reversed);
  return response;
}

}  // namespace larkspur::accounting
