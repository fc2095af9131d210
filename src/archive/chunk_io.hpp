#pragma once

#include <functional>

#include "core/payload.hpp"
#include "core/semaphore.hpp"
#include "core/task.hpp"
#include "protocol/types.hpp"

// All that an archive needs from the network.
namespace larkspur {

class ChunkSink {
 public:
  virtual ~ChunkSink() = default;

  // Bounds the chunks in memory. The writer holds the permit from reading a chunk to saving it.
  virtual Task<Semaphore::Permit> reserve_chunk() = 0;

  // Returns once the chunk is saved. kNoAgreement means that the chunk is unpaid and needs another
  // address. May be called again, also concurrently, with the same address. It may call `on_paid`
  // before it returns, once the chunk is paid and therefore keeps `address`.
  virtual Task<Result<>> store_chunk(ChunkAddress address, Payload chunk,
                                     std::function<void()> on_paid) = 0;

  // Durably records that every upload under this secret must skip `address`.
  virtual Task<Result<>> abandon_address(ChunkAddress address) = 0;
  virtual bool is_abandoned(const ChunkAddress& address) const = 0;
};

class ChunkSource {
 public:
  virtual ~ChunkSource() = default;

  // Returns only bytes that match `address`.
  virtual Task<Result<Payload>> fetch_chunk(ChunkAddress address) = 0;
};

// Returns whether an error of fetch_chunk concerns that chunk alone, not the whole network.
inline bool is_missing_chunk(ErrorCode code) { return code == ErrorCode::kUnavailable; }

// Receives a chunk that was rebuilt from local plaintext.
using ChunkVisitor = std::function<Task<>(ChunkAddress address, Payload chunk)>;

// Receives the number of file bytes that were just completed.
using ProgressCallback = std::function<void(uint64_t byte_count)>;

}  // namespace larkspur
