#include "client/uploader.hpp"

#include <algorithm>

#include "core/scope_exit.hpp"

namespace larkspur::client {
namespace {

constexpr Duration kMinBatchDelay = 10ms;
constexpr Duration kMaxBatchDelay = 20s;

}  // namespace

Uploader::Uploader(ClientContext context, BeaconSource& beacons, GroupCaller& caller,
                   Quoter& quoter, CostEstimator& costs)
    : context_(context),
      beacons_(beacons),
      quoter_(quoter),
      costs_(costs),
      payer_(context),
      sender_(context, caller),
      save_finished_(context.loop) {}

Task<Result<SavedChunk>> Uploader::save_chunk(ChunkAddress address, Payload payload) {
  // The second of two equal chunks then finds the receipts of the first, and is not sent.
  while (!running_addresses_.insert(address).second) co_await save_finished_.wait();
  const ScopeExit finish([&] {
    running_addresses_.erase(address);
    save_finished_.notify_all();
  });

  CO_ASSIGN_OR_RETURN(VerifiedBeacon beacon, co_await beacons_.get_beacon());
  GroupView view(address, context_.get_parameters(), std::move(beacon));
  SavedChunk saved;
  CO_RETURN_IF_ERROR(co_await obtain_payment(view, saved));
  CO_ASSIGN_OR_RETURN(saved.is_sent, co_await sender_.send_chunk(view, payload));
  saved.price = view.get_payment()->price;
  saved.proof = view.get_payment()->proof;
  saved.receipts = view.list_receipts();
  ++context_.statistics.saved_chunk_count;
  context_.statistics.saved_bytes += payload.get_size();
  context_.delays.record_progress();
  co_return saved;
}

Task<Result<>> Uploader::obtain_payment(GroupView& view, SavedChunk& saved) {
  const auto announcement = sender_.announce_unpaid_chunk();
  RetryBudget retry(context_, context_.options.retry_budget);
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto round_error, co_await run_payment_round(view, saved, retry));
    if (!round_error) co_return {};
    CO_RETURN_IF_ERROR(co_await check_round_error(*round_error, view, retry));
    CO_RETURN_IF_ERROR(co_await retry.wait_before_retry(*round_error));
    CO_ASSIGN_OR_RETURN(VerifiedBeacon beacon, co_await beacons_.get_beacon());
    view.set_beacon(std::move(beacon));
  }
}

Task<Result<std::optional<Error>>> Uploader::run_payment_round(GroupView& view, SavedChunk& saved,
                                                               const RetryBudget& retry) {
  const Result<Agreement> agreement = co_await quoter_.request_agreement(view, retry);
  if (view.get_payment()) {
    if (context_.options.on_chunk_paid && !view.is_saved()) {
      context_.options.on_chunk_paid(view.get_address(), view.get_payment()->price, false);
    }
    co_return std::nullopt;
  }
  const Result<> acceptance =
      agreement ? costs_.check_price(agreement->price) : std::unexpected(agreement.error());

  // While chunks queue for the link, waiting costs nothing and makes the batches larger.
  const Duration max_delay =
      acceptance ? std::clamp(sender_.estimate_queue_delay() / 4, kMinBatchDelay, kMaxBatchDelay)
                 : kMinBatchDelay;
  CO_ASSIGN_OR_RETURN(
      PaymentOutcome outcome,
      co_await payer_.pay_chunk(view.get_address(),
                                acceptance ? std::optional(*agreement) : std::nullopt, max_delay));
  if (outcome.payment) {
    view.set_payment(*std::move(outcome.payment));
    saved.is_charged = outcome.is_charged;
    if (saved.is_charged) saved.quotes = view.list_quotes(*agreement);
    co_return std::nullopt;
  }
  if (!acceptance) co_return acceptance.error();
  if (outcome.payment.error().code == ErrorCode::kSpendingLimit) {
    co_return std::unexpected(outcome.payment.error());
  }
  view.clear_quotes();
  beacons_.invalidate_beacon();
  co_return outcome.payment.error();
}

Task<Result<>> Uploader::check_round_error(Error round_error, const GroupView& view,
                                           const RetryBudget& retry) {
  const bool is_persistent =
      round_error.code == ErrorCode::kPriceTooHigh ||
      retry.get_elapsed_time() >= AttestationHistory::kAttestationDeadline ||
      (round_error.code == ErrorCode::kUnavailable && quoter_.is_outcome_final(view));
  if (!is_persistent || round_error.code == ErrorCode::kNetworkUnreachable) co_return {};
  // Variant keys are few and their use is permanent, so a network-wide fault must not use them up.
  const Result<> other_groups = co_await costs_.check_other_groups();
  if (other_groups) co_return make_error(ErrorCode::kNoAgreement, "{}", round_error.message);
  const ErrorCode code = other_groups.error().code;
  if (code == ErrorCode::kPriceTooHigh || code == ErrorCode::kNetworkFull) co_return other_groups;
  co_return {};
}

}  // namespace larkspur::client
