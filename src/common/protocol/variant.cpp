#include "common/protocol/variant.hpp"

#include "common/core/hash.hpp"
#include "common/core/keystream.hpp"

namespace larkspur {

Payload apply_variant(const Payload& chunk, uint8_t variant) {
  if (variant == 0) return chunk;
  // This layer only changes the address. Its key can be public, because its input is ciphertext.
  const Digest key = compute_sha256({"larkspur variant", encode_big_endian(variant)});
  Payload converted = apply_keystream({key.bytes}, chunk.get_bytes());
  if (converted.get_size() == chunk.get_size()) return converted;
  return Payload::make_size_only(converted.get_bytes(), chunk.get_size());
}

}  // namespace larkspur
