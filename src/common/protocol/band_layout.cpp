#include "common/protocol/band_layout.hpp"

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

// The bands of a mask as a binary tree. Bit `level` of a band's index is set if its position lies
// in the half that does not inherit the position of its parent.
class BandTree {
 public:
  explicit BandTree(const BandMask& mask)
      : mask_(mask),
        level_count_(
            static_cast<int>(std::bit_width(static_cast<unsigned>(mask.get_width() - 1)))) {
    for (const uint64_t word : mask.get_words()) folded_mask_ |= word;
  }

  int get_level_count() const { return level_count_; }
  // Returns whether a band equals `band` modulo 2^(level+1).
  bool has_subtree(int band, int level) const {
    if (level < std::ssize(kBandMultiples))
      return (folded_mask_ >> band & kBandMultiples[level]) != 0;
    while (band < kMaxPositionCount && !mask_.has_band(band)) band += 2 << level;
    return band < kMaxPositionCount;
  }

 private:
  const BandMask& mask_;
  int level_count_;
  uint64_t folded_mask_ = 0;  // Of the band indexes modulo 64.
};

}  // namespace

Position BandLayout::find_first_position(Position target) const {
  target ^= (target ^ id_prefix_) & ~get_suffix_mask(section_depth_);
  // A subtree inherits the position of its parent if it contains it, and otherwise derives one.
  Position position = derive_position(target, block_bit_count_);
  for (int length = 0;
       (length = std::countl_zero(position ^ target)) < section_depth_ + block_bit_count_;) {
    position = derive_position(target, length + 1);
  }
  return position;
}

BandPosition BandLayout::find_nearest(Position target, const BandMask& mask) const {
  const BandTree tree(mask);
  BandPosition nearest{find_first_position(target)};
  for (int level = 0; level < tree.get_level_count(); ++level) {
    const int other_band = nearest.band | 1 << level;
    const int prefix_length = section_depth_ + block_bit_count_ + level + 1;
    const uint64_t bit = uint64_t{1} << (64 - prefix_length);
    const bool prefers_other_half =
        ((nearest.position ^ target) & bit) != 0 || !tree.has_subtree(nearest.band, level);
    if (prefers_other_half && tree.has_subtree(other_band, level)) {
      nearest = {derive_position(nearest.position ^ bit, prefix_length), other_band};
    }
  }
  return nearest;
}

void BandLayout::append_nearest(AddressRange range, const BandMask& mask,
                                std::vector<BandPosition>& positions) const {
  const BandTree tree(mask);
  const size_t first_index = positions.size();
  positions.push_back({find_first_position(range.first)});
  for (int level = 0; level < tree.get_level_count(); ++level) {
    const int prefix_length = section_depth_ + block_bit_count_ + level + 1;
    const uint64_t bit = uint64_t{1} << (64 - prefix_length);
    const bool spans_both_halves = prefix_length > range.prefix_length;
    for (size_t index = first_index, end_index = positions.size(); index < end_index; ++index) {
      const auto [position, band] = positions[index];
      const bool is_replaced = !tree.has_subtree(band, level) ||
                               (!spans_both_halves && ((position ^ range.first) & bit) != 0);
      if ((!is_replaced && !spans_both_halves) || !tree.has_subtree(band | 1 << level, level))
        continue;
      (is_replaced ? positions[index] : positions.emplace_back()) = {
          derive_position(position ^ bit, prefix_length), band | 1 << level};
    }
  }
}

std::vector<Position> BandLayout::list_positions(const BandMask& mask) const {
  std::vector<Position> positions;
  positions.reserve(static_cast<size_t>(mask.count_bands()) << block_bit_count_);
  for (uint64_t block = 0; block >> block_bit_count_ == 0; ++block) {
    const Position target = std::rotr(block, section_depth_ + block_bit_count_);
    for (int band = 0; band < mask.get_width(); ++band) {
      if (mask.has_band(band))
        positions.push_back(find_nearest(target, BandMask::from_band(band)).position);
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
