#include "client/archive/stripe_writer.hpp"

#include <algorithm>

#include "common/core/async.hpp"

namespace larkspur {
namespace {

// Bounds the chunks that stay in memory behind one whose read is slow.
constexpr size_t kMaxUnencodedChunkCount = 128;
constexpr size_t kEncodingBatchSize = 20;
// A longer parity chunk does not equal another chunk by chance.
constexpr size_t kMaxCollidingSize = 8;
constexpr int kMaxKeyCount = 16;

// Returns whether a parity chunk would have the address of another member, and be lost with it.
bool has_collision(const CipherKey& key, const ParityAccumulator& parity, size_t row_count,
                   std::vector<ChunkAddress> addresses) {
  for (size_t row = 0; row < row_count && parity.get_parity(row).size() <= kMaxCollidingSize;
       ++row) {
    const ChunkAddress address =
        compute_chunk_address(apply_parity_key(key, row, parity.get_parity(row)).get_bytes());
    if (std::ranges::count(addresses, address) > 0) return true;
    addresses.push_back(address);
  }
  return false;
}

}  // namespace

StripeWriter::StripeWriter(EventLoop& loop, ChunkWriter& chunks, const CipherKey& secret_key,
                           StripeLog* log, ErrorCallback on_error)
    : loop_(loop),
      chunks_(chunks),
      stripe_key_(derive_key(secret_key, "stripe")),
      log_(log),
      recorders_(loop),
      steps_(loop, kMaxUnencodedChunkCount, std::move(on_error)) {}

Task<> StripeWriter::start_data_chunk(Task<Result<PayloadBuffer>> read,
                                      std::vector<uint32_t> piece_sizes, PendingDataChunk result,
                                      uint64_t plan_id) {
  const SharedResult<EncryptedChunk> encrypted(loop_);
  co_await steps_.add_step(add_chunk(encrypted, result, plan_id));
  co_await chunks_.start_data_chunk(std::move(read), std::move(piece_sizes), encrypted,
                                    result.chunk);
}

Task<Result<>> StripeWriter::add_chunk(SharedResult<EncryptedChunk> encrypted,
                                       PendingDataChunk result, uint64_t plan_id) {
  CO_ASSIGN_OR_RETURN(const EncryptedChunk chunk, co_await encrypted.wait_for_result());
  open_.results.push_back(result);
  open_.plan_ids.push_back(plan_id);
  // A repeated chunk is one member, so that the loss of its address is one erasure.
  if (std::ranges::count(open_.addresses, chunk.address) > 0) co_return {};
  open_.unencoded.push_back(chunk.ciphertext);
  open_.addresses.push_back(chunk.address);
  open_.data.push_back({result.chunk, static_cast<uint32_t>(chunk.ciphertext.get_size())});
  if (open_.unencoded.size() == kEncodingBatchSize) co_await encode_chunks();
  if (open_.data.size() < kStripeDataCount) co_return {};
  co_return co_await write_parity();
}

Task<> StripeWriter::encode_chunks() {
  const size_t first_index = open_.data.size() - open_.unencoded.size();
  auto encode = [parity = open_.parity, first_index, chunks = std::exchange(open_.unencoded, {})] {
    parity->add_chunks(first_index, chunks);
    return true;
  };
  co_await run_offloaded(loop_, WorkKind::kCompute, std::move(encode));
}

Task<Result<>> StripeWriter::write_parity() {
  if (open_.data.empty()) co_return {};
  if (!open_.unencoded.empty()) co_await encode_chunks();
  OpenStripe ended = std::exchange(open_, {});
  std::string addresses;
  for (const ChunkAddress& address : ended.addresses) addresses += address.get_view();
  const auto stripe = std::make_shared<WrittenStripe>();
  stripe->data = std::move(ended.data);
  stripe->key = derive_content_key(stripe_key_, addresses);
  const size_t row_count =
      (stripe->data.size() * kStripeParityCount + kStripeDataCount - 1) / kStripeDataCount;
  for (int key_count = 1; key_count < kMaxKeyCount &&
                          has_collision(stripe->key, *ended.parity, row_count, ended.addresses);
       ++key_count)
    stripe->key = derive_key(stripe->key, "collision");
  for (size_t row = 0; row < row_count; ++row) {
    co_await chunks_.start_manifest_chunk(
        apply_parity_key(stripe->key, row, ended.parity->get_parity(row)),
        stripe->parity.emplace_back(loop_));
  }
  for (const PendingDataChunk& result : ended.results) result.stripe.set_result(stripe);
  if (log_ != nullptr) {
    const bool is_full = stripe->data.size() == kStripeDataCount;
    recorders_.spawn(record_stripe({std::move(ended.plan_ids), {}, {}, stripe->key, is_full},
                                   std::move(ended.results), stripe->parity));
  }
  co_return {};
}

Task<> StripeWriter::record_stripe(SavedStripe stripe, std::vector<PendingDataChunk> data,
                                   std::vector<PendingChunk> parity) {
  for (const PendingDataChunk& pending : data) {
    const auto chunk = co_await pending.chunk.wait_for_result();
    if (!chunk) co_return;
    stripe.data.push_back(**chunk);
  }
  for (const PendingChunk& pending : parity) {
    const auto chunk = co_await pending.wait_for_result();
    if (!chunk) co_return;
    stripe.parity.push_back((*chunk)->reference);
  }
  log_->record_stripe(stripe);
}

}  // namespace larkspur
