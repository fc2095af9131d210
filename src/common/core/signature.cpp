#include "common/core/signature.hpp"

#include <sodium.h>

#include "common/core/check.hpp"

namespace larkspur {
namespace {

class Ed25519Scheme final : public SignatureScheme {
 public:
  Ed25519Scheme() { check_invariant(sodium_init() >= 0, "libsodium initializes"); }

  KeyPair derive_key_pair(const KeySeed& seed) const override {
    KeyPair key_pair{.seed = seed};
    std::array<unsigned char, crypto_sign_SECRETKEYBYTES> secret_key{};
    crypto_sign_seed_keypair(key_pair.public_key.bytes.data(), secret_key.data(),
                             seed.bytes.data());
    return key_pair;
  }

  std::string sign_message(const KeyPair& key_pair, std::string_view message) const override {
    // libsodium's secret key is the seed followed by the public key.
    const std::string secret_key = key_pair.seed.to_bytes() + key_pair.public_key.to_bytes();
    std::string signature(crypto_sign_BYTES, '\0');
    crypto_sign_detached(reinterpret_cast<unsigned char*>(signature.data()), nullptr,
                         get_unsigned_data(message), message.size(), get_unsigned_data(secret_key));
    return signature;
  }

  bool verify_signature(const PublicKey& key, std::string_view message,
                        std::string_view signature) const override {
    return signature.size() == crypto_sign_BYTES &&
           crypto_sign_verify_detached(get_unsigned_data(signature), get_unsigned_data(message),
                                       message.size(), key.bytes.data()) == 0;
  }
};

}  // namespace

const SignatureScheme& get_ed25519_scheme() {
  static const Ed25519Scheme scheme;
  return scheme;
}

}  // namespace larkspur
