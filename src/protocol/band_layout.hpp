#pragma once

#include <bit>
#include <vector>

#include "protocol/types.hpp"

namespace larkspur {

// A band has one position in each block of this many slots.
inline constexpr size_t kSlotsPerBlock = 16;

struct BandPosition {
  Position position = 0;
  int band = 0;
};

// The positions of one node at one section depth. Those of a block form an Owen-scrambled van der
// Corput sequence: the first 2^k bands have one position in each 2^k-th of the block. All depths
// scramble the same binary tree, so a split keeps the positions in the node's own half.
class BandLayout {
 public:
  // `slot_count` is a power of two, at least kSlotsPerBlock.
  BandLayout(uint64_t id_prefix, int section_depth, size_t slot_count)
      : id_prefix_(id_prefix),
        section_depth_(section_depth),
        block_bit_count_(std::countr_zero(slot_count / kSlotsPerBlock)) {}

  // Returns the position of the bands in `mask`, which is not 0, that is nearest to `target`.
  BandPosition find_nearest(Position target, uint64_t mask) const;
  // Returns the positions of the bands in `mask`, by block and then by band.
  std::vector<Position> list_positions(uint64_t mask) const;

 private:
  // Returns the first `prefix_length` bits of `prefix`, followed by a hash of them and of the id.
  Position derive_position(Position prefix, int prefix_length) const;

  uint64_t id_prefix_;
  int section_depth_;
  int block_bit_count_;
};

}  // namespace larkspur
