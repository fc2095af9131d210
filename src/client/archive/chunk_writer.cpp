#include "client/archive/chunk_writer.hpp"

#include "common/core/async.hpp"

namespace larkspur {
namespace {

// An unread chunk holds memory that all uploads of the client share. Up to 12 sources that hang
// leave some of its minimum to the others.
constexpr uint64_t kMaxUnreadChunkCount = 6;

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

Task<Result<PayloadBuffer>> read_with_slot(Task<Result<PayloadBuffer>> read,
                                           Semaphore::Permit slot) {
  // A parameter would last as long as the Task.
  const Semaphore::Permit held_slot = std::move(slot);
  co_return co_await read;
}

Task<> wait_for_address(PendingChunk chunk) { std::ignore = co_await chunk.wait_for_result(); }

}  // namespace

ChunkWriter::ChunkWriter(EventLoop& loop, ChunkSink& sink, const CipherKey& secret_key,
                         ProgressCallback on_progress, ErrorCallback on_error)
    : loop_(loop),
      sink_(sink),
      piece_key_(derive_piece_key(secret_key)),
      on_progress_(std::move(on_progress)),
      on_error_(std::move(on_error)),
      unread_chunks_(loop, kMaxUnreadChunkCount),
      address_waits_(loop),
      tasks_(loop) {}

Task<> ChunkWriter::start_data_chunk(Task<Result<PayloadBuffer>> read,
                                     std::vector<uint32_t> piece_sizes,
                                     SharedResult<EncryptedChunk> encrypted, PendingChunk result) {
  Semaphore::Permit slot = co_await unread_chunks_.acquire();
  Semaphore::Permit permit = co_await sink_.reserve_chunk();
  start_chunk(write_data_chunk(read_with_slot(std::move(read), std::move(slot)),
                               std::move(piece_sizes), std::move(encrypted), result),
              result, std::move(permit));
}

Task<> ChunkWriter::start_manifest_chunk(Payload ciphertext, PendingChunk result) {
  Semaphore::Permit permit = co_await sink_.reserve_chunk();
  const ChunkAddress address = compute_chunk_address(ciphertext.get_bytes());
  start_chunk(store_chunk(std::move(ciphertext), address, {}, result), result, std::move(permit));
}

Task<Result<>> ChunkWriter::wait_until_saved() {
  co_await tasks_.wait_for_all();
  co_return outcome_;
}

void ChunkWriter::start_chunk(Task<Result<>> task, const PendingChunk& result,
                              Semaphore::Permit permit) {
  address_waits_.spawn(wait_for_address(result));
  tasks_.spawn(report_error(std::move(task), result, std::move(permit)));
}

Task<> ChunkWriter::report_error(Task<Result<>> task, PendingChunk result,
                                 Semaphore::Permit /*permit*/) {
  if (const Result<> outcome = co_await task; !outcome) {
    if (outcome_) outcome_ = outcome;
    on_error_(outcome.error());
    result.set_result(std::unexpected(outcome.error()));
  }
}

Task<Result<>> ChunkWriter::write_data_chunk(Task<Result<PayloadBuffer>> read,
                                             std::vector<uint32_t> piece_sizes,
                                             SharedResult<EncryptedChunk> encrypted,
                                             PendingChunk result) {
  const TimePoint start_time = loop_.get_time();
  CO_ASSIGN_OR_RETURN(PayloadBuffer buffer, co_await read);
  const TimePoint read_time = loop_.get_time();
  auto encrypt = [key = piece_key_, buffer = std::move(buffer),
                  sizes = std::move(piece_sizes)]() mutable {
    return encrypt_pieces(key, std::move(buffer), sizes);
  };
  SealedChunk chunk = co_await run_offloaded(loop_, WorkKind::kCompute, std::move(encrypt));
  sink_.record_preparation(read_time - start_time, loop_.get_time() - read_time);
  // The sink may replace the ciphertext by another variant, so nothing here may keep it.
  std::exchange(encrypted, SharedResult<EncryptedChunk>(loop_))
      .set_result(EncryptedChunk{chunk.ciphertext, chunk.address});
  const size_t size = chunk.ciphertext.get_size();
  CO_RETURN_IF_ERROR(co_await store_chunk(std::move(chunk.ciphertext), chunk.address,
                                          std::move(chunk.piece_keys), std::move(result)));
  on_progress_(size);
  co_return {};
}

Task<Result<>> ChunkWriter::store_chunk(Payload chunk, ChunkAddress address,
                                        std::vector<CipherKey> piece_keys, PendingChunk result) {
  const auto publish_reference = [&](const ChunkReference& reference) {
    result.set_result(std::make_shared<WrittenChunk>(reference, std::exchange(piece_keys, {})));
  };
  CO_ASSIGN_OR_RETURN(const ChunkReference reference,
                      co_await sink_.store_chunk(address, std::move(chunk), publish_reference));
  publish_reference(reference);
  co_return {};
}

}  // namespace larkspur
