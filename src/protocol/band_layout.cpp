#include "protocol/band_layout.hpp"

#include <array>

namespace larkspur {
namespace {

// Entry k has the bands whose index is a multiple of 2^(k+1).
constexpr std::array<uint64_t, 6> kBandMultiples{0x5555'5555'5555'5555, 0x1111'1111'1111'1111,
                                                 0x0101'0101'0101'0101, 0x0001'0001'0001'0001,
                                                 0x0000'0001'0000'0001, 0x0000'0000'0000'0001};

// The finalizer of SplitMix64. The ledger salts node ids, so the hash need not be cryptographic.
uint64_t mix_bits(uint64_t value) {
  value = (value ^ value >> 30) * 0xbf58'476d'1ce4'e5b9;
  value = (value ^ value >> 27) * 0x94d0'49bb'1331'11eb;
  return value ^ value >> 31;
}

uint64_t get_suffix_mask(int prefix_length) { return ~uint64_t{0} >> prefix_length; }

}  // namespace

BandPosition BandLayout::find_nearest(Position target, uint64_t mask) const {
  target ^= (target ^ id_prefix_) & ~get_suffix_mask(section_depth_);
  const int block_prefix_length = section_depth_ + block_bit_count_;
  // A subtree inherits the position of its parent if it contains it, and otherwise derives one.
  BandPosition nearest{derive_position(target, block_bit_count_)};
  for (int length = 0;
       (length = std::countl_zero(nearest.position ^ target)) < block_prefix_length;) {
    nearest.position = derive_position(target, length + 1);
  }
  // Bit `level` of a band's index is set if its position lies in the half that does not inherit.
  for (int level = 0; level < std::ssize(kBandMultiples); ++level) {
    const uint64_t multiples = kBandMultiples.at(level);
    const int other_band = nearest.band | 1 << level;
    const int prefix_length = block_prefix_length + level + 1;
    const uint64_t bit = uint64_t{1} << (64 - prefix_length);
    const bool prefers_other_half =
        ((nearest.position ^ target) & bit) != 0 || (mask >> nearest.band & multiples) == 0;
    if ((mask >> other_band & multiples) != 0 && prefers_other_half) {
      nearest = {derive_position(nearest.position ^ bit, prefix_length), other_band};
    }
  }
  return nearest;
}

std::vector<Position> BandLayout::list_positions(uint64_t mask) const {
  std::vector<Position> positions;
  positions.reserve(static_cast<size_t>(std::popcount(mask)) << block_bit_count_);
  for (uint64_t block = 0; block >> block_bit_count_ == 0; ++block) {
    const Position target = std::rotr(block, section_depth_ + block_bit_count_);
    for (uint64_t bands = mask; bands != 0; bands &= bands - 1) {
      positions.push_back(find_nearest(target, bands & -bands).position);
    }
  }
  return positions;
}

Position BandLayout::derive_position(Position prefix, int prefix_length) const {
  const uint64_t suffix_mask = get_suffix_mask(prefix_length);
  prefix &= ~suffix_mask;
  return prefix | (mix_bits(id_prefix_ ^ mix_bits(prefix | prefix_length)) & suffix_mask);
}

}  // namespace larkspur
