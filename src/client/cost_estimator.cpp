#include "client/cost_estimator.hpp"

#include <algorithm>
#include <numeric>

#include "protocol/price_curve.hpp"

namespace larkspur::client {
namespace {

constexpr size_t kEstimateSampleCount = 32;
constexpr size_t kOtherGroupSampleCount = 8;
constexpr Duration kOtherGroupLifetime = 10s;

Amount find_median(std::vector<Amount> prices) {
  std::ranges::sort(prices);
  return prices[(prices.size() - 1) / 2];
}

}  // namespace

CostEstimator::CostEstimator(ClientContext context, Quoter& quoter)
    : context_(context), quoter_(quoter), other_groups_(context.loop, kOtherGroupLifetime) {}

Result<> CostEstimator::check_price(Amount price) const {
  const Amount cap =
      context_.options.max_price.value_or(get_default_price_cap(context_.get_parameters()));
  if (price <= cap) return {};
  return make_error(ErrorCode::kPriceTooHigh, "the price of {} per chunk exceeds the cap of {}",
                    price.value, cap.value);
}

Task<Result<CostEstimate>> CostEstimator::estimate_cost(uint64_t chunk_count) {
  CO_ASSIGN_OR_RETURN(const Amount balance, co_await fetch_balance());
  if (chunk_count == 0) co_return CostEstimate{{0}, balance};
  CO_ASSIGN_OR_RETURN(auto prices, co_await quoter_.sample_prices(kEstimateSampleCount));
  CO_RETURN_IF_ERROR(check_price(find_median(prices)));
  // A chunk whose group exceeds the cap moves to another group.
  std::erase_if(prices, [&](Amount price) { return !check_price(price); });
  const Amount sum = std::accumulate(prices.begin(), prices.end(), Amount{0});
  co_return CostEstimate{{sum.value * static_cast<int64_t>(chunk_count) / std::ssize(prices)},
                         balance};
}

Task<Result<>> CostEstimator::sample_other_groups() {
  // Once half of the groups have an acceptable price, the slow ones cannot change the result.
  const auto is_enough = [&](const std::vector<Amount>& prices) {
    const size_t count =
        std::ranges::count_if(prices, [&](Amount price) { return check_price(price).has_value(); });
    return 2 * count >= kOtherGroupSampleCount;
  };
  CO_ASSIGN_OR_RETURN(const auto prices,
                      co_await quoter_.sample_prices(kOtherGroupSampleCount, is_enough));
  if (2 * prices.size() < kOtherGroupSampleCount) {
    co_return make_error(ErrorCode::kUnavailable, "only {} of {} sampled groups agree on a price",
                         prices.size(), kOtherGroupSampleCount);
  }
  co_return check_price(find_median(prices));
}

Task<Result<Amount>> CostEstimator::fetch_balance() {
  CO_ASSIGN_OR_RETURN(const auto account,
                      co_await call_ledger(context_, wire::OpenAccountRequest()));
  co_return Amount{account.balance()};
}

}  // namespace larkspur::client
