#pragma once

#include <variant>

#include "client/chunk_transfer/group_view.hpp"
#include "client/chunk_transfer/retry_budget.hpp"
#include "client/chunk_transfer/variant_cursor.hpp"

namespace larkspur::chunk_transfer {

// The ledger's answer about one content.
struct PaymentOutcome {
  // Without a payment, no variant is paid, and the error says why: kNotFound if no quotes were
  // offered, kSpendingLimit, or the ledger's objection to the quotes.
  Result<Payment> payment;
  bool is_charged = false;
  ChunkAddress paid_address{};  // It can be that of another variant than the one that was offered.
};

// One chunk from its address to its receipts. It does no I/O: its caller performs the step that the
// state names, after take_retry_delay(), and passes the outcome to that state's handler.
//
//   Quoting -> Paying -> Delivering -> Saved
//     ^          |
//     +-- ComparingGroups (moves to the next variant)
class ChunkUpload {
 public:
  // Collect the group's attestations into the view.
  struct Quoting {};
  // Send the ledger `agreement`, or ask it for an earlier payment if that is an error.
  struct Paying {
    Result<Agreement> agreement;
    bool is_final;  // Another round of quotes would most likely end alike.
  };
  // Find out whether other groups have an acceptable price, while this one has `error`.
  struct ComparingGroups {
    Error error;
    bool is_timeout = false;
  };
  // Bring the payload to a majority of the group.
  struct Delivering {
    bool is_view_stale = false;
  };
  struct Saved {
    SavedChunk chunk;
  };
  struct Failed {
    Error error;
  };
  using State = std::variant<Quoting, Paying, ComparingGroups, Delivering, Saved, Failed>;

  struct Context {
    const NetworkParameters& parameters;
    const SaveOptions& options;
    RetryBudget& retry;
    // If false, the chunk keeps its address, and is saved only if that is paid already.
    bool may_pay = true;
  };

  ChunkUpload(Context context, const ChunkAddress& address, Payload payload);

  const State& get_state() const { return state_; }
  const VariantCursor& get_content() const { return content_; }
  // A change of the variant replaces the view.
  GroupView& get_view() { return *view_; }
  // Returns the payment once it has fixed the variant.
  const std::optional<PaymentOutcome>& get_final_payment() const { return final_payment_; }
  Duration take_retry_delay() { return std::exchange(retry_delay_, 0s); }

  // `agreement` is an error if the group has no price, or one above the cap.
  void handle_quotes(Result<Agreement> agreement, bool is_final);
  // Leaves a group that has a price, but may lose its majority before the delivery.
  void skip_variant();
  void renew_quotes();
  void handle_payment(Result<PaymentOutcome> outcome);
  // Also skips Quoting and Paying for a chunk whose proof the caller has.
  void accept_payment(PaymentOutcome outcome);
  void handle_comparison(const Result<>& other_groups);
  // `is_sent` says whether the payload had to be sent.
  void handle_delivery(const Result<bool>& is_sent);

 private:
  // Returns false if an earlier run has saved the current variant, which ends the upload.
  bool start_variant();
  void handle_unpaid_chunk(const Paying& paying, const Error& ledger_error);
  void start_delivery();
  void finish_upload(Amount price);
  void retry_from(State state, const Error& error);

  Context context_;
  VariantCursor content_;
  std::optional<GroupView> view_;
  State state_;
  SavedChunk saved_;
  std::optional<PaymentOutcome> final_payment_;
  int timeout_count_ = 0;  // Of the variants that were left only because their time had passed.
  int full_group_count_ = 0;
  Duration retry_delay_{};
};

}  // namespace larkspur::chunk_transfer
