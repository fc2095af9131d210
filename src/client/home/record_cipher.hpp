#pragma once

#include <optional>
#include <string>

#include "client/archive/cipher.hpp"

namespace larkspur {

// The tag authenticates the plaintext and selects its key, as in SIV mode.
class RecordCipher {
 public:
  explicit RecordCipher(const CipherKey& catalog_key)
      : tag_key_(derive_key(catalog_key, "tag")), cipher_key_(derive_key(catalog_key, "cipher")) {}

  std::string encrypt_record(std::string plaintext) const {
    const std::string tag = derive_key(tag_key_, plaintext).to_bytes();
    apply_keystream(derive_key(cipher_key_, tag), plaintext, plaintext.data());
    return tag + plaintext;
  }

  std::optional<std::string> decrypt_record(std::string_view record) const {
    const std::string_view tag = record.substr(0, CipherKey::kSize);
    std::string plaintext(record.substr(tag.size()));
    apply_keystream(derive_key(cipher_key_, tag), plaintext, plaintext.data());
    if (derive_key(tag_key_, plaintext).get_view() != tag) return std::nullopt;
    return plaintext;
  }

 private:
  CipherKey tag_key_;
  CipherKey cipher_key_;
};

// Returns the cipher of a wire::PaymentLabel.
inline RecordCipher make_label_cipher(const CipherKey& catalog_key) {
  return RecordCipher(derive_key(catalog_key, "payment labels"));
}

}  // namespace larkspur
