#pragma once

#include <functional>
#include <memory>

#include "common/core/payload.hpp"
#include "common/core/semaphore.hpp"
#include "common/core/task.hpp"
#include "common/protocol/variant.hpp"

// All that an archive needs from the network.
namespace larkspur {

class ChunkSink {
 public:
  virtual ~ChunkSink() = default;

  // Bounds the chunks in memory. The writer holds the permit from reading a chunk to saving it.
  virtual Task<Semaphore::Permit> reserve_chunk() = 0;

  // Returns once the chunk, which is given as variant 0, is saved as one of its variants. May be
  // called again, also concurrently, with the same address. It may pass the result to `on_paid`
  // earlier, also more than once.
  virtual Task<Result<ChunkReference>> store_chunk(ChunkAddress address, Payload chunk,
                                                   ReferenceCallback on_paid) = 0;

  // Says that all data chunks have been reserved, so that the last ones get spare capacity.
  virtual void end_input() {}
  // Gets the time that a data chunk has spent before store_chunk.
  virtual void record_preparation(Duration /*read_duration*/, Duration /*encryption_duration*/) {}
};

// The number of pieces that one reader needs before a certain chunk. That reader keeps it current.
using FetchRank = std::shared_ptr<size_t>;

class ChunkSource {
 public:
  virtual ~ChunkSource() = default;

  // Returns only bytes that match `address`.
  virtual Task<Result<Payload>> fetch_chunk(ChunkAddress address) = 0;
  // As fetch_chunk. A source that retries for long calls `on_overdue`, possibly more than once,
  // when no node has supplied the chunk for so long that it is worth rebuilding.
  virtual Task<Result<Payload>> fetch_redundant_chunk(ChunkAddress address,
                                                      const std::function<void()>& /*on_overdue*/) {
    return fetch_chunk(address);
  }
  // Queued fetches start in the order of their chunk's lowest existing rank, or of 0 without any.
  // So the read-ahead of one reader does not delay the chunk for which another waits.
  virtual FetchRank add_fetch_rank(const ChunkAddress& /*address*/, size_t rank) {
    return std::make_shared<size_t>(rank);
  }
  // Returns how many bytes of chunks a reader should keep pending to fill the link.
  virtual uint64_t get_read_ahead_bytes() const { return 224 * kMiB; }
  // Stores a lost chunk again under its existing payment. It never pays.
  virtual Task<Result<>> restore_chunk(ChunkAddress address, Payload chunk) = 0;
};

// Returns whether an error of fetch_chunk concerns that chunk alone, not the whole network.
inline bool is_missing_chunk(ErrorCode code) { return code == ErrorCode::kUnavailable; }

// Receives a chunk that was rebuilt from local plaintext.
using ChunkVisitor = std::function<Task<>(ChunkAddress address, Payload chunk)>;

// Receives the number of file bytes that were just completed.
using ProgressCallback = std::function<void(uint64_t byte_count)>;

}  // namespace larkspur
