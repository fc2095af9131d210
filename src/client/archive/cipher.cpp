#include "client/archive/cipher.hpp"

#include "common/core/hash.hpp"

namespace larkspur {

CipherKey derive_key(const CipherKey& parent_key, std::string_view label) {
  return {compute_hmac(parent_key.get_view(), label).bytes};
}

CipherKey derive_content_key(const CipherKey& secret_key, std::string_view plaintext) {
  return derive_key(secret_key, compute_sha256({plaintext}).get_view());
}

Payload apply_mirror(const Payload& chunk) {
  return apply_keystream({compute_sha256({"larkspur mirror"}).bytes}, chunk.get_bytes());
}

Payload apply_parity_key(const CipherKey& stripe_key, size_t row, std::string_view bytes) {
  return apply_keystream(derive_key(stripe_key, encode_big_endian(static_cast<uint8_t>(row))),
                         bytes);
}

}  // namespace larkspur
