#include "client/chunk_transfer/payer.hpp"

#include "common/core/async.hpp"
#include "common/core/scope_exit.hpp"

namespace larkspur::chunk_transfer {
namespace {

// Keeps a request below kMaxBodySize at the largest group size.
constexpr size_t kBatchSize = 64;
static_assert(kBatchSize <= kMaxPaymentBatchSize);
// Enough for 10 Gbit/s while a payment takes 850 ms.
constexpr size_t kMaxConcurrentBatchCount = 16;
constexpr Duration kMaxRequestedInterval = 1s;
constexpr size_t kBatchIdSize = 32;
constexpr size_t kMaxPrefixAddressCount = 4096;
constexpr Duration kLedgerCallTimeout = 1min;

Result<std::vector<PaymentOutcome>> verify_payment_results(const StatementCodec& codec,
                                                           const wire::PayRequest& request,
                                                           const wire::PayResponse& response) {
  if (response.results_size() != request.chunks_size()) {
    return make_error(ErrorCode::kProtocolError, "the ledger returned {} results for {} chunks",
                      response.results_size(), request.chunks_size());
  }
  std::vector<PaymentOutcome> outcomes;
  for (int index = 0; index < request.chunks_size(); ++index) {
    const wire::PaymentResult& result = response.results(index);
    if (!result.has_proof()) {
      outcomes.emplace_back(
          make_error(decode_error_code(result.error_code()), "{}", result.error_message()));
      continue;
    }
    const std::string& encoded_address =
        result.paid_address().empty() ? request.chunks(index).address() : result.paid_address();
    ASSIGN_OR_RETURN(const auto address, parse_id<ChunkAddress>(encoded_address, "paid_address"));
    ASSIGN_OR_RETURN(const Amount price, codec.verify_payment_proof(result.proof(), address));
    outcomes.emplace_back(Payment{price, result.proof()}, result.is_charged(), address);
  }
  return outcomes;
}

bool fits_limit(const Budget& budget, Amount amount) {
  return !budget.max_total ||
         budget.paid_amount + budget.reserved_amount + amount <= *budget.max_total;
}

Amount get_offered_price(const PaymentOrder& order) {
  return order.agreement ? order.agreement->price : Amount{0};
}

void withdraw_cancelled_orders(const auto& batch, wire::PayRequest& request) {
  for (int index = 0; index < request.chunks_size(); ++index) {
    if (!batch[index]->budget->is_cancelled) continue;
    batch[index]->is_withdrawn = true;
    request.mutable_chunks(index)->clear_quotes();
  }
}

// Omits the orders that only ask whether a chunk is paid.
std::vector<ChunkAddress> list_offered_addresses(const auto& batch) {
  std::vector<ChunkAddress> addresses;
  for (const auto& order : batch) {
    if (order->agreement) addresses.push_back(order->address);
  }
  return addresses;
}

// Returns the wire::ChunkPayment::label_number of `label`.
uint32_t add_label(wire::PayRequest& request, const std::string& label) {
  if (label.empty()) return 0;
  const auto index = std::ranges::find(request.labels(), label) - request.labels().begin();
  if (index == request.labels_size()) request.add_labels(label);
  return static_cast<uint32_t>(index) + 1;
}

}  // namespace

Payer::Payer(ClientContext context)
    : context_(context),
      queue_changed_(context.loop),
      order_released_(context.loop),
      batches_(context.loop),
      dispatcher_(context.loop) {
  dispatcher_.spawn(dispatch_batches());
}

Task<Result<PaymentOutcome>> Payer::pay_chunk(PaymentOrder request, Duration max_delay) {
  const Duration timeout = max_delay + context_.options.retry_budget;
  auto outcome =
      co_await run_with_timeout(context_.loop, timeout, place_order(std::move(request), max_delay));
  if (outcome || outcome.error().code != ErrorCode::kTimeout) co_return outcome;
  is_ledger_unavailable_ = true;
  co_return make_error(ErrorCode::kLedgerUnavailable,
                       "the ledger did not confirm a payment within {:.0f} s{}",
                       to_seconds(timeout), ledger_failure_.empty() ? "" : ": " + ledger_failure_);
}

Task<Result<PaymentOutcome>> Payer::place_order(PaymentOrder request, Duration max_delay) {
  // A reservation is returned if its chunk turns out to be paid, so the limit is final only once
  // there is none.
  const Amount price = get_offered_price(request);
  Budget& budget = *request.budget;
  while (pending_addresses_.contains(request.address) ||
         (!fits_limit(budget, price) && budget.reserved_amount > Amount{0})) {
    dispatch_time_ = context_.loop.get_time();
    queue_changed_.notify_all();
    co_await order_released_.wait();
  }
  const bool is_over_limit = !fits_limit(budget, price);
  if (is_over_limit) request.agreement.reset();
  if (request.agreement) budget.reserved_amount += price;
  pending_addresses_.insert(request.address);

  const auto order = std::make_shared<Order>(std::move(request), Condition(context_.loop));
  queue_.push_back(order);
  const ScopeExit cancel_if_queued([&] {
    if (!order->result && std::erase(queue_, order) > 0) release_order(*order);
  });
  dispatch_time_ = std::min(dispatch_time_, context_.loop.get_time() + max_delay);
  queue_changed_.notify_all();
  while (!order->result) co_await order->finished.wait();

  if (is_over_limit && *order->result && !(*order->result)->payment) {
    (*order->result)->payment = make_error(
        ErrorCode::kSpendingLimit, "{} is spent, and a chunk at {} would exceed the limit of {}",
        budget.paid_amount.value, price.value, budget.max_total->value);
  }
  co_return *order->result;
}

std::vector<NodeStatement> Payer::take_quotes(const ChunkAddress& address) {
  auto entry = charged_quotes_.extract(address);
  return entry ? std::move(entry.mapped()) : std::vector<NodeStatement>();
}

Task<> Payer::settle_payments(const Budget& budget, Duration timeout) {
  if (is_ledger_unavailable_) co_return;
  co_await wait_until(context_.loop, order_released_, timeout,
                      [&] { return budget.unconfirmed_addresses.empty(); });
}

Task<> Payer::report_saved_chunks(Duration timeout) {
  if (is_ledger_unavailable_) co_return;
  const TimePoint deadline = context_.loop.get_time() + timeout;
  while (context_.loop.get_time() < deadline) {
    if (!unreported_addresses_.empty() && batches_.get_task_count() < kMaxConcurrentBatchCount) {
      batches_.spawn(settle_batch({}, make_request()));
    } else if (unreported_addresses_.empty() && pending_report_count_ == 0) {
      break;
    } else {
      co_await order_released_.wait_for(deadline - context_.loop.get_time());
    }
  }
}

Task<> Payer::dispatch_batches() {
  EventLoop& loop = context_.loop;
  while (true) {
    co_await batches_.wait_until_fewer_than(kMaxConcurrentBatchCount);
    if (queue_.empty()) {
      dispatch_time_ = TimePoint::max();
      co_await queue_changed_.wait();
    } else if (const Duration delay = compute_partial_batch_time() - loop.get_time();
               queue_.size() < kBatchSize && delay > 0s) {
      co_await queue_changed_.wait_for(delay);
    } else {
      last_batch_time_ = loop.get_time();
      const auto end = queue_.begin() + static_cast<ptrdiff_t>(std::min(queue_.size(), kBatchSize));
      Batch batch(queue_.begin(), end);
      for (const auto& order : batch) {
        order->budget->unconfirmed_amount += get_offered_price(*order);
        order->budget->unconfirmed_addresses.insert(order->address);
      }
      batches_.spawn(settle_batch(std::move(batch), make_request()));
      queue_.erase(queue_.begin(), end);
    }
  }
}

// The interval doubles with each batch in flight. That spreads about six over a long round trip,
// and leaves a ledger that returns from an outage few and large ones.
TimePoint Payer::compute_partial_batch_time() const {
  const Duration interval = 1ms * ((int64_t{1} << batches_.get_task_count()) - 1);
  return std::max(dispatch_time_, last_batch_time_ + std::max(interval, requested_interval_));
}

wire::PayRequest Payer::make_request() {
  wire::PayRequest request;
  while (!unreported_addresses_.empty() &&
         std::cmp_less(request.saved_addresses_size(), kMaxPaymentBatchSize)) {
    request.add_saved_addresses(unreported_addresses_.front().to_bytes());
    unreported_addresses_.pop_front();
    ++pending_report_count_;
  }
  return request;
}

// The ledger reports an address as charged to every batch with the prefix of the one that paid it.
// So an address occurs only once under a prefix.
std::string Payer::make_batch_id(const Batch& batch) {
  const auto is_repeated = [&](const auto& order) {
    return prefix_addresses_.contains(order->address);
  };
  if (batch_id_prefix_.empty() || prefix_addresses_.size() >= kMaxPrefixAddressCount ||
      std::ranges::any_of(batch, is_repeated)) {
    batch_id_prefix_ = context_.random.generate_bytes(kBatchIdSize / 2);
    prefix_addresses_.clear();
  }
  for (const auto& order : batch) prefix_addresses_.insert(order->address);
  return batch_id_prefix_ + context_.random.generate_bytes(kBatchIdSize / 2);
}

Task<> Payer::settle_batch(Batch batch, wire::PayRequest request) {
  const size_t report_count = request.saved_addresses_size();
  const std::string batch_id = make_batch_id(batch);
  request.set_batch_id(batch_id);
  bool is_sent = false;
  const auto outcomes = co_await send_batch(batch, std::move(request), is_sent);
  // Any other refusal says nothing about earlier attempts, which the transport may have made.
  const bool is_answered = outcomes || outcomes.error().code == ErrorCode::kInsufficientFunds ||
                           outcomes.error().code == ErrorCode::kSpendingLimit ||
                           outcomes.error().code == ErrorCode::kAccountFrozen;
  pending_report_count_ -= report_count;
  queue_changed_.notify_all();
  order_released_.notify_all();
  for (size_t index = 0; index < batch.size(); ++index) {
    Order& order = *batch[index];
    if (is_answered || !is_sent) order.budget->unconfirmed_amount -= get_offered_price(order);
    order.budget->unconfirmed_addresses.erase(order.address);
    release_order(order);
    order.finished.notify_all();
    if (!outcomes) {
      order.result = std::unexpected(outcomes.error());
      continue;
    }
    const PaymentOutcome& outcome = (*outcomes)[index];
    order.result = outcome;
    if (outcome.is_charged) {
      charged_quotes_[order.address] = std::move(order.quotes);
      ++context_.statistics.paid_chunk_count;
      context_.statistics.paid_amount += outcome.payment->price;
      order.budget->paid_amount += outcome.payment->price;
      // A ledger of release 0.4.0 ignores max_price.
      if (order.agreement && outcome.payment->price > order.agreement->price) {
        order.result = make_error(ErrorCode::kProtocolError,
                                  "the ledger charged {} for a chunk whose agreed price is {}",
                                  outcome.payment->price.value, order.agreement->price.value);
      }
    }
    if (outcome.payment && order.on_paid) {
      order.on_paid(outcome.paid_address, outcome.payment->price, outcome.is_charged);
    }
  }
  // The ledger may still receive an earlier request with the quotes of these.
  std::erase_if(batch, [](const auto& order) { return order->is_withdrawn; });
  if (const auto addresses = list_offered_addresses(batch);
      is_answered && !addresses.empty() && context_.options.on_payments_answered)
    context_.options.on_payments_answered(batch_id, addresses);
}

Task<Result<std::vector<PaymentOutcome>>> Payer::send_batch(const Batch& batch,
                                                            wire::PayRequest request,
                                                            bool& is_sent) {
  for (const auto& order : batch) {
    wire::ChunkPayment& chunk = *request.add_chunks();
    chunk.set_address(order->address.to_bytes());
    if (order->content && !order->content->is_tag_abandoned)
      chunk.set_tag(order->content->tag.to_bytes());
    if (order->content && !order->content->is_base_abandoned) {
      chunk.set_base_address(order->content->base_address.to_bytes());
    }
    if (!order->agreement) continue;
    chunk.set_max_price(order->agreement->price.value);
    chunk.set_label_number(add_label(request, order->label));
    for (const VerifiedQuote& quote : order->agreement->quotes)
      *chunk.add_quotes() = quote.envelope;
  }
  if (const auto addresses = list_offered_addresses(batch);
      !addresses.empty() && context_.options.prepare_payments)
    CO_RETURN_IF_ERROR(co_await context_.options.prepare_payments(request.batch_id(), addresses));
  is_sent = true;
  const DelayLog::Entry delay(context_.delays, make_ledger_delay_reason());
  Result<wire::PayResponse> response;
  // An attempt that has begun runs to its end, because its answer tells the exact charge.
  const auto has_current_offers = [&] {
    return std::ranges::all_of(batch, [](const auto& order) {
      return order->is_withdrawn == order->budget->is_cancelled;
    });
  };
  do {
    response = co_await context_.ledger.call(request, kLedgerCallTimeout, has_current_offers);
    ledger_failure_ = response ? "" : response.error().message;
    if (!response && response.error().code == ErrorCode::kLedgerUnavailable)
      withdraw_cancelled_orders(batch, request);
  } while (!response && response.error().code == ErrorCode::kLedgerUnavailable);
  is_ledger_unavailable_ = false;
  if (!response) co_return std::unexpected(std::move(response).error());
  requested_interval_ =
      std::min<Duration>(response->batch_interval_ms() * 1ms, kMaxRequestedInterval);
  co_return co_await run_offloaded(
      context_.loop, WorkKind::kCompute,
      [codec = context_.get_codec(), request = std::move(request), results = *std::move(response)] {
        return verify_payment_results(codec, request, results);
      });
}

void Payer::release_order(const Order& order) {
  pending_addresses_.erase(order.address);
  order.budget->reserved_amount -= get_offered_price(order);
  order_released_.notify_all();
}

}  // namespace larkspur::chunk_transfer
