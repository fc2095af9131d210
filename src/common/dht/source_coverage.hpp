#pragma once

#include <bit>
#include <string>

#include "common/protocol/types.hpp"

// A source is a node with chunks of a section whose nodes do not list it. It announces itself to
// the section's directory nodes: those that rank first for the section's first position.
namespace larkspur::dht {

inline constexpr size_t kDirectoryCount = 5;
// Of wire::AnnounceSourceResponse::requested_addresses.
inline constexpr size_t kMaxRequestedAddressCount = 1024;

// Returns the address for which the directories of `position` list all of their sources: the
// position followed by zeros, which no payload hashes to.
inline ChunkAddress make_wildcard_address(Position position) {
  std::string bytes = encode_big_endian(position);
  bytes.resize(ChunkAddress::kSize);
  return ChunkAddress::from_bytes(bytes).value_or(ChunkAddress{});
}

// The addresses at which a source may have chunks.
struct SourceCoverage {
  static constexpr int kPartBitCount = 8;
  static constexpr size_t kPartCount = size_t{1} << kPartBitCount;
  static constexpr size_t kBitmapSize = kPartCount / 8;

  AddressRange get_part(size_t index) const {
    const int prefix_length = range.prefix_length + kPartBitCount;
    return {range.first | std::rotr(Position{index}, prefix_length), prefix_length};
  }
  void add_part(size_t index) {
    part_bitmap.resize(kBitmapSize);
    part_bitmap[index / 8] = static_cast<char>(part_bitmap[index / 8] | 1 << index % 8);
  }
  bool contains(Position position) const {
    const size_t index = position << range.prefix_length >> (64 - kPartBitCount);
    return range.contains(position) &&
           (part_bitmap.empty() || (part_bitmap[index / 8] >> index % 8 & 1) != 0);
  }

  AddressRange range;
  std::string part_bitmap{};  // See wire::AnnounceSourceRequest. It has 0 or kBitmapSize bytes.
};

}  // namespace larkspur::dht
