#include "client/archive/chunk_loader.hpp"

#include <spdlog/spdlog.h>

#include "common/core/async.hpp"

namespace larkspur {
namespace {

constexpr size_t kManifestCacheSize = 32;
constexpr size_t kDataCacheSize = 64;
constexpr size_t kConcurrentDecoderCount = 2;
constexpr size_t kMaxRememberedChunkCount = 100'000;
// A read must not depend on the ledger, which storing a chunk needs.
constexpr Duration kStoreTimeout = 15s;

}  // namespace

ChunkLoader::ChunkLoader(EventLoop& loop, ChunkSource& source, SliceObserver on_block)
    : loop_(loop),
      source_(source),
      on_block_(std::move(on_block)),
      decoder_slots_(loop, kConcurrentDecoderCount),
      manifest_chunks_(loop, kManifestCacheSize),
      decoded_stripes_(loop, kConcurrentDecoderCount),
      data_chunks_(loop, kDataCacheSize),
      prefetches_(loop) {}

Task<Result<Payload>> ChunkLoader::read_manifest_chunk(Slice block) {
  const std::pair key(block.chunk, block.mirror);
  if (const auto cached = manifest_errors_.find(key); cached != manifest_errors_.end()) {
    Error error = cached->second;
    prefetch_manifest_chunk(block);
    co_return std::unexpected(std::move(error));
  }
  Result<Payload> chunk = co_await load_manifest_chunk(std::move(block));
  if (max_attempt_count_ && !chunk && is_missing_chunk(chunk.error().code) &&
      ++failed_attempt_counts_[key.first.address] >= *max_attempt_count_) {
    manifest_errors_.emplace(key, chunk.error());
  }
  co_return chunk;
}

Task<Result<Payload>> ChunkLoader::load_manifest_chunk(Slice block) {
  // A block has no stripe. A forged one could make the load of a chunk wait for itself.
  block.stripe = nullptr;
  if (on_block_) on_block_(block);
  Result<Payload> chunk = co_await manifest_chunks_.read_value(block.chunk, load_chunk(block));
  if (chunk) {
    manifest_errors_.erase({block.chunk, block.mirror});
    failed_attempt_counts_.erase(block.chunk.address);
  }
  co_return chunk;
}

Task<Result<Payload>> ChunkLoader::read_data_chunk(const Slice& piece) {
  return data_chunks_.read_value({piece.chunk, piece.get_stripe_key()}, load_chunk(piece));
}

void ChunkLoader::prefetch_manifest_chunk(const Slice& block) {
  if (manifest_chunks_.is_loading(block.chunk)) return;
  prefetches_.spawn(forward_result(load_manifest_chunk(block), SharedResult<Payload>(loop_)));
}

Task<Result<Stripe>> ChunkLoader::read_stripe(Slice block) {
  CO_ASSIGN_OR_RETURN(const Payload chunk, co_await read_manifest_chunk(block));
  co_return decrypt_stripe_block(block, chunk.get_bytes());
}

Task<Result<Payload>> ChunkLoader::rebuild_chunk(Slice slice, ChunkAddress address) {
  if (slice.mirror) {
    if (address != slice.chunk.address) std::swap(slice.chunk, *slice.mirror);
    co_return co_await rebuild_from_copy(*slice.mirror, slice.chunk);
  }
  if (!slice.stripe) {
    co_return make_error(ErrorCode::kUnavailable, "chunk {} has no parity", address.to_hex());
  }
  const Slice& block = *slice.stripe;
  CO_ASSIGN_OR_RETURN(DecodedChunks chunks, co_await decoded_stripes_.read_value(
                                                block.key, rebuild_from_stripe(block, address)));
  // A shared result lacks a chunk that was lost after that decoding had fetched it.
  if (!chunks.contains(address)) {
    CO_ASSIGN_OR_RETURN(chunks, co_await rebuild_from_stripe(block, address));
  }
  if (chunks.contains(address)) co_return chunks.at(address);
  co_return make_manifest_error("chunk {} is not a member of its stripe", address.to_hex());
}

Task<Result<Payload>> ChunkLoader::load_chunk(Slice slice) {
  Task<Result<Payload>> load = slice.mirror || slice.stripe
                                   ? fetch_or_rebuild_chunk(slice)
                                   : source_.fetch_chunk(slice.chunk.address);
  CO_ASSIGN_OR_RETURN(const Payload stored, co_await load);
  co_return apply_variant(stored, slice.chunk.variant);
}

// The rebuild runs beside the retries of the fetch, so that their deadlines do not add up.
Task<Result<Payload>> ChunkLoader::fetch_or_rebuild_chunk(Slice slice) {
  Condition changed(loop_);
  bool is_overdue = false;
  const auto report_overdue = [&] {
    is_overdue = true;
    changed.notify_all();
  };
  std::optional<Result<Payload>> fetched;
  Task<> fetch = store_result(source_.fetch_redundant_chunk(slice.chunk.address, report_overdue),
                              fetched, changed);
  fetch.start();
  while (!fetched && !is_overdue) co_await changed.wait();
  const auto is_missing = [&] { return !*fetched && is_missing_chunk(fetched->error().code); };
  if (fetched && (*fetched || !(is_missing() || fetched->error().code == ErrorCode::kOverloaded))) {
    co_return *fetched;
  }

  std::optional<Result<Payload>> rebuilt;
  Task<> rebuild = store_result(rebuild_from_any_stripe(slice), rebuilt, changed);
  rebuild.start();
  while (!rebuilt || !*rebuilt) {
    if (fetched && (*fetched || rebuilt)) co_return is_missing() ? *rebuilt : *fetched;
    co_await changed.wait();
  }
  fetch = {};
  co_await store_rebuilt_chunk(slice.chunk.address, **rebuilt);
  co_return *rebuilt;
}

Task<> ChunkLoader::store_rebuilt_chunk(ChunkAddress address, Payload chunk) {
  spdlog::warn("no node delivered chunk {}, so it was rebuilt", address.to_hex());
  const Result<> outcome = co_await run_with_timeout(
      loop_, kStoreTimeout, source_.restore_chunk(address, std::move(chunk)));
  if (!outcome) {
    spdlog::warn("chunk {} was rebuilt but not stored again, which `larkspur repair` does: {}",
                 address.to_hex(), outcome.error().message);
  }
}

Task<Result<Payload>> ChunkLoader::rebuild_from_any_stripe(Slice slice) {
  const ChunkAddress address = slice.chunk.address;
  Result<Payload> chunk = co_await rebuild_chunk(slice, address);
  if (failed_addresses_.size() + rebuilt_slices_.size() >= kMaxRememberedChunkCount) {
    failed_addresses_.clear();
    rebuilt_slices_.clear();
  }
  if (chunk) {
    rebuilt_slices_.insert_or_assign(address, slice);
    co_return chunk;
  }
  failed_addresses_.insert(address);
  const auto other = rebuilt_slices_.find(address);
  if (other == rebuilt_slices_.end() || other->second.get_stripe_key() == slice.get_stripe_key()) {
    co_return chunk;
  }
  co_return co_await rebuild_chunk(other->second, address);
}

size_t ChunkLoader::count_recovered_chunks() const {
  return std::ranges::count_if(failed_addresses_, [&](const ChunkAddress& address) {
    return rebuilt_slices_.contains(address);
  });
}

Task<Result<>> ChunkLoader::restore_manifest_chunk(Slice block) {
  CO_ASSIGN_OR_RETURN(const Payload chunk, co_await read_manifest_chunk(block));
  CO_RETURN_IF_ERROR(co_await source_.restore_chunk(block.chunk.address,
                                                    apply_variant(chunk, block.chunk.variant)));
  if (!block.mirror) co_return {};
  co_return co_await source_.restore_chunk(
      block.mirror->address, apply_variant(apply_mirror(chunk), block.mirror->variant));
}

Task<Result<Payload>> ChunkLoader::rebuild_from_copy(ChunkReference copy, ChunkReference missing) {
  CO_ASSIGN_OR_RETURN(const Payload stored, co_await source_.fetch_chunk(copy.address));
  Payload chunk = apply_variant(apply_mirror(apply_variant(stored, copy.variant)), missing.variant);
  if (compute_chunk_address(chunk.get_bytes()) == missing.address) co_return chunk;
  co_return make_manifest_error("chunk {} does not match its mirror", missing.address.to_hex());
}

Task<Result<DecodedChunks>> ChunkLoader::rebuild_from_stripe(Slice block, ChunkAddress missing) {
  CO_ASSIGN_OR_RETURN(const Payload chunk, co_await load_manifest_chunk(block));
  CO_ASSIGN_OR_RETURN(Stripe stripe, decrypt_stripe_block(block, chunk.get_bytes()));
  Semaphore::Permit slot = co_await decoder_slots_.acquire();
  co_return co_await decode_stripe(loop_, source_, std::move(stripe), missing, std::move(slot));
}

}  // namespace larkspur
