#pragma once

#include <vector>

#include "client/chunk_transfer/types.hpp"

namespace larkspur {

// The chunks that the earlier runs of one upload have saved: a hash table with linear probing, of
// 32 bytes per chunk.
class EarlierChunks {
 public:
  // The first bytes of an address. All zeros mark an empty slot.
  using Prefix = std::array<char, 14>;

  struct Chunk {
    Prefix prefix{};
    bool is_recent = false;   // The upload has not paused for a day since its receipts.
    bool is_counted = false;  // This run has found it in the source.
    Amount price;
  };

  // `max_count` bounds the calls of add_chunk.
  explicit EarlierChunks(size_t max_count) : slots_(max_count + max_count / 3 + 1) {}

  // Replaces an earlier chunk with that `address_prefix`.
  void add_chunk(std::string_view address_prefix, Amount price, bool is_recent) {
    const Prefix prefix = get_prefix(address_prefix);
    find_slot(prefix) = {prefix, is_recent, false, price};
  }

  Chunk* find_chunk(const ChunkAddress& address) {
    Chunk& slot = find_slot(get_prefix(address.get_view()));
    return slot.prefix == Prefix() ? nullptr : &slot;
  }

 private:
  static Prefix get_prefix(std::string_view address) {
    Prefix prefix{};
    address.copy(prefix.data(), prefix.size());
    return prefix;
  }

  Chunk& find_slot(const Prefix& prefix) {
    size_t index = decode_big_endian<uint64_t>(prefix.data()) % slots_.size();
    while (slots_[index].prefix != prefix && slots_[index].prefix != Prefix())
      index = (index + 1) % slots_.size();
    return slots_[index];
  }

  std::vector<Chunk> slots_;
};

}  // namespace larkspur
