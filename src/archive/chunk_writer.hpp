#pragma once

#include <functional>
#include <vector>

#include "archive/chunk_io.hpp"
#include "archive/manifest.hpp"
#include "core/semaphore.hpp"
#include "core/shared_result.hpp"
#include "core/task_scope.hpp"

namespace larkspur {

struct WrittenChunk {
  ChunkReference reference;
  std::vector<CipherKey> piece_keys;
};

// Shared, because every piece of a pack awaits it.
using PendingChunk = SharedResult<std::shared_ptr<const WrittenChunk>>;

// Reads, encrypts and stores chunks concurrently.
class ChunkWriter {
 public:
  // Returns the concatenated pieces of a chunk. It runs on a worker thread.
  using PieceReader = std::move_only_function<Result<PayloadBuffer>()>;
  using ErrorCallback = std::function<void(const Error&)>;

  ChunkWriter(EventLoop& loop, ChunkSink& sink, const CipherKey& secret_key,
              ProgressCallback on_progress, ErrorCallback on_error);

  // Both return once there is memory for the chunk, and set `result` when it is saved.
  Task<> start_data_chunk(PieceReader reader, std::vector<uint32_t> piece_sizes,
                          PendingChunk result);
  Task<> start_manifest_chunk(Payload ciphertext, PendingChunk result);
  Task<> wait_for_all() { return tasks_.wait_for_all(); }

 private:
  using Outcome = Result<std::shared_ptr<const WrittenChunk>>;

  Task<> publish_outcome(Task<Outcome> task, PendingChunk result, Semaphore::Permit permit);
  Task<Outcome> write_data_chunk(PieceReader reader, std::vector<uint32_t> piece_sizes);
  // Stores the first variant of `ciphertext` whose address is not abandoned.
  Task<Outcome> store_any_variant(Payload ciphertext, ChunkAddress address,
                                  std::vector<CipherKey> piece_keys);

  EventLoop& loop_;
  ChunkSink& sink_;
  CipherKey piece_key_;
  ProgressCallback on_progress_;
  ErrorCallback on_error_;
  Semaphore read_slots_;
  TaskScope tasks_;
};

}  // namespace larkspur
