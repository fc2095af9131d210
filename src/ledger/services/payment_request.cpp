#include "ledger/services/payment_request.hpp"

#include <set>

#include "common/core/hash.hpp"

namespace larkspur::ledger {
namespace {

// It only distinguishes two batches of one payer with one address, and batches that share it can
// share a journal entry. Earlier releases stored all 32.
constexpr size_t kStoredBatchIdSize = 8;

Result<std::vector<ChunkAddress>> parse_saved_addresses(const wire::PayRequest& request) {
  if (std::cmp_greater(request.saved_addresses_size(), kMaxPaymentBatchSize)) {
    return make_error(ErrorCode::kInvalidArgument, "saved_addresses has {} elements, over {}",
                      request.saved_addresses_size(), kMaxPaymentBatchSize);
  }
  std::vector<ChunkAddress> addresses;
  for (const std::string& bytes : request.saved_addresses()) {
    ASSIGN_OR_RETURN(addresses.emplace_back(), parse_id<ChunkAddress>(bytes, "saved_addresses"));
  }
  return addresses;
}

Result<> check_labels(const wire::PayRequest& request) {
  const auto is_too_long = [](const std::string& label) {
    return label.size() > kMaxPaymentLabelSize;
  };
  const auto lacks_label = [&](const wire::ChunkPayment& chunk) {
    return std::cmp_greater(chunk.label_number(), request.labels_size());
  };
  if (request.labels_size() <= request.chunks_size() &&
      std::ranges::none_of(request.labels(), is_too_long) &&
      std::ranges::none_of(request.chunks(), lacks_label))
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "a label is absent, surplus, or has more than {} bytes", kMaxPaymentLabelSize);
}

// A former member can compute a team's tags, but not these, and so cannot bind them from another
// account.
void scope_tags(const KeyPair& ledger_key, const AccountId& team, std::span<QuotedChunk> chunks) {
  const Digest key = compute_hmac(ledger_key.seed.get_view(), "team tags" + team.key.to_bytes());
  for (QuotedChunk& chunk : chunks) {
    if (chunk.tag) chunk.tag->bytes = compute_hmac(key.get_view(), chunk.tag->get_view()).bytes;
  }
}

// Sets all that does not depend on the payer. `batch.member` is the caller's credential.
Result<PaymentRequest> parse_request(const SerializedPayment& serialized, size_t group_size) {
  ASSIGN_OR_RETURN(const auto message, parse_message<wire::PayRequest>(serialized.body));
  PaymentRequest request{};
  ASSIGN_OR_RETURN(request.chunks, parse_batch(message, group_size));
  RETURN_IF_ERROR(check_labels(message));
  ASSIGN_OR_RETURN(request.history_query.report.addresses, parse_saved_addresses(message));
  accounting::PaymentBatch& batch = request.batch;
  batch.reference = encode_hex(message.batch_id().substr(0, kStoredBatchIdSize));
  batch.labels.insert(batch.labels.end(), message.labels().begin(), message.labels().end());
  batch.member = accounting::Credential::from_request(serialized.peer_key, message);
  return request;
}

Result<PaymentRequest> assign_payer(PaymentRequest request, Result<accounting::PayerState> payer,
                                    const KeyPair& ledger_key) {
  ASSIGN_OR_RETURN(request.payer, std::move(payer));
  const accounting::Actor& actor = request.payer.actor;
  if (actor.is_team()) {
    scope_tags(ledger_key, actor.account, request.chunks);
  } else {
    request.batch.member.reset();
  }
  request.batch.payer = actor.account;
  request.batch.orders.assign(request.chunks.begin(), request.chunks.end());
  request.history_query.orders = request.batch.orders;
  request.history_query.report.payer = actor.account;
  request.history_query.report.is_team = actor.is_team();
  return request;
}

}  // namespace

Result<std::vector<Result<PaymentRequest>>> read_payment_requests(
    sql::Connection& connection, std::span<const SerializedPayment> requests, size_t group_size,
    const KeyPair& ledger_key) {
  std::vector<Result<PaymentRequest>> results;
  std::vector<accounting::Credential> credentials;
  for (const SerializedPayment& serialized : requests) {
    const Result<PaymentRequest>& result =
        results.emplace_back(parse_request(serialized, group_size));
    if (result) credentials.push_back(result->batch.member.value());
  }
  ASSIGN_OR_RETURN(auto payers, accounting::find_payers(connection, credentials));
  for (size_t index = 0; Result<PaymentRequest> & result : results) {
    if (result) result = assign_payer(*std::move(result), std::move(payers[index++]), ledger_key);
  }
  return results;
}

std::string encode_response(const ProofCodec& proofs, PaymentReceipt receipt) {
  wire::PayResponse response;
  response.set_balance(receipt.outcome.balance.value);
  response.set_batch_interval_ms(receipt.batch_interval / 1ms);
  std::set<ChunkAddress> charged_addresses;
  for (size_t index = 0; index < receipt.prices.size(); ++index) {
    wire::PaymentResult& result = *response.add_results();
    const auto& payment = receipt.outcome.payments[index];
    if (!payment) {
      const Result<Amount>& price = receipt.prices[index];
      const Error error =
          price ? Error{ErrorCode::kCorruptData, "the tag is bound to an unpaid address"}
                : price.error();
      result.set_error_code(std::to_underlying(error.code));
      result.set_error_message(error.message);
      continue;
    }
    *result.mutable_proof() = proofs.sign_proof(*payment);
    if (payment->address != receipt.input->chunks[index].address) {
      result.set_paid_address(payment->address.to_bytes());
      continue;
    }
    // An address that the batch repeats is reported as charged once.
    result.set_is_charged(payment->payer == receipt.payer &&
                          payment->reference.starts_with(receipt.reference) &&
                          charged_addresses.insert(payment->address).second);
  }
  return response.SerializeAsString();
}

}  // namespace larkspur::ledger
