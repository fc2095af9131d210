#include "placement/key_pattern.hpp"

#include <algorithm>

namespace larkspur::placement {
namespace {

// Returns the number of free bits above the lowest fixed bit.
int count_gap_bits(uint64_t mask) { return 64 - std::countr_zero(mask) - std::popcount(mask); }

void append_difference(KeyPattern pattern, std::span<const KeyPattern> excluded,
                       std::vector<KeyPattern>& difference) {
  std::vector<KeyPattern> overlapping;
  uint64_t deciding_bits = 0;
  for (const KeyPattern other : excluded) {
    if (other.contains(pattern)) return;
    if (!other.intersects(pattern)) continue;
    overlapping.push_back(other);
    deciding_bits |= other.mask & ~pattern.mask;
  }
  if (overlapping.empty()) {
    difference.push_back(pattern);
    return;
  }
  for (const bool is_set : {false, true}) {
    append_difference(pattern.fix_bit(std::bit_floor(deciding_bits), is_set), overlapping,
                      difference);
  }
}

}  // namespace

uint64_t KeyPattern::get_range_count() const { return uint64_t{1} << count_gap_bits(mask); }

std::vector<AddressRange> KeyPattern::to_ranges() const {
  std::vector<AddressRange> ranges;
  for (const KeyPattern part : split(count_gap_bits(mask))) {
    ranges.push_back(part.get_enclosing_range());
  }
  return ranges;
}

std::vector<KeyPattern> KeyPattern::split(int bit_count) const {
  std::vector<KeyPattern> parts{*this};
  for (; bit_count > 0 && ~parts.front().mask != 0; --bit_count) {
    const uint64_t bit = std::bit_floor(~parts.front().mask);
    std::vector<KeyPattern> halves;
    for (const KeyPattern part : parts) {
      halves.push_back(part.fix_bit(bit, false));
      halves.push_back(part.fix_bit(bit, true));
    }
    parts = std::move(halves);
  }
  return parts;
}

std::vector<KeyPattern> subtract_patterns(KeyPattern pattern,
                                          std::span<const KeyPattern> excluded) {
  std::vector<KeyPattern> difference;
  append_difference(pattern, excluded, difference);
  return difference;
}

}  // namespace larkspur::placement
