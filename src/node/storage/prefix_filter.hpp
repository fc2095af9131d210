#pragma once

#include <array>
#include <atomic>

#include "common/protocol/types.hpp"

namespace larkspur::storage {

// A Bloom filter of address prefixes with one hash function, their low bits. Every upload asks
// twice whether its chunk is stored, and this answers most of those without a worker thread and an
// index query. At 700,000 prefixes, 15% of the absent ones pass. Thread-safe and lock-free.
class PrefixFilter {
 public:
  void add_prefix(Position prefix) { words_[get_word_index(prefix)] |= get_mask(prefix); }
  bool may_contain(Position prefix) const {
    return (words_[get_word_index(prefix)] & get_mask(prefix)) != 0;
  }

 private:
  static constexpr size_t kWordBitCount = 64;
  static constexpr size_t kWordCount = 512 * kKiB / sizeof(uint64_t);

  static size_t get_word_index(Position prefix) { return prefix / kWordBitCount % kWordCount; }
  static uint64_t get_mask(Position prefix) { return uint64_t{1} << prefix % kWordBitCount; }

  std::array<std::atomic<uint64_t>, kWordCount> words_{};
};

}  // namespace larkspur::storage
