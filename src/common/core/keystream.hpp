#pragma once

#include <string_view>

#include "common/core/bytes.hpp"
#include "common/core/payload.hpp"

namespace larkspur {

using CipherKey = Bytes32<struct CipherKeyTag>;

// Encrypts or decrypts with AES-256-CTR from counter zero, so `key` must encrypt one plaintext
// only. `output` has room for `input`, and may be the same memory. Thread-safe.
void apply_keystream(const CipherKey& key, std::string_view input, char* output);
Payload apply_keystream(const CipherKey& key, std::string_view input);

}  // namespace larkspur
