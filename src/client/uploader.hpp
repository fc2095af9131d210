#pragma once

#include <set>

#include "client/chunk_sender.hpp"
#include "client/cost_estimator.hpp"
#include "client/payer.hpp"

namespace larkspur::client {

// Takes a chunk through quoting, payment and transfer.
class Uploader {
 public:
  Uploader(ClientContext context, BeaconSource& beacons, GroupCaller& caller, Quoter& quoter,
           CostEstimator& costs);

  // See Client::save_chunk.
  Task<Result<SavedChunk>> save_chunk(ChunkAddress address, Payload payload);

 private:
  // Gives `view` a payment, and `saved` the quotes if that was charged.
  Task<Result<>> obtain_payment(GroupView& view, SavedChunk& saved);
  // Returns why the chunk is certainly unpaid, or nothing once `view` has a payment.
  Task<Result<std::optional<Error>>> run_payment_round(GroupView& view, SavedChunk& saved,
                                                       const RetryBudget& retry);
  // Fails if `round_error` ends the attempts for an unpaid chunk.
  Task<Result<>> check_round_error(Error round_error, const GroupView& view,
                                   const RetryBudget& retry);

  ClientContext context_;
  BeaconSource& beacons_;
  Quoter& quoter_;
  CostEstimator& costs_;
  Payer payer_;
  ChunkSender sender_;
  std::set<ChunkAddress> running_addresses_;
  Condition save_finished_;
};

}  // namespace larkspur::client
