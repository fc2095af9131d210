#include "client/chunk_transfer/chunk_upload.hpp"

#include "client/chunk_transfer/attestation_history.hpp"
#include "common/core/check.hpp"
#include "common/core/coverage_probe.hpp"

namespace larkspur::chunk_transfer {
namespace {

// Each takes seconds. So many in a row have a common cause, such as a ledger that refuses all
// quotes.
constexpr int kMaxTimeoutCount = 16;

}  // namespace

ChunkUpload::ChunkUpload(Context context, const ChunkAddress& address, Payload payload)
    : context_(context), content_(address, std::move(payload), context.options.variants) {
  start_variant();
}

void ChunkUpload::handle_quotes(Result<Agreement> agreement, bool is_final) {
  // A proof of variant 0 is final. For another variant only the ledger knows, and asking it binds
  // the tag to a payment of release 0.1.0.
  if (view_->get_payment() && content_.get_reference().variant == 0) return start_delivery();
  if (!context_.may_pay) {
    agreement =
        make_error(ErrorCode::kNotFound, "chunk {} is not paid", view_->get_address().to_hex());
  }
  state_ = Paying{std::move(agreement), is_final};
}

void ChunkUpload::renew_quotes() { start_variant(); }

void ChunkUpload::skip_variant() {
  record_coverage<"upload.fragile_group">();
  if (content_.advance_variant()) start_variant();
}

void ChunkUpload::handle_payment(Result<PaymentOutcome> outcome) {
  const auto paying = std::get<Paying>(std::exchange(state_, Quoting{}));
  if (!outcome) {
    state_ = Failed{std::move(outcome).error()};
  } else if (outcome->payment) {
    accept_payment(*std::move(outcome));
  } else {
    handle_unpaid_chunk(paying, outcome->payment.error());
  }
}

void ChunkUpload::handle_comparison(const Result<>& other_groups) {
  const auto [error, is_timeout] = std::get<ComparingGroups>(state_);
  if (other_groups && is_timeout) ++timeout_count_;
  if (other_groups && error.code == ErrorCode::kNetworkFull) ++full_group_count_;
  if (other_groups && timeout_count_ < kMaxTimeoutCount && content_.advance_variant()) {
    record_coverage<"upload.next_variant">();
    start_variant();
  } else if (other_groups && 2 * full_group_count_ > content_.get_reference().variant) {
    state_ = Failed{{ErrorCode::kNetworkFull,
                     fmt::format("{} of the chunk's {} groups are full; {}", full_group_count_,
                                 content_.get_reference().variant + 1, error.message)}};
  } else if (other_groups) {
    state_ = Failed{{ErrorCode::kNoAgreement, error.message}};
  } else if (const ErrorCode code = other_groups.error().code;
             code == ErrorCode::kPriceTooHigh || code == ErrorCode::kNetworkFull) {
    state_ = Failed{other_groups.error()};
  } else {
    retry_from(Quoting{}, error);
  }
}

void ChunkUpload::handle_delivery(const Result<bool>& is_sent) {
  if (!is_sent) {
    // A busy node has not read the payload, so nothing about the group has changed.
    return retry_from(Delivering{is_sent.error().code != ErrorCode::kBusy}, is_sent.error());
  }
  check_invariant(view_->is_saved(), "a delivered chunk has the receipts of a majority");
  saved_.is_sent = *is_sent;
  saved_.proof = view_->get_payment()->proof;
  saved_.receipts = view_->list_receipts();
  finish_upload(view_->get_payment()->price);
}

bool ChunkUpload::start_variant() {
  const SaveOptions& options = context_.options;
  const ChunkReference& reference = content_.get_reference();
  view_.emplace(reference.address, context_.parameters,
                view_ ? VerifiedBeacon(view_->get_beacon()) : VerifiedBeacon());
  context_.retry.reset();
  state_ = Quoting{};
  const auto price =
      options.find_saved_chunk ? options.find_saved_chunk(reference.address) : std::nullopt;
  if (!price) return true;
  if (options.on_final_address) options.on_final_address(reference, *price);
  finish_upload(*price);
  return false;
}

void ChunkUpload::accept_payment(PaymentOutcome outcome) {
  if (outcome.paid_address != view_->get_address()) {
    record_coverage<"upload.paid_as_other_variant">();
    if (!content_.select_address(outcome.paid_address)) {
      if (content_.abandon_tag()) return;
      state_ = Failed{{ErrorCode::kProtocolError,
                       fmt::format("the ledger's paid_address {} is no variant of chunk {}",
                                   outcome.paid_address.to_hex(), view_->get_address().to_hex())}};
      return;
    }
    if (!start_variant()) return;
  }
  view_->set_payment(*std::move(outcome.payment));
  start_delivery();
}

void ChunkUpload::handle_unpaid_chunk(const Paying& paying, const Error& ledger_error) {
  const Error& error = paying.agreement ? ledger_error : paying.agreement.error();
  if (!context_.may_pay || error.code == ErrorCode::kSpendingLimit) {
    state_ = Failed{error};
    return;
  }
  if (paying.agreement) view_->clear_quotes();
  const bool is_final = error.code == ErrorCode::kPriceTooHigh ||
                        (error.code == ErrorCode::kUnavailable && paying.is_final) ||
                        error.code == ErrorCode::kNetworkFull;
  const bool is_persistent =
      is_final || context_.retry.get_elapsed_time() >= AttestationHistory::kAttestationDeadline;
  if (is_persistent && error.code != ErrorCode::kNetworkUnreachable) {
    state_ = ComparingGroups{error, !is_final};
  } else {
    retry_from(Quoting{}, error);
  }
}

void ChunkUpload::start_delivery() {
  final_payment_ = {*view_->get_payment(), false, view_->get_address()};
  if (const auto& callback = context_.options.on_final_address) {
    callback(content_.get_reference(), view_->get_payment()->price);
  }
  context_.retry.reset();
  state_ = Delivering{.is_view_stale = view_->list_members().empty()};
}

void ChunkUpload::finish_upload(Amount price) {
  saved_.reference = content_.get_reference();
  saved_.price = price;
  state_ = Saved{std::move(saved_)};
}

void ChunkUpload::retry_from(State state, const Error& error) {
  const Result<Duration> delay = context_.retry.record_failure(error);
  retry_delay_ = delay.value_or(0s);
  state_ = delay ? std::move(state) : Failed{delay.error()};
}

}  // namespace larkspur::chunk_transfer
