#pragma once

#include "common/core/semaphore.hpp"
#include "ledger/accounting/confirmations.hpp"
#include "ledger/accounting/payments.hpp"
#include "ledger/services/beacon_service.hpp"
#include "ledger/services/census.hpp"
#include "ledger/services/payment_admission.hpp"
#include "ledger/services/quoted_batch.hpp"

namespace larkspur::ledger {

// Serves PayRequest: verifies the quotes, charges the batch, and only then signs the proofs.
class PaymentService {
 public:
  PaymentService(const Context& context, RpcServer& server, NodeRegistry& registry,
                 const BeaconService& beacons, const Census& census,
                 NetworkFileExchange& network_files);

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
  // Before the first census, this alone tells an older database of a `replica force`.
  Task<Result<>> exchange_network_file();
  Task<Result<SignerMap>> find_signers(const std::vector<QuotedChunk>& chunks);
  Task<Result<>> adopt_group(ChunkAddress address);

  const Context& context_;
  NodeRegistry& registry_;
  const BeaconService& beacons_;
  const Census& census_;
  NetworkFileExchange& network_files_;
  Semaphore exchange_mutex_{context_.loop, 1};
  bool has_exchanged_file_ = false;
  std::shared_ptr<PaymentAdmission> admission_ = std::make_shared<PaymentAdmission>();
};

}  // namespace larkspur::ledger
