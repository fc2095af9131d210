#pragma once

#include <functional>

#include "common/core/payload.hpp"
#include "common/protocol/types.hpp"

// A variant is another encoding of a chunk. It has another address, and so another close group.
namespace larkspur {

inline constexpr uint8_t kVariantCount = 255;

struct ChunkReference {
  ChunkAddress address;
  uint8_t variant = 0;
  auto operator<=>(const ChunkReference&) const = default;
};

// Receives the variant under which a chunk is paid. No later upload can choose another one.
using ReferenceCallback = std::function<void(const ChunkReference&)>;

// Converts an encrypted chunk from variant 0 to `variant`, or back. Thread-safe.
Payload apply_variant(const Payload& chunk, uint8_t variant);

}  // namespace larkspur
