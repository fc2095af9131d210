#pragma once

#include <map>

#include "home/upload_log.hpp"
#include "session/session.hpp"

namespace larkspur {

// Derives the account's tag key, and reads the addresses that release 0.1.0 abandoned.
Task<Result<VariantPolicy>> load_variant_policy(Session& session);

// Saves each distinct chunk once, and returns when its receipts are durable in the home.
class SavingSink final : public ChunkSink {
 public:
  SavingSink(Session& session, const VariantPolicy& variants, const UploadLog& log);
  ~SavingSink() override { session_.set_payment_observer({}); }

  Task<Semaphore::Permit> reserve_chunk() override {
    return session_.get_client().acquire_upload_permit(kMaxChunkSize);
  }
  Task<Result<ChunkReference>> store_chunk(ChunkAddress address, Payload chunk,
                                           ReferenceCallback on_paid) override;
  void end_input() override { input_ = {}; }

  uint64_t get_chunk_count() const { return saved_references_.size(); }
  // Returns the sum of the saved chunks' prices, whichever run paid them.
  Amount get_cost() const { return cost_; }
  // Returns what was paid for chunks that are not saved yet.
  Amount get_prepaid_amount() const;

 private:
  Task<Result<ChunkReference>> save_chunk(ChunkAddress address, Payload chunk,
                                          ReferenceCallback on_paid);
  // Returns once the payment is durable in the home. Asks the ledger whether a request whose answer
  // was lost has made it.
  Task<Result<>> settle_charge(ChunkAddress address);
  void record_payment(const ChunkAddress& address, Amount price, bool is_charged);

  Session& session_;
  const VariantPolicy& variants_;
  const UploadLog& log_;
  Semaphore::Permit input_;
  Semaphore query_slots_{session_.get_loop(), 4};
  // These two are keyed by the address of variant 0.
  std::map<ChunkAddress, ChunkReference> saved_references_;
  std::map<ChunkAddress, SharedResult<ChunkReference>> running_saves_;
  std::map<ChunkAddress, Amount> prepaid_chunks_;
  Amount cost_;
};

// Stores nothing, and counts the distinct chunks and those that nobody has paid for.
class CountingSink final : public ChunkSink {
 public:
  // store_chunk fails with kInsufficientFunds once more than `max_unpaid_count` are unpaid.
  CountingSink(Session& session, const VariantPolicy& variants, uint64_t max_unpaid_count)
      : session_(session),
        variants_(variants),
        max_unpaid_count_(max_unpaid_count),
        window_(session.get_loop(), kWindowChunkCount) {}

  Task<Semaphore::Permit> reserve_chunk() override { return window_.acquire(); }
  Task<Result<ChunkReference>> store_chunk(ChunkAddress address, Payload chunk,
                                           ReferenceCallback on_paid) override;

  uint64_t get_chunk_count() const { return results_.size(); }
  uint64_t get_unpaid_count() const { return unpaid_count_; }

 private:
  static constexpr uint64_t kWindowChunkCount = 256;

  Task<Result<ChunkReference>> count_chunk(ChunkAddress address, Payload chunk);

  Session& session_;
  const VariantPolicy& variants_;
  uint64_t max_unpaid_count_;
  Semaphore window_;
  std::map<ChunkAddress, SharedResult<ChunkReference>> results_;
  uint64_t unpaid_count_ = 0;
};

}  // namespace larkspur
