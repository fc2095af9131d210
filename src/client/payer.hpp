#pragma once

#include <deque>
#include <memory>
#include <set>

#include "client/group_view.hpp"
#include "core/task_scope.hpp"

namespace larkspur::client {

struct PaymentOutcome {
  // Without a payment, the chunk is certainly unpaid, and the error says why: kNotFound if no
  // quotes were offered, kSpendingLimit, or the ledger's objection to the quotes.
  Result<Payment> payment;
  bool is_charged = false;
};

// Pays for chunks in batches and enforces the spending limit. A batch that has been sent is
// repeated under its id until the ledger answers, even if its callers have given up, so the
// statistics and the limit account for every charge.
class Payer {
 public:
  explicit Payer(ClientContext context);

  // Without `agreement`, it only asks for the proof of an earlier payment. The request waits at
  // most `max_delay` for others to share its batch. Fails with kLedgerUnavailable,
  // kInsufficientFunds or kAccountFrozen.
  Task<Result<PaymentOutcome>> pay_chunk(ChunkAddress address, std::optional<Agreement> agreement,
                                         Duration max_delay);

 private:
  struct Order {
    ChunkAddress address;
    std::optional<Agreement> agreement;
    Condition finished;
    std::optional<Result<PaymentOutcome>> result;
  };
  using Batch = std::vector<std::shared_ptr<Order>>;

  Task<Result<PaymentOutcome>> place_order(ChunkAddress address, std::optional<Agreement> agreement,
                                           Duration max_delay);
  bool fits_limit(Amount amount) const;
  Task<> dispatch_batches();
  Task<> settle_batch(Batch batch);
  Task<Result<std::vector<PaymentOutcome>>> send_batch(const Batch& batch);
  void release_order(const Order& order);

  ClientContext context_;
  std::deque<std::shared_ptr<Order>> queue_;
  TimePoint dispatch_time_ = TimePoint::max();
  Condition queue_changed_;
  // Of the orders that are queued or sent.
  std::set<ChunkAddress> pending_addresses_;
  Amount reserved_amount_;
  Condition order_released_;
  TaskScope batches_;
  TaskScope dispatcher_;
};

}  // namespace larkspur::client
