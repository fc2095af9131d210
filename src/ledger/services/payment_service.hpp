#pragma once

#include "ledger/services/beacon_service.hpp"
#include "ledger/services/census.hpp"
#include "ledger/services/payment_request.hpp"
#include "ledger/services/request_groups.hpp"

namespace larkspur::ledger {

// Serves PayRequest: verifies the quotes, charges the batch, and only then signs the proofs.
// Concurrent requests share each of their transactions.
class PaymentService {
 public:
  struct Body;

  PaymentService(const Context& context, RpcServer& server, NodeRegistry& registry,
                 const BeaconService& beacons, const Census& census,
                 NetworkFileExchange& network_files);

 private:
  using Prices = std::vector<Result<Amount>>;
  // A batch's admission. Its offloaded work shares it, because that outlasts a cancelled request.
  using Permits = std::shared_ptr<const void>;
  struct Slice {
    std::shared_ptr<const PricingInput> input;
    size_t first_index = 0;
    Permits permits;
  };

  Task<Result<Body>> pay_batch(const Body& request, IncomingRequest& incoming);
  // Drops the quotes for paid content, and fails with `can_pay` if others remain. So no signature
  // is verified in vain.
  Task<Result<>> apply_history(PaymentRequest& request, Result<> can_pay);
  Task<Result<accounting::BatchOutcome>> charge_batch(accounting::PaymentBatch batch);
  // Sets the input and the prices of `receipt`.
  Task<Result<>> compute_prices(std::vector<QuotedChunk> chunks, Permits permits,
                                PaymentReceipt& receipt);
  // Returns whether this process has no census yet, although the network has nodes.
  Task<Result<bool>> lacks_census();
  Task<Result<>> reprice_after_lookup(std::shared_ptr<const PricingInput> input, size_t index,
                                      bool needs_member_prices, Result<Amount>& price,
                                      Permits permits);
  // Before the first census, this alone tells an older database of a `replica force`.
  Task<Result<>> wait_for_network_file();
  // Outlasts the requests that wait for it, since one silent node delays it beyond their timeout.
  Task<> exchange_network_file();
  Task<Result<SignerMap>> find_signers(const std::vector<QuotedChunk>& chunks);
  Task<Result<>> adopt_group(ChunkAddress address);

  const Context& context_;
  NodeRegistry& registry_;
  const BeaconService& beacons_;
  const Census& census_;
  NetworkFileExchange& network_files_;
  bool has_exchanged_file_ = false;
  bool has_seen_node_ = false;
  RequestGroups<SerializedPayment, Result<PaymentRequest>> request_reads_;
  RequestGroups<accounting::HistoryQuery, accounting::BatchHistory> history_reads_;
  RequestGroups<accounting::PaymentBatch, Result<accounting::BatchOutcome>> charges_;
  RequestGroups<Slice, Prices> pricings_;
  RequestGroups<PaymentReceipt, std::string> encodings_;
  TaskScope file_exchanges_{context_.loop};
};

}  // namespace larkspur::ledger
