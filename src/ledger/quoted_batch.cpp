#include "ledger/quoted_batch.hpp"

#include "protocol/agreement.hpp"

namespace larkspur::ledger {
namespace {

constexpr size_t kBatchIdSize = 32;

Result<QuotedChunk> parse_chunk(const wire::ChunkPayment& payment, size_t group_size) {
  QuotedChunk chunk;
  ASSIGN_OR_RETURN(chunk.address, parse_id<ChunkAddress>(payment.address(), "address"));
  if (!payment.tag().empty()) {
    ASSIGN_OR_RETURN(chunk.tag, parse_id<accounting::PaymentTag>(payment.tag(), "tag"));
  }
  if (!payment.base_address().empty()) {
    ASSIGN_OR_RETURN(chunk.base_address,
                     parse_id<ChunkAddress>(payment.base_address(), "base_address"));
  }
  if (std::cmp_greater(payment.quotes_size(), group_size)) {
    return make_error(ErrorCode::kInvalidQuote, "{} quotes exceed the group size {}",
                      payment.quotes_size(), group_size);
  }
  for (const wire::Signed& envelope : payment.quotes()) {
    ASSIGN_OR_RETURN(const auto quote, parse_message<wire::Quote>(envelope.body()));
    ASSIGN_OR_RETURN(const auto signer_id, parse_id<NodeId>(quote.node_id(), "node_id"));
    chunk.quotes.push_back({signer_id, envelope});
  }
  return chunk;
}

}  // namespace

Result<std::vector<QuotedChunk>> parse_batch(const wire::PayRequest& request, size_t group_size) {
  if (request.batch_id().size() != kBatchIdSize ||
      std::cmp_greater(request.chunks_size(), kMaxPaymentBatchSize)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a batch needs an id of {} bytes and at most {} chunks, not {} and {}",
                      kBatchIdSize, kMaxPaymentBatchSize, request.batch_id().size(),
                      request.chunks_size());
  }
  std::vector<QuotedChunk> chunks;
  for (const wire::ChunkPayment& payment : request.chunks()) {
    ASSIGN_OR_RETURN(chunks.emplace_back(), parse_chunk(payment, group_size));
  }
  return chunks;
}

Result<Amount> compute_price(const QuotedChunk& chunk, const SignerMap& signers,
                             const StatementCodec& codec, const NetworkParameters& parameters,
                             const wire::Beacon& beacon) {
  if (chunk.quotes.empty()) return make_error(ErrorCode::kNotFound, "the chunk is unpaid");
  std::vector<VerifiedQuote> verified;
  std::string defects;
  for (const auto& [id, envelope] : chunk.quotes) {
    const auto signer = signers.find(id);
    if (signer == signers.end()) {
      defects += fmt::format("; node {} is unknown or revoked", id.to_hex());
    } else if (auto quote = verify_quote(codec, envelope, signer->second)) {
      verified.push_back(std::move(*quote));
    } else {
      defects += "; " + quote.error().message;
    }
  }
  const auto agreement = compute_agreement(chunk.address, verified, parameters, beacon);
  if (agreement) return agreement->price;
  return make_error(agreement.error().code, "{}{}", agreement.error().message, defects);
}

}  // namespace larkspur::ledger
