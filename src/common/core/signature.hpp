#pragma once

#include <string>
#include <string_view>

#include "common/core/bytes.hpp"

namespace larkspur {

using PublicKey = Bytes32<struct PublicKeyTag>;
using KeySeed = Bytes32<struct KeySeedTag>;

struct KeyPair {
  KeySeed seed;
  PublicKey public_key;
};

// All methods are thread-safe. The simulator substitutes a cheap scheme.
class SignatureScheme {
 public:
  virtual ~SignatureScheme() = default;
  virtual KeyPair derive_key_pair(const KeySeed& seed) const = 0;
  virtual std::string sign_message(const KeyPair& key_pair, std::string_view message) const = 0;
  virtual bool verify_signature(const PublicKey& key, std::string_view message,
                                std::string_view signature) const = 0;
};

const SignatureScheme& get_ed25519_scheme();

}  // namespace larkspur
