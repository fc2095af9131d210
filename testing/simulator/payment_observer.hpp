#pragma once

#include <map>
#include <set>

#include "common/protocol/types.hpp"
#include "testing/world/network.hpp"

namespace larkspur::simulator {

// Reads the payment requests at the ledger's host, and prices them without compute_agreement.
class PaymentObserver final : public sim::RequestObserver {
 public:
  using QuotedPrices = std::map<ChunkAddress, std::set<Amount>>;

  explicit PaymentObserver(size_t majority) : majority_(majority) {}

  void observe_request(const IncomingRequest& request) override;
  // Returns, for each address, the lowest price that a majority had quoted in each request.
  const QuotedPrices& get_quoted_prices() const { return quoted_prices_; }

 private:
  size_t majority_;
  QuotedPrices quoted_prices_;
};

}  // namespace larkspur::simulator
