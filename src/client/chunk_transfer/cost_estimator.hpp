#pragma once

#include "client/chunk_transfer/quoter.hpp"

namespace larkspur::chunk_transfer {

// Answers questions about cost under one price cap, without paying.
class CostEstimator {
 public:
  CostEstimator(ClientContext context, Quoter& quoter, std::optional<Amount> max_price);

  // Fails with kPriceTooHigh above the price cap.
  Result<> check_price(Amount price) const;
  // The same for the price of a chunk, which also counts as a sample.
  Result<> accept_price(Amount price);
  // Succeeds if most groups of the network currently answer, and some agree on a price within the
  // cap, so that a chunk's failure to get one is specific to its group.
  Task<Result<>> check_other_groups() { return other_groups_.get_or_load(sample_other_groups()); }

  // See Client::estimate_cost.
  Task<Result<CostEstimate>> estimate_cost(uint64_t chunk_count);

 private:
  Task<Result<>> sample_other_groups();
  std::vector<Amount> list_acceptable_prices(const Quoter::PriceSample& sample) const;
  // Extends `sample` until it has an acceptable price, and returns those.
  Task<Result<std::vector<Amount>>> find_acceptable_prices(Quoter::PriceSample sample);
  Task<Result<Amount>> fetch_balance();

  ClientContext context_;
  Quoter& quoter_;
  std::optional<Amount> max_price_;
  CachedResult<void> other_groups_;
  bool has_accepted_price_ = false;  // Since the last sample.
};

}  // namespace larkspur::chunk_transfer
