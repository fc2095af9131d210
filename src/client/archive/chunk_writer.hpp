#pragma once

#include <functional>
#include <vector>

#include "client/archive/chunk_io.hpp"
#include "client/archive/manifest.hpp"
#include "client/archive/step_queue.hpp"
#include "common/core/semaphore.hpp"
#include "common/core/shared_result.hpp"
#include "common/core/task_scope.hpp"

namespace larkspur {

struct WrittenChunk {
  ChunkReference reference;
  std::vector<CipherKey> piece_keys;
};

// Variant 0 of a data chunk.
struct EncryptedChunk {
  Payload ciphertext;
  ChunkAddress address;
};

// Shared, because every piece of a pack awaits it.
using PendingChunk = SharedResult<std::shared_ptr<const WrittenChunk>>;

// Returns the key from which, with its content, the key of each piece is derived.
inline CipherKey derive_piece_key(const CipherKey& secret_key) {
  return derive_key(secret_key, "piece");
}

// Reads, encrypts and stores chunks concurrently.
class ChunkWriter {
 public:
  ChunkWriter(EventLoop& loop, ChunkSink& sink, const CipherKey& secret_key,
              ProgressCallback on_progress, ErrorCallback on_error);

  // Both return once there is memory for the chunk. They set `result` when its address is final,
  // which can be before it is saved. `read` returns the concatenated pieces.
  Task<> start_data_chunk(Task<Result<PayloadBuffer>> read, std::vector<uint32_t> piece_sizes,
                          SharedResult<EncryptedChunk> encrypted, PendingChunk result);
  Task<> start_manifest_chunk(Payload ciphertext, PendingChunk result);
  // See ChunkSink::end_input.
  void end_input() { sink_.end_input(); }
  // Returns once every started chunk has been read and has set its `result`.
  Task<> wait_for_addresses() { return address_waits_.wait_for_all(); }
  // Succeeds once every started chunk is saved.
  Task<Result<>> wait_until_saved();

 private:
  void start_chunk(Task<Result<>> task, const PendingChunk& result, Semaphore::Permit permit);
  Task<> report_error(Task<Result<>> task, PendingChunk result, Semaphore::Permit permit);
  Task<Result<>> store_chunk(Payload chunk, ChunkAddress address, std::vector<CipherKey> piece_keys,
                             PendingChunk result);
  Task<Result<>> write_data_chunk(Task<Result<PayloadBuffer>> read,
                                  std::vector<uint32_t> piece_sizes,
                                  SharedResult<EncryptedChunk> encrypted, PendingChunk result);

  EventLoop& loop_;
  ChunkSink& sink_;
  CipherKey piece_key_;
  ProgressCallback on_progress_;
  ErrorCallback on_error_;
  Result<> outcome_;  // The first error.
  Semaphore unread_chunks_;
  TaskScope address_waits_;
  TaskScope tasks_;
};

}  // namespace larkspur
