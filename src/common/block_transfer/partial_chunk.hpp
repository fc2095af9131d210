#pragma once

#include <optional>
#include <vector>

#include "common/core/bytes.hpp"
#include "common/core/condition.hpp"
#include "common/core/payload.hpp"

namespace larkspur::block_transfer {

// The range of a StoreChunk request is one block. Only a chunk's last block is shorter.
inline constexpr size_t kBlockSize = 64 * kKiB;

inline size_t count_blocks(size_t chunk_size) { return (chunk_size + kBlockSize - 1) / kBlockSize; }

// Returns the part of the range that lies within `payload`, without a copy.
Payload slice_payload(const Payload& payload, size_t offset, size_t size);
Payload join_payloads(const std::vector<Payload>& parts);

// A chunk whose blocks arrive in any order, and which can be sent on meanwhile.
class PartialChunk {
 public:
  PartialChunk(EventLoop& loop, size_t size)
      : size_(size), blocks_(count_blocks(size)), changed_(loop) {}
  PartialChunk(EventLoop& loop, const Payload& verified_payload);

  size_t get_size() const { return size_; }
  size_t get_block_count() const { return count_blocks(size_); }
  bool has_block(size_t index) const { return verified_payload_ || blocks_[index].get_size() > 0; }
  bool has_all_blocks() const;
  Payload get_block(size_t index) const;
  // Requires has_all_blocks(), and no verified payload.
  // The blocks become slices of the result, so the chunk is in memory once.
  Payload join_blocks();
  // Is set once the whole chunk is known to match its address.
  const std::optional<Payload>& get_verified_payload() const { return verified_payload_; }
  bool is_aborted() const { return is_aborted_; }
  // Each of the following methods notifies it.
  Condition& get_change_condition() { return changed_; }

  // Has no effect if the block is present.
  void add_block(size_t index, Payload block);
  void set_verified_payload(Payload payload);
  // Says that no further block will arrive. Has no effect on a verified chunk.
  void abort_if_unverified();

 private:
  size_t size_;
  std::vector<Payload> blocks_;
  std::optional<Payload> verified_payload_;
  bool is_aborted_ = false;
  Condition changed_;
};

}  // namespace larkspur::block_transfer
