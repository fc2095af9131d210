#pragma once

#include <array>
#include <bit>
#include <compare>
#include <cstdint>
#include <string>

#include "common/core/result.hpp"

namespace larkspur {

// The most bands of one node, and the most that protocol version 2 can express.
inline constexpr int kMaxPositionCount = 256;
inline constexpr int kVersion2PositionCount = 64;

// As the position_limit of a certificate or an invitation, this stands for kMaxPositionCount. It
// was the highest limit of protocol version 2, so the nodes of that time can grow too.
inline constexpr uint32_t kNoPositionLimit = kVersion2PositionCount;
// Returns the number of bands that `position_limit` allows.
constexpr size_t count_allowed_bands(uint32_t position_limit) {
  return position_limit == kNoPositionLimit ? kMaxPositionCount : position_limit;
}

// A set of a node's bands. It is ordered like the integer whose bit i stands for band i.
class BandMask {
 public:
  static constexpr int kWordBitCount = 64;
  using Words = std::array<uint64_t, kMaxPositionCount / kWordBitCount>;

  // NOLINTNEXTLINE(google-explicit-constructor): an integer is a mask of the first 64 bands.
  constexpr BandMask(uint64_t low_word = 0) : words_{low_word} {}
  static constexpr BandMask from_band(int band) {
    BandMask mask;
    mask.words_.at(band / kWordBitCount) = uint64_t{1} << band % kWordBitCount;
    return mask;
  }

  // A message has the first 64 bands as an integer, and the others as little-endian bytes without
  // trailing zeros. Decoding fails with kProtocolError if those exceed kMaxPositionCount bands.
  static Result<BandMask> decode(uint64_t low_word, std::string_view high_bytes);
  uint64_t get_low_word() const { return words_.front(); }
  std::string encode_high_bytes() const;

  const Words& get_words() const { return words_; }
  bool has_band(int band) const {
    return (words_[band / kWordBitCount] >> band % kWordBitCount & 1) != 0;
  }
  int count_bands() const {
    int count = 0;
    for (const uint64_t word : words_) count += std::popcount(word);
    return count;
  }
  // Returns the highest band plus one, or 0.
  int get_width() const {
    int index = static_cast<int>(words_.size()) - 1;
    while (index > 0 && words_[index] == 0) --index;
    return index * kWordBitCount + static_cast<int>(std::bit_width(words_[index]));
  }

  constexpr BandMask& operator|=(const BandMask& other) {
    for (size_t index = 0; index < words_.size(); ++index) words_[index] |= other.words_[index];
    return *this;
  }
  constexpr BandMask& operator&=(const BandMask& other) {
    for (size_t index = 0; index < words_.size(); ++index) words_[index] &= other.words_[index];
    return *this;
  }
  constexpr BandMask operator~() const {
    BandMask complement = *this;
    for (uint64_t& word : complement.words_) word = ~word;
    return complement;
  }
  friend constexpr BandMask operator|(BandMask left, const BandMask& right) {
    return left |= right;
  }
  friend constexpr BandMask operator&(BandMask left, const BandMask& right) {
    return left &= right;
  }
  friend constexpr bool operator==(const BandMask& left, const BandMask& right) {
    uint64_t difference = 0;
    for (size_t index = 0; index < left.words_.size(); ++index)
      difference |= left.words_[index] ^ right.words_[index];
    return difference == 0;
  }
  friend constexpr std::strong_ordering operator<=>(const BandMask& left, const BandMask& right) {
    size_t index = left.words_.size() - 1;
    while (index > 0 && left.words_[index] == right.words_[index]) --index;
    return left.words_[index] <=> right.words_[index];
  }

 private:
  friend BandMask make_position_mask(size_t position_count);

  Words words_;
};

inline constexpr BandMask kAllBands = ~BandMask();

// Returns the mask of the first `position_count` bands, or of all if there are fewer.
BandMask make_position_mask(size_t position_count);

}  // namespace larkspur
