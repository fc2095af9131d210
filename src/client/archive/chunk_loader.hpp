#pragma once

#include <set>

#include "client/archive/result_cache.hpp"
#include "client/archive/stripe_decoder.hpp"
#include "common/core/task_scope.hpp"

namespace larkspur {

using SliceObserver = std::function<void(const Slice&)>;

// Fetches and caches the chunks that slices name. It rebuilds a chunk that no node supplies from
// its mirror or its stripe, and stores it again.
class ChunkLoader {
 public:
  // `on_block` gets each block of the manifest whose chunk is requested.
  ChunkLoader(EventLoop& loop, ChunkSource& source, SliceObserver on_block = {});

  // For a traversal that continues after errors. From now on, once read_manifest_chunk has reported
  // a chunk as missing `attempt_count` times, it repeats that error at once, and retries the chunk
  // in the background.
  void enable_error_cache(size_t attempt_count = 1) { max_attempt_count_ = attempt_count; }

  // Both return the whole chunk in variant 0.
  Task<Result<Payload>> read_manifest_chunk(Slice block);
  Task<Result<Payload>> read_data_chunk(const Slice& piece);
  void prefetch_manifest_chunk(const Slice& block);

  Task<Result<Stripe>> read_stripe(Slice block);

  // Returns the stored bytes of `address` without fetching it. `address` is the chunk or the mirror
  // of a `slice` that has a mirror, or else a member of the stripe of `slice`.
  Task<Result<Payload>> rebuild_chunk(Slice slice, ChunkAddress address);

  // Stores the chunk of `block` and its mirror again, under their existing payments.
  Task<Result<>> restore_manifest_chunk(Slice block);

  // Counts the chunks that one stripe could not rebuild and another has rebuilt. A read that has
  // failed may succeed once this has grown.
  size_t count_recovered_chunks() const;

 private:
  // Bypasses the error cache, as a load must whose error may never be reported.
  Task<Result<Payload>> load_manifest_chunk(Slice block);
  Task<Result<Payload>> load_chunk(Slice slice);
  Task<Result<Payload>> fetch_or_rebuild_chunk(Slice slice);
  Task<> store_rebuilt_chunk(ChunkAddress address, Payload chunk);
  Task<Result<Payload>> rebuild_from_any_stripe(Slice slice);
  Task<Result<Payload>> rebuild_from_copy(ChunkReference copy, ChunkReference missing);
  Task<Result<DecodedChunks>> rebuild_from_stripe(Slice block, ChunkAddress missing);

  EventLoop& loop_;
  ChunkSource& source_;
  SliceObserver on_block_;
  Semaphore decoder_slots_;
  ResultCache<ChunkReference, Payload> manifest_chunks_;
  ResultCache<CipherKey, DecodedChunks> decoded_stripes_;
  // By the key of the stripe block too, because a load may fail with one stripe but not another.
  ResultCache<std::pair<ChunkReference, CipherKey>, Payload> data_chunks_;
  std::set<ChunkAddress> failed_addresses_;
  std::map<ChunkAddress, Slice> rebuilt_slices_;
  std::optional<size_t> max_attempt_count_;
  std::map<ChunkAddress, size_t> failed_attempt_counts_;
  // By the mirror too, because a chunk may have one in one manifest but not in another.
  std::map<std::pair<ChunkReference, std::optional<ChunkReference>>, Error> manifest_errors_;
  TaskScope prefetches_;
};

}  // namespace larkspur
