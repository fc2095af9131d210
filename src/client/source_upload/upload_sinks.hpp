#pragma once

#include <map>

#include "client/network_session/job.hpp"
#include "client/source_upload/upload_log.hpp"

namespace larkspur {

// Derives the account's tag key, and reads the addresses that release 0.1.0 abandoned.
Task<Result<VariantPolicy>> load_variant_policy(Job& job);

// UploadLog::collect_charge, after asking the ledger about the payments whose answers are lost. No
// later run may offer their chunks again, as with the manifest of an interrupted commit.
Task<Result<wire::UploadCharge>> collect_settled_charge(Job& job, const UploadLog& log,
                                                        std::map<int64_t, Amount> counted_charges);

// What one run has saved of one source, and has spent on it.
struct UploadSummary {
  bool has_started = false;          // False until the funds are checked and the source is locked.
  std::optional<LinkPath> location;  // Set once every chunk is saved.
  uint64_t saved_size = 0;
  uint64_t chunk_count = 0;
  uint64_t sent_size = 0;  // Of the saved chunks that their groups did not have yet.
  uint64_t paid_chunk_count = 0;
  Amount paid_amount;
  Amount prepaid_amount;  // For the chunks that are not saved yet, whichever run paid.
  Duration elapsed_time{};
};

// Saves each distinct chunk once, and returns when its receipts are durable in the home.
class SavingSink final : public ChunkSink {
 public:
  // A payment that is answered after the sink's destruction still reaches `log` and `summary`.
  SavingSink(Job& job, const VariantPolicy& variants, UploadLog log,
             std::shared_ptr<UploadSummary> summary, std::function<void()> on_input_ended = {});

  // Says that chunks for `byte_count` bytes of files will follow.
  void announce_size(uint64_t byte_count);
  // Says that this many of those chunks will not come.
  void skip_chunks(uint64_t count) {
    remaining_chunk_count_ -= std::min(count, remaining_chunk_count_);
  }
  Task<Semaphore::Permit> reserve_chunk() override;
  void record_preparation(Duration read_duration, Duration encryption_duration) override;
  Task<Result<ChunkReference>> store_chunk(ChunkAddress address, Payload chunk,
                                           ReferenceCallback on_paid) override;
  void end_input() override {
    input_ = {};
    remaining_chunk_count_ = 0;
    if (on_input_ended_) on_input_ended_();
  }

  const UploadLog& get_log() const { return records_->log; }
  // Adds a saved chunk to the summary and the cost. `earlier` is its record, if it has one.
  void count_chunk(EarlierChunks::Chunk* earlier, Amount price);
  // Returns the sum of the saved chunks' prices, whichever run paid them.
  Amount get_cost() const { return cost_; }

 private:
  struct Records {
    void record_payment(const ChunkAddress& address, Amount price, bool is_charged);

    UploadLog log;
    std::shared_ptr<UploadSummary> summary;
    std::map<ChunkAddress, Amount> prepaid_chunks{};
  };

  Task<Result<ChunkReference>> save_chunk(ChunkAddress address, Payload chunk,
                                          ReferenceCallback on_paid);
  // Client::save_chunk, repeated a few times if it has spent its timeout on sending.
  struct ChunkVariant {
    Payload payload;
    uint8_t variant = 0;
  };
  // `options` keeps `chunk` current.
  Task<Result<SavedChunk>> try_save(ChunkAddress address, ChunkVariant& chunk,
                                    const SaveOptions& options);
  // Returns once the payment is durable in the home. Asks the ledger whether a request whose answer
  // was lost has made it.
  Task<Result<>> settle_charge(ChunkAddress address);
  void archive_old_receipts();

  Job& job_;
  const VariantPolicy& variants_;
  std::shared_ptr<Records> records_;
  Semaphore::Permit input_;
  uint64_t remaining_chunk_count_ = 0;
  std::function<void()> on_input_ended_;
  RetryPolicy::SharedScope retry_scope_ =
      job_.get_retry_policy().get_scope(RetryPolicy::Operation::kSave);
  Semaphore query_slots_{job_.get_loop(), 4};
  // These two are keyed by the address of variant 0.
  std::map<ChunkAddress, ChunkReference> saved_references_;
  std::map<ChunkAddress, SharedResult<ChunkReference>> running_saves_;
  Amount cost_;
  uint64_t recorded_count_ = 0;
};

// Stores nothing, and counts the distinct chunks and those that nobody has paid for.
class CountingSink final : public ChunkSink {
 public:
  // store_chunk fails with kInsufficientFunds once more than `max_unpaid_count` are unpaid.
  CountingSink(Job& job, const VariantPolicy& variants, uint64_t max_unpaid_count)
      : job_(job),
        variants_(variants),
        max_unpaid_count_(max_unpaid_count),
        window_(job.get_loop(), kWindowChunkCount) {}

  Task<Semaphore::Permit> reserve_chunk() override { return window_.acquire(); }
  Task<Result<ChunkReference>> store_chunk(ChunkAddress address, Payload chunk,
                                           ReferenceCallback on_paid) override;

  uint64_t get_chunk_count() const { return results_.size(); }
  uint64_t get_unpaid_count() const { return unpaid_count_; }

 private:
  static constexpr uint64_t kWindowChunkCount = 256;

  Task<Result<ChunkReference>> count_chunk(ChunkAddress address, Payload chunk);

  Job& job_;
  const VariantPolicy& variants_;
  uint64_t max_unpaid_count_;
  Semaphore window_;
  std::map<ChunkAddress, SharedResult<ChunkReference>> results_;
  uint64_t unpaid_count_ = 0;
};

}  // namespace larkspur
