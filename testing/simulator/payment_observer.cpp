#include "testing/simulator/payment_observer.hpp"

#include "common/rpc/ledger_rpc.hpp"

namespace larkspur::simulator {

void PaymentObserver::observe_request(const IncomingRequest& request) {
  if (request.method != Rpc<wire::PayRequest>::kMethod) return;
  const auto batch = parse_message<wire::PayRequest>(request.body).value();
  for (const wire::ChunkPayment& chunk : batch.chunks()) {
    std::map<std::string, Amount> prices_by_signer;
    for (const wire::Signed& envelope : chunk.quotes()) {
      const auto quote = parse_message<wire::Quote>(envelope.body()).value();
      prices_by_signer[quote.node_id()] = {quote.price()};
    }
    std::multiset<Amount> prices;
    for (const auto& [signer, price] : prices_by_signer) prices.insert(price);
    if (prices.size() < majority_) continue;
    quoted_prices_[ChunkAddress::from_bytes(chunk.address()).value()].insert(
        *std::next(prices.begin(), static_cast<ptrdiff_t>(majority_) - 1));
  }
}

}  // namespace larkspur::simulator
