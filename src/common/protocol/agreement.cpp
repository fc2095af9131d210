#include "common/protocol/agreement.hpp"

#include <algorithm>
#include <bit>

#include "common/protocol/placement.hpp"

namespace larkspur {
namespace {

// Bit i stands for the quote at index i.
using QuoteMask = uint32_t;

struct Consensus {
  QuoteMask counted_mask = 0;
  size_t member_count = 0;
};

bool lists_node(const VerifiedQuote& quote, const NodeId& id) {
  return std::ranges::find(quote.group, id) != quote.group.end();
}

// Returns why `quote` is ignored, or nothing.
std::optional<std::string_view> find_defect(const VerifiedQuote& quote, const ChunkAddress& address,
                                            const NetworkParameters& parameters,
                                            const wire::Beacon& beacon) {
  if (quote.address != address) return "is for another address";
  if (quote.expiry_unix_time_s < beacon.unix_time_s()) return "has expired";
  if (quote.price < parameters.price_floor || quote.price > parameters.price_ceiling) {
    return "has a price outside the floor and ceiling";
  }
  if (quote.group.size() > parameters.group_size || !lists_node(quote, quote.node_id)) {
    return "does not rank its signer within the group size";
  }
  if (!is_plausible_distance(quote.distance, beacon)) return "is from an implausible distance";
  return std::nullopt;
}

// Among the majorities whose signers list each other, selects the first with which most quotes
// count. There are at most 2^9 subsets.
Consensus find_consensus(std::span<const VerifiedQuote> quotes, size_t majority) {
  std::vector<QuoteMask> listed_masks(quotes.size());
  for (size_t lister = 0; lister < quotes.size(); ++lister) {
    for (size_t listed = 0; listed < quotes.size(); ++listed) {
      if (lists_node(quotes[lister], quotes[listed].node_id)) listed_masks[lister] |= 1U << listed;
    }
  }
  Consensus best;
  for (QuoteMask subset = 0; subset < 1U << quotes.size(); ++subset) {
    if (static_cast<size_t>(std::popcount(subset)) != majority) continue;
    Consensus candidate{.counted_mask = ~QuoteMask{0}};
    for (QuoteMask rest = subset; rest != 0; rest &= rest - 1) {
      const int index = std::countr_zero(rest);
      candidate.counted_mask &= listed_masks[index];
      candidate.member_count = std::max(candidate.member_count, quotes[index].group.size());
    }
    if ((candidate.counted_mask & subset) == subset &&
        std::popcount(candidate.counted_mask) > std::popcount(best.counted_mask)) {
      best = candidate;
    }
  }
  return best;
}

}  // namespace

Result<VerifiedQuote> verify_quote(const StatementCodec& codec, const wire::Signed& envelope,
                                   const NodeRecord& signer) {
  ASSIGN_OR_RETURN(const auto body, codec.verify<wire::Quote>(signer.key, envelope));
  ASSIGN_OR_RETURN(const auto address, parse_id<ChunkAddress>(body.address(), "address"));
  const auto distance = compute_distance(signer, address.get_prefix(), PositionSet::kActive);
  if (body.node_id() != signer.id.get_view() || !distance) {
    return make_error(ErrorCode::kInvalidQuote,
                      "the quote signed by node {} names another node, or it has no position",
                      signer.id.to_hex());
  }
  std::vector<NodeId> group(body.group_size());
  for (int index = 0; index < body.group_size(); ++index) {
    ASSIGN_OR_RETURN(group[index], parse_id<NodeId>(body.group(index), "group"));
  }
  return VerifiedQuote{.address = address,
                       .node_id = signer.id,
                       .price = {body.price()},
                       .expiry_unix_time_s = body.expiry_unix_time_s(),
                       .group = std::move(group),
                       .distance = *distance,
                       .envelope = envelope,
                       .is_refusal = body.is_refusal()};
}

Result<Agreement> compute_agreement(const ChunkAddress& address,
                                    std::span<const VerifiedQuote> quotes,
                                    const NetworkParameters& parameters, const wire::Beacon& beacon,
                                    bool is_only_group) {
  if (quotes.size() > parameters.group_size) {
    return make_error(ErrorCode::kInvalidQuote, "{} quotes exceed the group size {}", quotes.size(),
                      parameters.group_size);
  }
  std::vector<VerifiedQuote> usable;
  std::string defects;
  for (const VerifiedQuote& quote : quotes) {
    if (const auto defect = find_defect(quote, address, parameters, beacon)) {
      defects += fmt::format("; the quote of node {} {}", quote.node_id.to_hex(), *defect);
    } else if (std::ranges::count(usable, quote.node_id, &VerifiedQuote::node_id) == 0) {
      usable.push_back(quote);
    }
  }
  std::ranges::sort(
      usable, {}, [](const VerifiedQuote& quote) { return std::tie(quote.price, quote.node_id); });

  const size_t majority = parameters.get_majority();
  const Consensus consensus = find_consensus(usable, majority);
  if (consensus.counted_mask == 0) {
    return make_error(ErrorCode::kNoAgreement,
                      "{} usable quotes include no {} whose signers list each other{}",
                      usable.size(), majority, defects);
  }
  Agreement agreement;
  for (QuoteMask rest = consensus.counted_mask; rest != 0; rest &= rest - 1) {
    agreement.quotes.push_back(std::move(usable[std::countr_zero(rest)]));
  }
  if (std::cmp_less(std::ranges::count(agreement.quotes, false, &VerifiedQuote::is_refusal),
                    majority))
    return make_error(ErrorCode::kNoAgreement, "fewer than {} members have space{}", majority,
                      defects);
  // High values of the missing quotes would leave this price; low ones would give `lowest_price`.
  agreement.price = agreement.quotes[majority - 1].price;
  const size_t missing_count = consensus.member_count - agreement.quotes.size();
  const Amount lowest_price = agreement.quotes[majority - 1 - missing_count].price;
  if (lowest_price != agreement.price && (!is_only_group || missing_count > 1)) {
    return make_error(ErrorCode::kNoAgreement,
                      "{} missing quotes leave the price undecided between {} and {}{}",
                      missing_count, lowest_price.value, agreement.price.value, defects);
  }
  return agreement;
}

}  // namespace larkspur
