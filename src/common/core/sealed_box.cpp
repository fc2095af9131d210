#include "common/core/sealed_box.hpp"

#include <sodium.h>

namespace larkspur {
namespace {

using BoxKey = std::array<unsigned char, crypto_box_PUBLICKEYBYTES>;

bool convert_public_key(const PublicKey& key, BoxKey& output) {
  return sodium_init() >= 0 &&
         crypto_sign_ed25519_pk_to_curve25519(output.data(), key.bytes.data()) == 0;
}

}  // namespace

Result<std::string> seal_box(const PublicKey& recipient, std::string_view plaintext) {
  BoxKey public_key{};
  std::string box(plaintext.size() + crypto_box_SEALBYTES, '\0');
  if (convert_public_key(recipient, public_key) &&
      crypto_box_seal(reinterpret_cast<unsigned char*>(box.data()), get_unsigned_data(plaintext),
                      plaintext.size(), public_key.data()) == 0) {
    return box;
  }
  return make_error(ErrorCode::kInvalidArgument, "{} is no Ed25519 key", recipient.to_hex());
}

Result<std::string> open_box(const KeyPair& recipient, std::string_view box) {
  const std::string signing_key = recipient.seed.to_bytes() + recipient.public_key.to_bytes();
  BoxKey public_key{};
  BoxKey secret_key{};
  std::string plaintext(box.size() - std::min<size_t>(box.size(), crypto_box_SEALBYTES), '\0');
  if (convert_public_key(recipient.public_key, public_key) &&
      crypto_sign_ed25519_sk_to_curve25519(secret_key.data(), get_unsigned_data(signing_key)) ==
          0 &&
      crypto_box_seal_open(reinterpret_cast<unsigned char*>(plaintext.data()),
                           get_unsigned_data(box), box.size(), public_key.data(),
                           secret_key.data()) == 0) {
    return plaintext;
  }
  return make_error(ErrorCode::kCorruptData, "the box is damaged, or sealed for another key");
}

}  // namespace larkspur
