#include "archive/chunk_writer.hpp"

#include "core/async.hpp"

namespace larkspur {
namespace {

// Few concurrent reads keep a card or hard disk nearly sequential, and leave worker threads for
// the writes of receipts.
constexpr uint64_t kConcurrentReadCount = 3;

struct SealedChunk {
  Payload ciphertext;
  ChunkAddress address;
  std::vector<CipherKey> piece_keys;
};

SealedChunk encrypt_pieces(const CipherKey& secret_key, PayloadBuffer buffer,
                           const std::vector<uint32_t>& piece_sizes) {
  SealedChunk chunk;
  char* piece = buffer.get_span().data();
  for (const uint32_t size : piece_sizes) {
    chunk.piece_keys.push_back(derive_content_key(secret_key, {piece, size}));
    apply_keystream(chunk.piece_keys.back(), {piece, size}, piece);
    piece += size;
  }
  chunk.ciphertext = std::move(buffer).to_payload();
  chunk.address = compute_chunk_address(chunk.ciphertext.get_bytes());
  return chunk;
}

}  // namespace

ChunkWriter::ChunkWriter(EventLoop& loop, ChunkSink& sink, const CipherKey& secret_key,
                         ProgressCallback on_progress, ErrorCallback on_error)
    : loop_(loop),
      sink_(sink),
      piece_key_(derive_key(secret_key, "piece")),
      on_progress_(std::move(on_progress)),
      on_error_(std::move(on_error)),
      read_slots_(loop, kConcurrentReadCount),
      tasks_(loop) {}

Task<> ChunkWriter::start_data_chunk(PieceReader reader, std::vector<uint32_t> piece_sizes,
                                     PendingChunk result) {
  Semaphore::Permit permit = co_await sink_.reserve_chunk();
  tasks_.spawn(publish_outcome(write_data_chunk(std::move(reader), std::move(piece_sizes)),
                               std::move(result), std::move(permit)));
}

Task<> ChunkWriter::start_manifest_chunk(Payload ciphertext, PendingChunk result) {
  Semaphore::Permit permit = co_await sink_.reserve_chunk();
  const ChunkAddress address = compute_chunk_address(ciphertext.get_bytes());
  tasks_.spawn(publish_outcome(store_any_variant(std::move(ciphertext), address, {}),
                               std::move(result), std::move(permit)));
}

Task<> ChunkWriter::publish_outcome(Task<Outcome> task, PendingChunk result,
                                    Semaphore::Permit /*permit*/) {
  Outcome outcome = co_await task;
  if (!outcome) on_error_(outcome.error());
  result.set_result(std::move(outcome));
}

Task<ChunkWriter::Outcome> ChunkWriter::write_data_chunk(PieceReader reader,
                                                         std::vector<uint32_t> piece_sizes) {
  Semaphore::Permit read_slot = co_await read_slots_.acquire();
  CO_ASSIGN_OR_RETURN(PayloadBuffer buffer,
                      co_await run_offloaded(loop_, WorkKind::kBlockingIo, std::move(reader)));
  read_slot = {};
  auto encrypt = [key = piece_key_, buffer = std::move(buffer),
                  sizes = std::move(piece_sizes)]() mutable {
    return encrypt_pieces(key, std::move(buffer), sizes);
  };
  SealedChunk chunk = co_await run_offloaded(loop_, WorkKind::kCompute, std::move(encrypt));
  Outcome outcome =
      co_await store_any_variant(chunk.ciphertext, chunk.address, std::move(chunk.piece_keys));
  if (outcome) on_progress_(chunk.ciphertext.get_size());
  co_return outcome;
}

Task<ChunkWriter::Outcome> ChunkWriter::store_any_variant(Payload ciphertext, ChunkAddress address,
                                                          std::vector<CipherKey> piece_keys) {
  for (uint8_t variant = 0;; ++variant) {
    const Payload chunk = apply_variant(ciphertext, variant);
    if (variant > 0) address = compute_chunk_address(chunk.get_bytes());
    // The last variant is never abandoned, so a retry always has an address to try.
    const bool is_last = variant + 1 == kVariantCount;
    if (!is_last && sink_.is_abandoned(address)) continue;
    const Result<> result = co_await sink_.store_chunk(address, chunk);
    if (result) {
      co_return std::make_shared<WrittenChunk>(ChunkReference{address, variant},
                                               std::move(piece_keys));
    }
    if (is_last || result.error().code != ErrorCode::kNoAgreement) {
      co_return std::unexpected(result.error());
    }
    CO_RETURN_IF_ERROR(co_await sink_.abandon_address(address));
  }
}

}  // namespace larkspur
