#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "common/core/payload.hpp"
#include "common/core/result.hpp"
#include "common/core/task.hpp"
#include "common/protocol/types.hpp"

namespace larkspur {

struct StoredChunk {
  Payload payload;
  std::string proof;  // The serialized wire::Signed payment proof.
};

// Returns the unix_time_s of a StoredChunk::proof without verifying it, or 0 if it is malformed.
int64_t get_payment_time(std::string_view proof);

struct ChunkEntry {
  ChunkAddress address;
  uint32_t size = 0;
  bool operator==(const ChunkEntry&) const = default;
};

// An order-independent summary of a set of chunks.
struct RangeSummary {
  uint64_t chunk_count = 0;
  uint64_t byte_count = 0;
  // The sums, modulo 2^64, of the third and of the fourth big-endian word of the addresses.
  std::array<uint64_t, 2> fingerprint{};

  static RangeSummary from_entry(const ChunkEntry& entry) {
    return {1,
            entry.size,
            {decode_big_endian<uint64_t>(&entry.address.bytes[16]),
             decode_big_endian<uint64_t>(&entry.address.bytes[24])}};
  }
  RangeSummary& operator+=(const RangeSummary& other) {
    chunk_count += other.chunk_count;
    byte_count += other.byte_count;
    fingerprint[0] += other.fingerprint[0];
    fingerprint[1] += other.fingerprint[1];
    return *this;
  }
  RangeSummary& operator-=(const RangeSummary& other) {
    return *this +=
           {-other.chunk_count, -other.byte_count, {-other.fingerprint[0], -other.fingerprint[1]}};
  }
  bool operator==(const RangeSummary&) const = default;
};

struct StoreUsage {
  uint64_t chunk_count = 0;
  uint64_t stored_bytes = 0;
  // The configured capacity, lowered to what the file system can hold above its free-space reserve.
  uint64_t capacity_bytes = 0;
  // Rises whenever the store has lost or found chunks that no operation has named.
  uint64_t recovery_count = 0;
  uint64_t lost_chunk_count = 0;  // In those events.
  // These files are damaged or missing, and may have chunks whose addresses are unknown.
  uint64_t unreadable_segment_count = 0;
  // All chunks that have left the index without remove_chunk, also in a cancelled read.
  uint64_t unlisted_chunk_count = 0;
  // These files were in a directory that has been emptied or replaced. Their chunks are unknown.
  uint64_t orphaned_segment_count = 0;
};

// A node's chunks. It verifies no payment proof. A chunk is visible to every method only once it
// is durable. Cancelling a Task never leaves the store inconsistent, though the operation may
// still take effect. A stalled disk stalls the Task, so callers set timeouts.
class ChunkStore {
 public:
  virtual ~ChunkStore() = default;

  // Succeeds once the chunk and its proof survive a power loss. Idempotent, also when concurrent.
  // A stored copy that is damaged or unreadable is replaced. The caller has verified that the
  // payload hashes to `address`. Fails with kDiskFull or kIoError.
  virtual Task<Result<>> put_chunk(ChunkAddress address, StoredChunk chunk) = 0;

  // Returns only a payload that hashes to `address`, with an intact proof. Fails with kNotFound,
  // kIoError, or kCorruptData after it has unlisted the damaged chunk.
  virtual Task<Result<StoredChunk>> get_chunk(ChunkAddress address) = 0;

  // As get_chunk, but does not hash the payload, which may therefore be wrong.
  virtual Task<Result<StoredChunk>> get_unverified_chunk(ChunkAddress address) = 0;

  // Returns the proof without reading the payload. Fails as get_chunk does.
  virtual Task<Result<std::string>> get_proof(ChunkAddress address) = 0;

  // Returns the chunk's space to the file system. Succeeds if the chunk is absent.
  virtual Task<Result<>> remove_chunk(ChunkAddress address) = 0;

  // Returns the first `limit` chunks in `range` whose address exceeds `after`, in address order.
  virtual Task<Result<std::vector<ChunkEntry>>> list_chunks(AddressRange range,
                                                            std::optional<ChunkAddress> after,
                                                            size_t limit) = 0;

  // As list_chunks, but omits chunks whose proof is known to be older than `min_unix_time_s`. It
  // reads no proof.
  virtual Task<Result<std::vector<ChunkEntry>>> list_paid_since(int64_t min_unix_time_s,
                                                                AddressRange range,
                                                                std::optional<ChunkAddress> after,
                                                                size_t limit) = 0;

  // Returns one summary per range. The cost does not grow with the number of chunks in a range.
  virtual Task<Result<std::vector<RangeSummary>>> summarize_ranges(
      std::vector<AddressRange> ranges) = 0;

  // Succeeds if a small write and sync succeed, which tells when a failed disk works again.
  virtual Task<Result<>> probe_disk() = 0;

  // Finds the chunks that another program has restored or deleted, ahead of the periodic check. A
  // store without files has none.
  virtual Task<Result<>> refresh_index() { co_return {}; }

  // Returns the unlisted chunks whose records are corrupt or missing, and may yet become intact.
  virtual Task<Result<std::vector<ChunkAddress>>> list_corrupt_chunks() {
    co_return std::vector<ChunkAddress>();
  }

  virtual StoreUsage get_usage() const = 0;
};

}  // namespace larkspur
