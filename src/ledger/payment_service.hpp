#pragma once

#include "ledger/accounting/confirmations.hpp"
#include "ledger/accounting/payments.hpp"
#include "ledger/beacon_service.hpp"
#include "ledger/census.hpp"
#include "ledger/payment_admission.hpp"
#include "ledger/quoted_batch.hpp"

namespace larkspur::ledger {

// Serves PayRequest: verifies the quotes, charges the batch, and only then signs the proofs.
class PaymentService {
 public:
  PaymentService(const Context& context, RpcServer& server, NodeRegistry& registry,
                 const BeaconService& beacons, const Census& census);

 private:
  using Prices = std::vector<Result<Amount>>;
  // A batch's admission. Its offloaded work shares it, because that outlasts a cancelled request.
  using Permits = std::shared_ptr<const void>;

  Task<Result<wire::PayResponse>> pay_batch(const wire::PayRequest& request,
                                            IncomingRequest& incoming);
  Task<Result<wire::PayResponse>> charge_chunks(
      accounting::PaymentBatch batch, std::vector<QuotedChunk> chunks,
      std::vector<accounting::UnconfirmedPayment> saved_payments, Result<> can_pay,
      Permits permits);
  Task<Result<Prices>> compute_prices(std::vector<QuotedChunk> chunks, Permits permits);
  Task<Result<>> reprice_after_lookup(std::shared_ptr<const PricingInput> input, size_t index,
                                      Result<Amount>& price, Permits permits);
  Task<Result<SignerMap>> find_signers(const std::vector<QuotedChunk>& chunks);
  Task<Result<>> adopt_group(ChunkAddress address);

  const Context& context_;
  NodeRegistry& registry_;
  const BeaconService& beacons_;
  const Census& census_;
  std::shared_ptr<PaymentAdmission> admission_ = std::make_shared<PaymentAdmission>();
};

}  // namespace larkspur::ledger
