#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <compare>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

// Byte strings are std::string and std::string_view throughout, as in Protocol Buffers.
namespace larkspur {

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;

std::string encode_hex(std::string_view bytes);
// Accepts either case.
std::optional<std::string> decode_hex(std::string_view text);

// Removes a UTF-8 byte-order mark and surrounding white space from text that a user saved or
// pasted.
std::string_view trim_text(std::string_view text);

inline const unsigned char* get_unsigned_data(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

template <std::unsigned_integral T>
std::string encode_big_endian(T value) {
  static_assert(std::endian::native == std::endian::little);
  const auto bytes = std::bit_cast<std::array<char, sizeof(T)>>(std::byteswap(value));
  return {bytes.data(), bytes.size()};
}

// Reads sizeof(T) bytes at `data`.
template <std::unsigned_integral T>
T decode_big_endian(const void* data) {
  T value;
  std::memcpy(&value, data, sizeof(T));
  return std::byteswap(value);
}

// A 32-byte value. `Tag` makes hashes, keys and ids distinct types.
template <typename Tag>
struct Bytes32 {
  static constexpr size_t kSize = 32;
  std::array<unsigned char, kSize> bytes{};

  static std::optional<Bytes32> from_bytes(std::string_view source) {
    if (source.size() != kSize) return std::nullopt;
    Bytes32 value;
    std::memcpy(value.bytes.data(), source.data(), kSize);
    return value;
  }

  static std::optional<Bytes32> from_hex(std::string_view text) {
    const auto decoded = decode_hex(text);
    return decoded ? from_bytes(*decoded) : std::nullopt;
  }

  std::string_view get_view() const { return {reinterpret_cast<const char*>(bytes.data()), kSize}; }
  std::string to_bytes() const { return std::string(get_view()); }
  std::string to_hex() const { return encode_hex(get_view()); }
  // Returns the first 64 bits, which order values as the whole bytes do.
  uint64_t get_prefix() const { return decode_big_endian<uint64_t>(bytes.data()); }

  auto operator<=>(const Bytes32&) const = default;
};

}  // namespace larkspur

template <typename Tag>
struct std::hash<larkspur::Bytes32<Tag>> {
  size_t operator()(const larkspur::Bytes32<Tag>& value) const noexcept {
    return std::hash<std::string_view>()(value.get_view());
  }
};
