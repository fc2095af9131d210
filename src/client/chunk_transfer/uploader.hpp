#pragma once

#include <set>

#include "client/chunk_transfer/chunk_sender.hpp"
#include "client/chunk_transfer/chunk_upload.hpp"
#include "client/chunk_transfer/cost_estimator.hpp"
#include "client/chunk_transfer/payer.hpp"

namespace larkspur::chunk_transfer {

// Performs the I/O of each ChunkUpload.
class Uploader {
 public:
  Uploader(ClientContext context, BeaconSource& beacons, Quoter& quoter, ChunkSender& sender);

  // These are the methods of Client.
  Task<Result<SavedChunk>> save_chunk(ChunkAddress address, Payload payload, SaveOptions options);
  Task<Result<SavedChunk>> save_paid_chunk(ChunkAddress address, Payload payload,
                                           std::optional<wire::Signed> proof);
  Task<Result<PaymentStatus>> find_payment(ChunkAddress address, Payload payload,
                                           VariantPolicy policy);
  CostEstimator& get_estimator(const Budget& budget);
  Payer& get_payer() { return payer_; }
  bool has_running_upload() const { return !running_addresses_.empty(); }

 private:
  Task<Result<SavedChunk>> run_upload(ChunkUpload& upload, const ChunkUpload::Context& job);
  Task<Result<>> request_quotes(ChunkUpload& upload, const ChunkUpload::Context& job);
  // Waits for the payment's turn. Returns false if the chunk needs other quotes instead.
  Task<bool> confirm_group(ChunkUpload& upload, ChunkSender::QueueEntry& queue_entry);
  bool may_choose_group(ChunkUpload& upload) const;
  bool is_group_fragile(ChunkUpload& upload) const;
  Task<Result<Agreement>> abandon_slow_group(bool& is_abandoned);
  Task<Result<>> resume_payment(ChunkUpload& upload, PaymentOutcome payment);
  Task<Result<>> deliver_chunk(ChunkUpload& upload, const ChunkUpload::Context& job,
                               ChunkSender::QueueEntry& queue_entry);
  Task<> request_payment(ChunkUpload& upload, const ChunkUpload::Context& job);

  ClientContext context_;
  BeaconSource& beacons_;
  Quoter& quoter_;
  std::map<std::optional<Amount>, CostEstimator> estimators_;  // By Budget::max_price.
  ChunkSender& sender_;
  Payer payer_;
  std::set<ChunkAddress> running_addresses_;
  // Of the failed calls, by the address of variant 0. Their callers already use the paid address,
  // which a ledger that was restored meanwhile may not know.
  std::map<ChunkAddress, PaymentOutcome> unsaved_payments_;
  TimePoint churn_end_time_;
  Condition save_finished_;
};

}  // namespace larkspur::chunk_transfer
