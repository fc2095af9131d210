#include "client/queue/job_funds.hpp"

#include "client/account_api/account.hpp"
#include "client/source_upload/job_charges.hpp"
#include "common/protocol/payment_code.hpp"

namespace larkspur {
namespace {

constexpr Duration kLedgerTimeout = 15s;
constexpr Duration kMinRefusalDuration = 1min;
constexpr Duration kMaxRefusalDuration = 1h;
// Bounds the share of the time in which a source is read in vain.
constexpr int kRefusalToRunRatio = 20;

}  // namespace

Task<Result<>> settle_own_payments(Job& job) {
  CO_ASSIGN_OR_RETURN(auto payments, co_await list_job_payments(job.get_state()));
  std::erase_if(payments, [&](const JobPayment& payment) {
    return payment.charge_key != job.get_options().charge_key;
  });
  co_return co_await settle_job_payments(job, std::move(payments));
}

Task<Result<>> JobFunds::apply_limit(Job& job, const QueuedJob& record) {
  if (!record.options().has_max_total()) {
    if (!has_pending_payments()) budget_ = job.get_budget();
    co_return {};
  }
  // The client repeats the requests of a run that has ended until the ledger answers them.
  if (has_pending_payments()) co_await job.get_client().settle_payments(*budget_, kLedgerTimeout);
  if (has_pending_payments()) {
    co_return make_error(ErrorCode::kLedgerUnavailable,
                         "the ledger has not answered payments that count towards --max-total");
  }
  CO_RETURN_IF_ERROR(co_await settle_own_payments(job));
  // `init` may have replaced a corrupt state.sqlite.
  const std::string& key = job.get_options().charge_key;
  raise_job_charge(job.get_state(), key, {record.paid_amount()});
  CO_ASSIGN_OR_RETURN(const Amount charge, co_await read_job_charge(job.get_state(), key));
  job.get_budget()->max_total = std::max(Amount{record.options().max_total()} - charge, Amount());
  budget_ = job.get_budget();
  co_return {};
}

Task<Result<>> JobFunds::check_balance(Job& job, const QueuedJob& record, uint64_t selection_id) {
  const Error previous_error = decode_error(record.error());
  if (previous_error.code != ErrorCode::kInsufficientFunds) {
    tried_funds_.reset();
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const auto state, co_await Account::fetch_balance(job));
  const std::pair funds(Amount{state.balance()}, selection_id);
  if (std::exchange(tried_funds_, funds) != funds || job.get_loop().get_time() >= refusal_expiry_)
    co_return {};
  co_return std::unexpected(previous_error);
}

void JobFunds::record_refusal(TimePoint time, Duration run_duration) {
  refusal_expiry_ = time + std::clamp(kRefusalToRunRatio * run_duration, kMinRefusalDuration,
                                      kMaxRefusalDuration);
}

Task<Error> describe_missing_funds(Job& job, uint64_t chunk_count) {
  const Result<CostEstimate> cost =
      co_await run_with_timeout(job.get_loop(), kLedgerTimeout,
                                job.get_client().estimate_cost(chunk_count, *job.get_budget()));
  const std::string amounts =
      cost ? fmt::format(": the balance is {}, and the whole upload costs up to about {}",
                         job.format_amount(cost->balance), job.format_amount(cost->expected_amount))
           : "";
  co_return Error{
      ErrorCode::kInsufficientFunds,
      fmt::format("a deposit is needed{}. Send a bank transfer with the reference {} to "
                  "your collective; the job then continues by itself",
                  amounts, format_payment_code(job.get_secret().derive_account_id()))};
}

}  // namespace larkspur
