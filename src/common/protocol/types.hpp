#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/core/bytes.hpp"
#include "common/core/result.hpp"
#include "common/core/signature.hpp"

namespace larkspur {

using NetworkId = Bytes32<struct NetworkIdTag>;
using NodeId = Bytes32<struct NodeIdTag>;
using ChunkAddress = Bytes32<struct ChunkAddressTag>;

// A point in the key space: the first 64 bits of a chunk address or of a node's position hash.
using Position = uint64_t;

inline constexpr size_t kMaxChunkSize = kMiB;

// Returns the SHA-256 of `stored_bytes`.
ChunkAddress compute_chunk_address(std::string_view stored_bytes);

// Converts a message field to an id, or returns kProtocolError that names `field_name`.
template <typename Id>
Result<Id> parse_id(std::string_view bytes, std::string_view field_name) {
  if (const auto id = Id::from_bytes(bytes)) return *id;
  return make_error(ErrorCode::kProtocolError, "{} has {} bytes, expected {}", field_name,
                    bytes.size(), Id::kSize);
}

// Money, in the smallest unit.
struct Amount {
  int64_t value = 0;

  auto operator<=>(const Amount&) const = default;
  Amount operator+(Amount other) const { return {value + other.value}; }
  Amount operator-(Amount other) const { return {value - other.value}; }
  Amount& operator+=(Amount other) { return *this = *this + other; }
  Amount& operator-=(Amount other) { return *this = *this - other; }
};

// An account is identified by its owner's public key.
struct AccountId {
  PublicKey key;

  // The text form is the key followed by the first 4 bytes of its SHA-256, in hex.
  static Result<AccountId> from_text(std::string_view text);
  std::string to_text() const;
  auto operator<=>(const AccountId&) const = default;
};

// The positions that share their first `prefix_length` bits with `first`.
struct AddressRange {
  Position first = 0;  // Its bits after the prefix are zero.
  int prefix_length = 0;

  static AddressRange from_prefix(Position position, int prefix_length) {
    return {position & ~AddressRange{0, prefix_length}.get_last(), prefix_length};
  }
  Position get_last() const {
    return prefix_length == 64 ? first : first | ~Position{0} >> prefix_length;
  }
  bool contains(Position position) const { return first <= position && position <= get_last(); }
  // Returns the lower (0) or upper (1) half. `prefix_length` must be below 64.
  AddressRange get_half(unsigned bit) const {
    return {first | Position{bit} << (63 - prefix_length), prefix_length + 1};
  }
  auto operator<=>(const AddressRange&) const = default;
};

}  // namespace larkspur
