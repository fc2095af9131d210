#pragma once

#include <bit>
#include <span>
#include <vector>

#include "protocol/types.hpp"

namespace larkspur::placement {

// The positions whose bits under `mask` equal `value`.
//
// Prefix ranges cannot describe XOR groups: of two nodes whose positions first differ in bit 40,
// the nearer one alternates with bit 40 of the address, across millions of ranges.
struct KeyPattern {
  uint64_t mask = 0;
  uint64_t value = 0;  // Zero outside `mask`.

  static KeyPattern from_range(AddressRange range) {
    return {~(range.first ^ range.get_last()), range.first};
  }

  bool matches(Position position) const { return (position & mask) == value; }
  bool intersects(KeyPattern other) const {
    return ((value ^ other.value) & mask & other.mask) == 0;
  }
  bool contains(KeyPattern other) const { return (mask & ~other.mask) == 0 && intersects(other); }
  // Returns the half in which the free bit `bit`, a power of two, has the value `is_set`.
  KeyPattern fix_bit(uint64_t bit, bool is_set) const {
    return {mask | bit, is_set ? value | bit : value};
  }

  AddressRange get_enclosing_range() const {
    return AddressRange::from_prefix(value, std::countl_one(mask));
  }
  // Returns the number of ranges that to_ranges returns.
  uint64_t get_range_count() const;
  std::vector<AddressRange> to_ranges() const;
  // Returns the patterns that fix the `bit_count` highest free bits, or all if fewer are free.
  std::vector<KeyPattern> split(int bit_count) const;

  auto operator<=>(const KeyPattern&) const = default;
};

// Returns disjoint patterns for the positions of `pattern` that match none of `excluded`.
std::vector<KeyPattern> subtract_patterns(KeyPattern pattern, std::span<const KeyPattern> excluded);

}  // namespace larkspur::placement
