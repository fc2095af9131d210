#pragma once

#include <deque>
#include <memory>
#include <set>

#include "client/chunk_transfer/chunk_upload.hpp"
#include "common/core/task_scope.hpp"

namespace larkspur::chunk_transfer {

struct PaymentOrder {
  ChunkAddress address;
  std::optional<ContentIdentity> content{};  // Without it, only `address` itself counts as paid.
  std::optional<Agreement> agreement{};      // Without it, only an earlier payment is looked up.
  std::vector<NodeStatement> quotes{};       // Those of `agreement`.
  std::shared_ptr<Budget> budget = std::make_shared<Budget>();
  std::string label{};
  PaymentCallback on_paid{};
};

// Pays for chunks in batches and enforces their budgets. A batch that has been sent is
// repeated under its id until the ledger answers, even if its callers have given up, so the
// statistics and the budgets account for every charge.
class Payer {
 public:
  explicit Payer(ClientContext context);

  // The request waits `max_delay` for others to share its batch, or longer if many batches are in
  // flight or the ledger is loaded. A full batch leaves at once. Fails with
  // kLedgerUnavailable, kInsufficientFunds or kAccountFrozen.
  Task<Result<PaymentOutcome>> pay_chunk(PaymentOrder request, Duration max_delay);
  // Returns the quotes of this Payer's charge for `address`, once. They are kept until then,
  // because the call that paid may fail or be cancelled before a later one saves the chunk.
  std::vector<NodeStatement> take_quotes(const ChunkAddress& address);
  // A later request tells the ledger that the chunk is saved, so that its loss counts as one.
  void record_saved_chunk(const ChunkAddress& address) { unreported_addresses_.push_back(address); }
  // These are the methods of Client.
  Task<> report_saved_chunks(Duration timeout);
  Task<> settle_payments(const Budget& budget, Duration timeout);

 private:
  struct Order : PaymentOrder {
    Condition finished;
    std::optional<Result<PaymentOutcome>> result;
    bool is_withdrawn = false;  // The last request had no quotes for it.
  };
  using Batch = std::vector<std::shared_ptr<Order>>;

  Task<Result<PaymentOutcome>> place_order(PaymentOrder request, Duration max_delay);
  Task<> dispatch_batches();
  // Returns when the queued orders leave even if they fill no batch.
  TimePoint compute_partial_batch_time() const;
  // Returns a request without chunks that takes the oldest of unreported_addresses_.
  wire::PayRequest make_request();
  // Consecutive ids share a prefix, for which the ledger keeps one journal entry instead of many.
  std::string make_batch_id(const Batch& batch);
  Task<> settle_batch(Batch batch, wire::PayRequest request);
  Task<Result<std::vector<PaymentOutcome>>> send_batch(const Batch& batch, wire::PayRequest request,
                                                       bool& is_sent);
  void release_order(const Order& order);

  ClientContext context_;
  std::deque<std::shared_ptr<Order>> queue_;
  TimePoint dispatch_time_ = TimePoint::max();
  TimePoint last_batch_time_ = context_.loop.get_time();
  Duration requested_interval_{};  // The ledger's last PayResponse::batch_interval_ms.
  Condition queue_changed_;
  // Of the orders that are queued or sent.
  std::set<ChunkAddress> pending_addresses_;
  std::string batch_id_prefix_;
  std::set<ChunkAddress> prefix_addresses_;  // Of the batches with that prefix.
  std::map<ChunkAddress, std::vector<NodeStatement>> charged_quotes_;
  std::deque<ChunkAddress> unreported_addresses_;
  size_t pending_report_count_ = 0;  // The saved addresses in unanswered requests.
  // A payment has timed out since the ledger's last answer, so the retry budget is spent.
  bool is_ledger_unavailable_ = false;
  std::string ledger_failure_;  // Of the last call, if that failed.
  Condition order_released_;
  TaskScope batches_;
  TaskScope dispatcher_;
};

}  // namespace larkspur::chunk_transfer
