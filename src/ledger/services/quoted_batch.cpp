#include "ledger/services/quoted_batch.hpp"

#include "common/protocol/agreement.hpp"

namespace larkspur::ledger {
namespace {

constexpr size_t kBatchIdSize = 32;

Result<QuotedChunk> parse_chunk(const wire::ChunkPayment& payment, size_t group_size) {
  QuotedChunk chunk;
  ASSIGN_OR_RETURN(chunk.address, parse_id<ChunkAddress>(payment.address(), "address"));
  chunk.label_index = payment.label_number();
  if (payment.max_price() != 0) chunk.max_price = Amount{payment.max_price()};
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

// A signer beyond the group is tolerated, but must not undercut the prices that the group's members
// have named in the last census. Of the signers, only members count with their quotes instead.
Result<> check_group_price(const PricingInput& input, const Agreement& agreement,
                           std::span<const RecordPtr> nearest) {
  const size_t group_size = input.parameters.group_size;
  if (nearest.size() < group_size) return {};
  std::vector<Amount> prices;
  size_t member_quote_count = 0;
  for (const RecordPtr& member : nearest.first(group_size)) {
    const auto quote = std::ranges::find(agreement.quotes, member->id, &VerifiedQuote::node_id);
    const bool has_quoted = quote != agreement.quotes.end();
    member_quote_count += has_quoted ? 1 : 0;
    prices.push_back(has_quoted ? quote->price : input.snapshot->get_price(member->id));
  }
  std::ranges::sort(prices);
  const Amount group_price =
      std::min(prices[input.parameters.get_majority() - 1], input.parameters.price_ceiling);
  if (member_quote_count == agreement.quotes.size() || agreement.price >= group_price) return {};
  return make_error(ErrorCode::kNoAgreement,
                    "quotes from beyond the close group give the price {}, but its members ask {}",
                    agreement.price.value, group_price.value);
}

// `certified` has all bands that its certificate allows. A census knows those that it really has.
bool is_within_rank_limit(const PricingInput& input, const NodeRecord& certified, Position target,
                          std::span<const RecordPtr> nearest) {
  if (nearest.size() < get_signer_rank_limit(input.parameters) ||
      std::ranges::count(nearest, certified.id, &NodeRecord::id) > 0) {
    return true;
  }
  const RecordPtr seen = input.snapshot->find_record(certified.id);
  const NodeRecord& signer = seen && seen->has_positions() ? *seen : certified;
  return compute_distance(signer, target, PositionSet::kActiveAndSyncing) <=
         compute_distance(*nearest.back(), target, PositionSet::kActive);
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

Result<Amount> compute_price(const PricingInput& input, const QuotedChunk& chunk,
                             std::span<const RecordPtr> neighbors) {
  if (chunk.quotes.empty()) return make_error(ErrorCode::kNotFound, "the chunk is unpaid");
  const Position target = chunk.address.get_prefix();
  const auto nearest = rank_nodes(neighbors, target, get_signer_rank_limit(input.parameters),
                                  input.parameters.failure_domain);
  std::vector<VerifiedQuote> verified;
  std::string defects;
  for (const auto& [id, envelope] : chunk.quotes) {
    const auto signer = input.signers.find(id);
    if (signer == input.signers.end()) {
      defects += fmt::format("; node {} is unknown, revoked or suspended", id.to_hex());
    } else if (!is_within_rank_limit(input, signer->second, target, nearest)) {
      defects += fmt::format("; node {} is not among the {} nearest", id.to_hex(), nearest.size());
    } else if (auto quote = verify_quote(input.codec, envelope, signer->second)) {
      verified.push_back(std::move(*quote));
    } else {
      defects += "; " + quote.error().message;
    }
  }
  const bool is_only_group = !nearest.empty() && nearest.size() <= input.parameters.group_size;
  auto agreement =
      compute_agreement(chunk.address, verified, input.parameters, input.beacon, is_only_group);
  // The client has counted each of its quotes, so a dropped one must not count as a refusal.
  if (is_only_group && agreement && agreement->quotes.size() < chunk.quotes.size())
    agreement = compute_agreement(chunk.address, verified, input.parameters, input.beacon);
  if (agreement && chunk.max_price && agreement->price > *chunk.max_price) {
    return make_error(ErrorCode::kNoAgreement, "the price {} exceeds the agreed max_price {}{}",
                      agreement->price.value, chunk.max_price->value, defects);
  }
  if (agreement) {
    RETURN_IF_ERROR(check_group_price(input, *agreement, nearest));
    return agreement->price;
  }
  return make_error(agreement.error().code, "{}{}", agreement.error().message, defects);
}

}  // namespace larkspur::ledger
