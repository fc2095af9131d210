#include "common/rpc/address_scope.hpp"

#include <algorithm>
#include <span>

#include "common/core/bytes.hpp"

namespace larkspur {
namespace {

struct Block {
  uint32_t first_bits;
  int prefix_length;
  AddressScope scope;
};

constexpr auto kV4Blocks = std::to_array<Block>({
    {0x00000000, 8, AddressScope::kHost},      // 0.0.0.0/8
    {0x7f000000, 8, AddressScope::kHost},      // 127.0.0.0/8
    {0xa9fe0000, 16, AddressScope::kHost},     // Link-local
    {0x0a000000, 8, AddressScope::kPrivate},   // 10.0.0.0/8
    {0x64400000, 10, AddressScope::kPrivate},  // 100.64.0.0/10
    {0xac100000, 12, AddressScope::kPrivate},  // 172.16.0.0/12
    {0xc0000000, 24, AddressScope::kPrivate},  // 192.0.0.0/24
    {0xc0a80000, 16, AddressScope::kPrivate},  // 192.168.0.0/16
    {0xc6120000, 15, AddressScope::kPrivate},  // 198.18.0.0/15
    {0xe0000000, 3, AddressScope::kPrivate},   // Multicast and reserved
    {0, 0, AddressScope::kGlobal},
});

constexpr auto kV6Blocks = std::to_array<Block>({
    {0x00000000, 8, AddressScope::kHost},    // Loopback and embedded IPv4
    {0xfe800000, 10, AddressScope::kHost},   // Link-local
    {0x20000000, 3, AddressScope::kGlobal},  // 2000::/3
    {0, 0, AddressScope::kPrivate},
});

}  // namespace

AddressScope get_address_scope(const IpAddress& address) {
  const bool is_v4 = address.is_v4();
  const uint64_t bits = decode_big_endian<uint32_t>(&address.bytes.at(is_v4 ? 12 : 0));
  const auto blocks = is_v4 ? std::span<const Block>(kV4Blocks) : kV6Blocks;
  const auto contains_address = [&](const Block& block) {
    return (bits ^ block.first_bits) >> (32 - block.prefix_length) == 0;
  };
  return std::ranges::find_if(blocks, contains_address)->scope;
}

}  // namespace larkspur
