#pragma once

#include "client/archive/chunk_writer.hpp"

namespace larkspur {

// All that the manifest needs of one stripe, so that a resumed upload need not read its data.
struct SavedStripe {
  // For each data chunk, also a repeated one: a hash of its ranges and of their files' versions.
  std::vector<uint64_t> plan_ids;
  std::vector<WrittenChunk> data;
  std::vector<ChunkReference> parity;
  CipherKey key;
  bool is_full = false;  // It has kStripeDataCount distinct data chunks.
};

// The stripes of an unfinished upload, by the first of their `plan_ids`.
class StripeLog {
 public:
  virtual ~StripeLog() = default;

  // Is called once the chunks of `stripe` are paid, which can be before they are saved.
  virtual void record_stripe(const SavedStripe& stripe) = 0;
  virtual bool contains_stripe(uint64_t plan_id) const = 0;
  // Returns nullopt unless the record is intact and all of its chunks are saved.
  virtual Task<std::optional<SavedStripe>> read_stripe(uint64_t plan_id) = 0;
  // Says that the upload has the last result of read_stripe, whose chunks its sink will not get.
  virtual void adopt_stripe() = 0;
};

}  // namespace larkspur
