#include "client/chunk_transfer/uploader.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/core/async.hpp"
#include "common/core/scope_exit.hpp"

namespace larkspur::chunk_transfer {
namespace {

constexpr size_t kNonceSize = 12;
// The other variants are kept for groups that fail.
constexpr int kMaxSlowGroupCount = 3;
// For this long after a failure, chunks avoid the groups with failing members: so many variants
// tolerate none, and as many more tolerate one.
constexpr Duration kChurnDuration = 1min;
constexpr int kCompleteGroupVariantCount = 4;
constexpr Duration kMaxQuoteAgeInChurn = 2s;
constexpr Duration kMinBatchDelay = 10ms;
constexpr Duration kMaxBatchDelay = 20s;

}  // namespace

Uploader::Uploader(ClientContext context, BeaconSource& beacons, Quoter& quoter,
                   ChunkSender& sender)
    : context_(context),
      beacons_(beacons),
      quoter_(quoter),
      sender_(sender),
      payer_(context),
      save_finished_(context.loop) {}

CostEstimator& Uploader::get_estimator(const Budget& budget) {
  return estimators_.try_emplace(budget.max_price, context_, quoter_, budget.max_price)
      .first->second;
}

Task<Result<SavedChunk>> Uploader::save_chunk(ChunkAddress address, Payload payload,
                                              SaveOptions options) {
  RetryBudget retry = context_.make_retry_budget(context_.options.retry_budget);
  const ChunkUpload::Context job{context_.get_parameters(), options, retry};
  ChunkUpload upload(job, address, std::move(payload));
  if (const auto payment = unsaved_payments_.find(address);
      payment != unsaved_payments_.end() &&
      std::holds_alternative<ChunkUpload::Quoting>(upload.get_state())) {
    CO_RETURN_IF_ERROR(co_await resume_payment(upload, payment->second));
  }
  Result<SavedChunk> saved = co_await run_upload(upload, job);
  if (saved) {
    unsaved_payments_.erase(address);
    payer_.record_saved_chunk(saved->reference.address);
  } else if (upload.get_final_payment()) {
    unsaved_payments_.emplace(address, *upload.get_final_payment());
  }
  co_return saved;
}

Task<Result<>> Uploader::resume_payment(ChunkUpload& upload, PaymentOutcome payment) {
  CO_ASSIGN_OR_RETURN(VerifiedBeacon beacon, co_await beacons_.get_beacon());
  upload.get_view().set_beacon(std::move(beacon));
  upload.accept_payment(std::move(payment));
  co_return {};
}

Task<Result<SavedChunk>> Uploader::save_paid_chunk(ChunkAddress address, Payload payload,
                                                   std::optional<wire::Signed> proof) {
  const SaveOptions options;
  RetryBudget retry = context_.make_retry_budget(context_.options.retry_budget);
  const ChunkUpload::Context job{context_.get_parameters(), options, retry, false};
  ChunkUpload upload(job, address, std::move(payload));
  if (proof) {
    CO_ASSIGN_OR_RETURN(const Amount price,
                        context_.get_codec().verify_payment_proof(*proof, address));
    CO_RETURN_IF_ERROR(
        co_await resume_payment(upload, {Payment{price, *std::move(proof)}, false, address}));
  }
  co_return co_await run_upload(upload, job);
}

Task<Result<PaymentStatus>> Uploader::find_payment(ChunkAddress address, Payload payload,
                                                   VariantPolicy policy) {
  VariantCursor content(address, std::move(payload), policy);
  CO_ASSIGN_OR_RETURN(
      const PaymentOutcome outcome,
      co_await payer_.pay_chunk({content.get_reference().address, content.get_identity()},
                                kMinBatchDelay));
  const bool is_paid = outcome.payment && content.select_address(outcome.paid_address);
  co_return PaymentStatus{content.get_reference(), is_paid};
}

Task<Result<SavedChunk>> Uploader::run_upload(ChunkUpload& upload,
                                              const ChunkUpload::Context& job) {
  // The second of two equal chunks waits. It then finds the receipts of the first, and is not sent.
  const ChunkAddress base_address = upload.get_content().get_identity().base_address;
  while (!running_addresses_.insert(base_address).second) co_await save_finished_.wait();
  const ScopeExit finish([&] {
    running_addresses_.erase(base_address);
    save_finished_.notify_all();
  });

  const std::string nonce = context_.random.generate_bytes(kNonceSize);
  ChunkSender::QueueEntry queue_entry(sender_, base_address, job.options.budget->rank);
  const ChunkUpload::State& state = upload.get_state();
  if (std::holds_alternative<ChunkUpload::Quoting>(state))
    co_await queue_entry.wait_for_quote_turn();
  while (!std::holds_alternative<ChunkUpload::Saved>(state)) {
    if (const Duration delay = upload.take_retry_delay(); delay > 0s) {
      ++context_.statistics.retry_count;
      co_await sleep_for(context_.loop, delay);
    }
    upload.get_view().set_nonce(nonce);
    if (std::holds_alternative<ChunkUpload::Quoting>(state)) {
      CO_RETURN_IF_ERROR(co_await request_quotes(upload, job));
    } else if (const auto* paying = std::get_if<ChunkUpload::Paying>(&state)) {
      if (!paying->agreement) {
        queue_entry.release_payment_turn();
      } else if (!co_await confirm_group(upload, queue_entry)) {
        continue;
      }
      co_await request_payment(upload, job);
    } else if (std::holds_alternative<ChunkUpload::ComparingGroups>(state)) {
      upload.handle_comparison(co_await get_estimator(*job.options.budget).check_other_groups());
    } else if (std::holds_alternative<ChunkUpload::Delivering>(state)) {
      CO_RETURN_IF_ERROR(co_await deliver_chunk(upload, job, queue_entry));
    } else {
      queue_entry.keep_lead_for_retry();
      co_return std::unexpected(std::get<ChunkUpload::Failed>(state).error);
    }
  }
  ++context_.statistics.saved_chunk_count;
  context_.statistics.saved_bytes += upload.get_content().get_payload().get_size();
  context_.delays.record_progress();
  SavedChunk saved = std::get<ChunkUpload::Saved>(state).chunk;
  saved.quotes = payer_.take_quotes(saved.reference.address);
  saved.is_charged = !saved.quotes.empty();
  co_return saved;
}

Task<Result<>> Uploader::deliver_chunk(ChunkUpload& upload, const ChunkUpload::Context& job,
                                       ChunkSender::QueueEntry& queue_entry) {
  GroupView& view = upload.get_view();
  const ChunkSender::Job delivery{
      view, upload.get_content().get_payload(), job.retry, queue_entry,
      std::get<ChunkUpload::Delivering>(upload.get_state()).is_view_stale};
  const Result<> refreshed =
      co_await race(context_.loop, sender_.refresh_view(delivery), sender_.watch_group(delivery));
  if (refreshed && !view.is_saved() && job.options.prepare_transfer)
    CO_RETURN_IF_ERROR(co_await job.options.prepare_transfer(view.get_address()));
  Result<bool> is_sent;
  if (refreshed) {
    is_sent = co_await sender_.run_delivery(delivery);
  } else {
    is_sent = std::unexpected(refreshed.error());
  }
  if (!is_sent)
    spdlog::debug("chunk {:016x} is not delivered: {}", view.get_address().get_prefix(),
                  is_sent.error().message);
  if (!is_sent && is_sent.error().code != ErrorCode::kBusy)
    churn_end_time_ = context_.loop.get_time() + kChurnDuration;
  if (!is_sent && job.may_pay) queue_entry.record_failed_delivery();
  if (is_sent.value_or(false)) queue_entry.record_saved_chunk();
  upload.handle_delivery(is_sent);
  co_return {};
}

Task<Result<>> Uploader::request_quotes(ChunkUpload& upload, const ChunkUpload::Context& job) {
  const StageTimes::Scope stage = sender_.get_stages().start_stage(Stage::kQuote);
  GroupView& view = upload.get_view();
  CO_ASSIGN_OR_RETURN(VerifiedBeacon beacon, co_await beacons_.get_beacon_for_quotes());
  view.set_beacon(std::move(beacon));
  Task<Result<Agreement>> round = quoter_.request_agreement(view, job.retry);
  bool is_abandoned = false;
  if (job.may_pay && upload.get_content().get_reference().variant < kMaxSlowGroupCount)
    round = race(context_.loop, std::move(round), abandon_slow_group(is_abandoned));
  Result<Agreement> agreement = co_await round;
  if (agreement) {
    const Result<> acceptance = get_estimator(*job.options.budget).accept_price(agreement->price);
    if (!acceptance) agreement = std::unexpected(acceptance.error());
  }
  if (agreement && job.may_pay && may_choose_group(upload))
    co_await quoter_.check_silent_members(view);
  const bool is_final = !agreement && (is_abandoned || quoter_.is_outcome_final(view));
  upload.handle_quotes(std::move(agreement), is_final);
  co_return {};
}

Task<bool> Uploader::confirm_group(ChunkUpload& upload, ChunkSender::QueueEntry& queue_entry) {
  const TimePoint quote_time = context_.loop.get_time();
  if (!is_group_fragile(upload)) co_await queue_entry.wait_for_payment_turn();
  const TimePoint now = context_.loop.get_time();
  if (is_group_fragile(upload)) {
    churn_end_time_ = now + kChurnDuration;
    upload.skip_variant();
    co_return false;
  }
  if (!may_choose_group(upload) || now - quote_time <= kMaxQuoteAgeInChurn) co_return true;
  upload.renew_quotes();
  co_return false;
}

bool Uploader::may_choose_group(ChunkUpload& upload) const {
  return context_.loop.get_time() < churn_end_time_ && !upload.get_view().get_payment() &&
         upload.get_content().get_reference().variant < 2 * kCompleteGroupVariantCount;
}

// A paid chunk cannot move, so a group that loses its majority delays it until an eviction.
bool Uploader::is_group_fragile(ChunkUpload& upload) const {
  const size_t tolerated_count =
      upload.get_content().get_reference().variant / kCompleteGroupVariantCount;
  return may_choose_group(upload) &&
         quoter_.count_failing_members(upload.get_view()) > tolerated_count;
}

// A slow group would also hold the chunk's memory until its receipts, and so idle a fast link.
Task<Result<Agreement>> Uploader::abandon_slow_group(bool& is_abandoned) {
  co_await sender_.wait_for_memory_stall();
  is_abandoned = true;
  co_return make_error(ErrorCode::kUnavailable, "the group's quotes are late");
}

Task<> Uploader::request_payment(ChunkUpload& upload, const ChunkUpload::Context& job) {
  const StageTimes::Scope stage = sender_.get_stages().start_stage(Stage::kPayment);
  const Result<Agreement>& agreement = std::get<ChunkUpload::Paying>(upload.get_state()).agreement;
  PaymentOrder order{.address = upload.get_view().get_address(),
                     .budget = job.options.budget,
                     .label = job.options.payment_label,
                     .on_paid = job.options.on_paid};
  if (job.may_pay) order.content = upload.get_content().get_identity();
  Duration max_delay = kMinBatchDelay;
  if (agreement) {
    order.agreement = *agreement;
    order.quotes = upload.get_view().list_quotes(*agreement);
    max_delay = std::clamp(sender_.compute_payment_slack(job.options.budget->rank), kMinBatchDelay,
                           kMaxBatchDelay);
  }
  Result<PaymentOutcome> outcome = co_await payer_.pay_chunk(std::move(order), max_delay);
  // Refused quotes may have expired because the beacon is old.
  if (agreement && outcome && !outcome->payment) beacons_.invalidate_beacon();
  upload.handle_payment(std::move(outcome));
}

}  // namespace larkspur::chunk_transfer
