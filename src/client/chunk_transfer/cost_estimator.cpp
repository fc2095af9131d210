#include "client/chunk_transfer/cost_estimator.hpp"

#include <algorithm>
#include <numeric>

#include "common/protocol/price_curve.hpp"

namespace larkspur::chunk_transfer {
namespace {

constexpr size_t kEstimateSampleCount = 32;
constexpr size_t kOtherGroupSampleCount = 8;
constexpr Duration kOtherGroupLifetime = 10s;

// An upload fails only if none of so many groups has an acceptable price.
constexpr size_t kMaxSampleCount = 128;

size_t count_answers(const Quoter::PriceSample& sample) {
  return std::ranges::count_if(sample, [](const Result<Amount>& price) {
    return price || price.error().code == ErrorCode::kNoAgreement ||
           price.error().code == ErrorCode::kNetworkFull;
  });
}

}  // namespace

CostEstimator::CostEstimator(ClientContext context, Quoter& quoter, std::optional<Amount> max_price)
    : context_(context),
      quoter_(quoter),
      max_price_(max_price),
      other_groups_(context.loop, kOtherGroupLifetime) {}

Result<> CostEstimator::check_price(Amount price) const {
  const Amount cap = max_price_.value_or(get_default_price_cap(context_.get_parameters()));
  if (price <= cap) return {};
  return make_error(ErrorCode::kPriceTooHigh, "the price of {} per chunk exceeds the cap of {}",
                    price.value, cap.value);
}

Result<> CostEstimator::accept_price(Amount price) {
  RETURN_IF_ERROR(check_price(price));
  has_accepted_price_ = true;
  return {};
}

std::vector<Amount> CostEstimator::list_acceptable_prices(const Quoter::PriceSample& sample) const {
  std::vector<Amount> prices;
  for (const Result<Amount>& price : sample) {
    if (price && check_price(*price)) prices.push_back(*price);
  }
  return prices;
}

Task<Result<std::vector<Amount>>> CostEstimator::find_acceptable_prices(
    Quoter::PriceSample sample) {
  const auto has_price = [&](const Quoter::PriceSample& part) {
    return !list_acceptable_prices(part).empty();
  };
  while (!has_price(sample) && sample.size() < kMaxSampleCount &&
         2 * count_answers(sample) >= sample.size()) {
    std::ranges::move(co_await quoter_.sample_prices(sample.size(), has_price),
                      std::back_inserter(sample));
  }
  if (has_price(sample)) co_return list_acceptable_prices(sample);
  std::vector<Error> errors;
  for (const Result<Amount>& price : sample)
    errors.push_back(price ? check_price(*price).error() : price.error());
  Error error = std::ranges::max(errors, {}, [&](const Error& candidate) {
    return std::ranges::count(errors, candidate.code, &Error::code);
  });
  if (error.code == ErrorCode::kNoAgreement) error.code = ErrorCode::kUnavailable;
  co_return std::unexpected(std::move(error));
}

Task<Result<CostEstimate>> CostEstimator::estimate_cost(uint64_t chunk_count) {
  CO_ASSIGN_OR_RETURN(const Amount balance, co_await fetch_balance());
  if (chunk_count == 0) co_return CostEstimate{{0}, balance};
  // A chunk whose group exceeds the cap moves to another group.
  CO_ASSIGN_OR_RETURN(const auto prices, co_await find_acceptable_prices(
                                             co_await quoter_.sample_prices(kEstimateSampleCount)));
  const Amount sum = std::accumulate(prices.begin(), prices.end(), Amount{0});
  co_return CostEstimate{{sum.value * static_cast<int64_t>(chunk_count) / std::ssize(prices)},
                         balance};
}

Task<Result<>> CostEstimator::sample_other_groups() {
  const auto is_enough = [&](const Quoter::PriceSample& sample) {
    return 2 * count_answers(sample) >= kOtherGroupSampleCount &&
           (has_accepted_price_ || !list_acceptable_prices(sample).empty());
  };
  const Quoter::PriceSample sample =
      co_await quoter_.sample_prices(kOtherGroupSampleCount, is_enough);
  const bool is_accepted = is_enough(sample);
  has_accepted_price_ = false;
  if (is_accepted) co_return {};
  const auto prices = co_await find_acceptable_prices(sample);
  const size_t answer_count = count_answers(sample);
  if (answer_count > 0 && 2 * answer_count < kOtherGroupSampleCount) {
    co_return make_error(ErrorCode::kUnavailable, "only {} of {} sampled groups answer",
                         answer_count, kOtherGroupSampleCount);
  }
  CO_RETURN_IF_ERROR(prices);
  co_return {};
}

Task<Result<Amount>> CostEstimator::fetch_balance() {
  CO_ASSIGN_OR_RETURN(const auto account,
                      co_await call_ledger(context_, wire::OpenAccountRequest()));
  co_return Amount{account.balance()};
}

}  // namespace larkspur::chunk_transfer
