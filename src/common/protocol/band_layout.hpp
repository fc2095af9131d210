#pragma once

#include <bit>
#include <vector>

#include "common/protocol/band_mask.hpp"
#include "common/protocol/types.hpp"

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
  BandPosition find_nearest(Position target, const BandMask& mask) const;
  // Appends each position that find_nearest returns for an address of `range`, which lies in a
  // block.
  void append_nearest(AddressRange range, const BandMask& mask,
                      std::vector<BandPosition>& positions) const;
  // Returns the positions of the bands in `mask`, by block and then by band.
  std::vector<Position> list_positions(const BandMask& mask) const;

 private:
  // Returns the position of band 0 in the block that is nearest to `target`.
  Position find_first_position(Position target) const;
  // Returns the first `prefix_length` bits of `prefix`, followed by a hash of them and of the id.
  Position derive_position(Position prefix, int prefix_length) const;

  uint64_t id_prefix_;
  int section_depth_;
  int block_bit_count_;
};

}  // namespace larkspur
