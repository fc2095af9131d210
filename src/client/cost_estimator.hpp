#pragma once

#include "client/quoter.hpp"

namespace larkspur::client {

// Answers questions about cost without paying.
class CostEstimator {
 public:
  CostEstimator(ClientContext context, Quoter& quoter);

  // Fails with kPriceTooHigh above the price cap.
  Result<> check_price(Amount price) const;
  // Succeeds if most groups of the network currently agree on a price within the cap, so that a
  // chunk's failure to get one is specific to its group.
  Task<Result<>> check_other_groups() { return other_groups_.get_or_load(sample_other_groups()); }

  // See Client::estimate_cost.
  Task<Result<CostEstimate>> estimate_cost(uint64_t chunk_count);

 private:
  Task<Result<>> sample_other_groups();
  Task<Result<Amount>> fetch_balance();

  ClientContext context_;
  Quoter& quoter_;
  CachedResult<void> other_groups_;
};

}  // namespace larkspur::client
