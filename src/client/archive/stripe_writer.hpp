#pragma once

#include "client/archive/erasure_code.hpp"
#include "client/archive/saved_stripe.hpp"
#include "client/archive/step_queue.hpp"

namespace larkspur {

// A complete stripe, whose chunks have their final addresses once they are paid.
struct WrittenStripe {
  struct Member {
    PendingChunk chunk;
    uint32_t size = 0;
  };
  std::vector<Member> data;
  std::vector<PendingChunk> parity;
  CipherKey key;  // Also identifies the stripe.
};

using PendingStripe = SharedResult<std::shared_ptr<const WrittenStripe>>;

struct PendingDataChunk {
  explicit PendingDataChunk(EventLoop& loop) : chunk(loop), stripe(loop) {}
  PendingChunk chunk;
  PendingStripe stripe;
};

// Stores data chunks, groups the distinct ones into stripes in the order of their start, and stores
// the parity of each stripe. Calls must not overlap.
class StripeWriter {
 public:
  // `log` may be null.
  StripeWriter(EventLoop& loop, ChunkWriter& chunks, const CipherKey& secret_key, StripeLog* log,
               ErrorCallback on_error);

  // Returns once there is memory for the chunk, whose pieces `read` returns concatenated.
  Task<> start_data_chunk(Task<Result<PayloadBuffer>> read, std::vector<uint32_t> piece_sizes,
                          PendingDataChunk result, uint64_t plan_id = 0);
  // Ends the stripe of the most recently started chunk, unless it is full.
  Task<> end_stripe() { return steps_.add_step(write_parity()); }
  // Returns once the parity chunks of all ended stripes are started.
  Task<> wait_for_parity() { return steps_.wait_until_empty(); }
  // Follows wait_for_parity.
  bool has_open_stripe() const { return !open_.data.empty(); }

 private:
  struct OpenStripe {
    std::shared_ptr<ParityAccumulator> parity = std::make_shared<ParityAccumulator>();
    std::vector<WrittenStripe::Member> data;
    std::vector<ChunkAddress> addresses;    // Of variant 0 of `data`.
    std::vector<Payload> unencoded;         // The last of `data`, which `parity` lacks.
    std::vector<PendingDataChunk> results;  // Also of repeated chunks.
    std::vector<uint64_t> plan_ids;         // Of `results`.
  };

  Task<Result<>> add_chunk(SharedResult<EncryptedChunk> encrypted, PendingDataChunk result,
                           uint64_t plan_id);
  Task<> encode_chunks();
  Task<Result<>> write_parity();
  Task<> record_stripe(SavedStripe stripe, std::vector<PendingDataChunk> data,
                       std::vector<PendingChunk> parity);

  EventLoop& loop_;
  ChunkWriter& chunks_;
  CipherKey stripe_key_;
  StripeLog* log_;
  OpenStripe open_;
  TaskScope recorders_;
  StepQueue steps_;
};

}  // namespace larkspur
