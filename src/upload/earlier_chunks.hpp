#pragma once

#include <algorithm>
#include <deque>

#include "client/types.hpp"

namespace larkspur {

// The chunks that the earlier runs of one upload have saved, in 24 bytes each.
class EarlierChunks {
 public:
  // The first 14 bytes of an address.
  using Prefix = std::array<char, 14>;

  struct Chunk {
    Prefix prefix{};
    bool is_recent = false;   // The upload has not paused for a day since its receipts.
    bool is_counted = false;  // This run has found it in the source.
    Amount price;
  };

  void add_chunk(std::string_view prefix, Amount price, bool is_recent) {
    Chunk& chunk = chunks_.emplace_back(Prefix(), is_recent, false, price);
    prefix.copy(chunk.prefix.data(), chunk.prefix.size());
  }

  // Follows the last add_chunk. Of a chunk that was added twice, find_chunk returns the recent one.
  void sort_chunks() {
    std::ranges::sort(chunks_, {}, [](const Chunk& chunk) {
      return std::pair(get_key(chunk.prefix.data()), !chunk.is_recent);
    });
  }

  Chunk* find_chunk(const ChunkAddress& address) {
    const auto key = get_key(address.get_view().data());
    const auto found = std::ranges::lower_bound(
        chunks_, key, {}, [](const Chunk& chunk) { return get_key(chunk.prefix.data()); });
    return found != chunks_.end() && get_key(found->prefix.data()) == key ? &*found : nullptr;
  }

 private:
  static std::pair<uint64_t, uint64_t> get_key(const char* prefix) {
    return {decode_big_endian<uint64_t>(prefix),
            decode_big_endian<uint64_t>(prefix + sizeof(Prefix) - sizeof(uint64_t))};
  }

  std::deque<Chunk> chunks_;
};

}  // namespace larkspur
