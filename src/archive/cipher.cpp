#include "archive/cipher.hpp"

#include "core/hash.hpp"

namespace larkspur {

CipherKey derive_key(const CipherKey& parent_key, std::string_view label) {
  return {compute_hmac(parent_key.get_view(), label).bytes};
}

CipherKey derive_content_key(const CipherKey& secret_key, std::string_view plaintext) {
  return derive_key(secret_key, compute_sha256({plaintext}).get_view());
}

}  // namespace larkspur
