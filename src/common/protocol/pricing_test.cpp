#include <gtest/gtest.h>

#include <algorithm>

#include "common/core/random.hpp"
#include "common/protocol/agreement.hpp"
#include "common/protocol/placement.hpp"
#include "common/protocol/price_curve.hpp"

namespace larkspur {
namespace {

const NetworkParameters kParameters;
const ChunkAddress kAddress = compute_chunk_address("chunk");

NodeId make_id(size_t index) { return {{static_cast<unsigned char>(index + 1)}}; }

// Returns the quotes of the first members of a group of `member_count`.
std::vector<VerifiedQuote> make_quotes(const std::vector<int64_t>& prices,
                                       size_t member_count = 5) {
  std::vector<NodeId> group(member_count);
  for (size_t index = 0; index < member_count; ++index) group[index] = make_id(index);
  std::vector<VerifiedQuote> quotes;
  quotes.reserve(prices.size());
  for (const int64_t price : prices) {
    quotes.push_back({kAddress, make_id(quotes.size()), {price}, 0, group, 0, {}});
  }
  return quotes;
}

std::optional<int64_t> find_price(const std::vector<VerifiedQuote>& quotes,
                                  const wire::Beacon& beacon = {}) {
  const auto agreement = compute_agreement(kAddress, quotes, kParameters, beacon);
  return agreement ? std::optional(agreement->price.value) : std::nullopt;
}

TEST(PriceCurve, RisesInStepsFromFloorToCeiling) {
  const std::vector<std::pair<uint64_t, int64_t>> expected_prices = {
      {0, 100},  {49, 100},  {50, 136},   {69, 244},  {79, 424},
      {80, 676}, {90, 1000}, {100, 1000}, {500, 1000}};
  for (const auto& [percent, price] : expected_prices) {
    EXPECT_EQ(compute_node_price({0, percent * kGiB, 100 * kGiB}, kParameters).value, price);
  }
  EXPECT_EQ(compute_node_price({}, kParameters), kParameters.price_ceiling);
  EXPECT_EQ(get_default_price_cap(kParameters).value, 550);
}

TEST(Agreement, IsTheThirdLowestQuote) {
  EXPECT_EQ(find_price(make_quotes({900, 100, 300, 200, 1000})), 300);
  EXPECT_EQ(find_price(make_quotes({100, 300, 200}, 3)), 300);
  EXPECT_EQ(find_price(make_quotes({100, 100})), std::nullopt);
}

TEST(Agreement, ExistsOnlyIfMissingQuotesCannotChangeIt) {
  EXPECT_EQ(find_price(make_quotes({100, 136, 136, 1000})), 136);
  EXPECT_EQ(find_price(make_quotes({136, 136, 136})), 136);
  EXPECT_EQ(find_price(make_quotes({100, 100, 1000, 1000})), std::nullopt);
  EXPECT_EQ(find_price(make_quotes({100, 1000, 1000})), std::nullopt);
}

TEST(Agreement, StaysInTheHonestRangeWithTwoDishonestAndAnyMissingQuotes) {
  constexpr std::array<int64_t, 6> kPrices = {1, 100, 136, 244, 1000, 5000};
  SeededRandom random(1);
  int agreement_count = 0;
  for (int trial = 0; trial < 20'000; ++trial) {
    std::vector<int64_t> prices(5);
    for (size_t index = 0; index < 3; ++index)
      prices[index] = kPrices[1 + random.generate_below(3)];
    for (size_t index = 3; index < 5; ++index) prices[index] = kPrices[random.generate_below(6)];
    std::vector<VerifiedQuote> quotes = make_quotes(prices);
    for (size_t index = 3; index < 5; ++index) {
      std::erase_if(quotes[index].group, [&](const NodeId&) { return random() % 4 == 0; });
    }
    std::erase_if(quotes, [&](const VerifiedQuote&) { return random() % 5 == 0; });
    if (const auto price = find_price(quotes)) {
      ++agreement_count;
      const auto [lowest, highest] = std::ranges::minmax(std::span(prices).first(3));
      ASSERT_TRUE(lowest <= *price && *price <= highest) << "trial " << trial;
    }
  }
  EXPECT_GT(agreement_count, 1000);
}

TEST(Agreement, IgnoresDefectiveQuotes) {
  wire::Beacon beacon;
  beacon.set_node_count(1000);
  beacon.set_position_count(16'000);
  ASSERT_EQ(find_price(make_quotes({100, 100, 100}), beacon), 100);
  const std::vector<std::function<void(VerifiedQuote&)>> defects = {
      [](VerifiedQuote& quote) { quote.address = {}; },
      [](VerifiedQuote& quote) { quote.expiry_unix_time_s = -1; },
      [](VerifiedQuote& quote) { quote.node_id = make_id(1); },
      [](VerifiedQuote& quote) { quote.node_id = quote.group[0] = make_id(9); },
      [](VerifiedQuote& quote) { quote.group.push_back(make_id(9)); },
      [](VerifiedQuote& quote) { quote.group[1] = make_id(9); },
      [](VerifiedQuote& quote) { quote.distance = uint64_t{1} << 62; }};
  for (size_t index = 0; index < defects.size(); ++index) {
    std::vector<VerifiedQuote> quotes = make_quotes({100, 100, 100});
    defects[index](quotes[0]);
    EXPECT_EQ(find_price(quotes, beacon), std::nullopt) << "defect " << index;
  }
  EXPECT_EQ(find_price(make_quotes({1, 1, 1, 1, 1})), std::nullopt);
  EXPECT_EQ(find_price(make_quotes({1001, 1001, 1001, 1001, 1001})), std::nullopt);
}

TEST(Agreement, DoesNotCountTheQuotesOfOutsiders) {
  std::vector<VerifiedQuote> quotes = make_quotes({244, 244, 244, 100, 100});
  quotes[3].node_id = quotes[3].group[3] = make_id(8);
  quotes[4].node_id = quotes[4].group[4] = make_id(9);
  const auto agreement = compute_agreement(kAddress, quotes, kParameters, {});
  EXPECT_EQ(agreement.value().price.value, 244);
  EXPECT_EQ(agreement->quotes.size(), 3);
  EXPECT_EQ(find_price(agreement->quotes), 244);
  quotes.push_back(quotes[0]);
  EXPECT_EQ(compute_agreement(kAddress, quotes, kParameters, {}).error().code,
            ErrorCode::kInvalidQuote);
}

TEST(Quote, IsValidOnlyUnderTheKeyAndIdOfItsSigner) {
  const SignatureScheme& scheme = get_ed25519_scheme();
  const StatementCodec codec(scheme, {});
  const KeyPair key_pair = scheme.derive_key_pair({{1}});
  wire::Quote body;
  body.set_address(kAddress.to_bytes());
  body.set_node_id(make_id(0).to_bytes());
  const wire::Signed envelope = codec.sign(key_pair, body);
  NodeRecord signer{.id = make_id(0), .key = key_pair.public_key};
  EXPECT_FALSE(verify_quote(codec, envelope, signer)) << "the signer has no position";
  signer.active_mask = 1;
  EXPECT_EQ(verify_quote(codec, envelope, signer).value().distance,
            compute_distance(signer, kAddress.get_prefix(), PositionSet::kActive));
  NodeRecord other = signer;
  other.id = make_id(1);
  EXPECT_FALSE(verify_quote(codec, envelope, other));
  signer.key = scheme.derive_key_pair({{2}}).public_key;
  EXPECT_FALSE(verify_quote(codec, envelope, signer));
}

}  // namespace
}  // namespace larkspur
