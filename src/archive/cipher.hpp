#pragma once

#include <span>
#include <string_view>

#include "core/payload.hpp"
#include "protocol/types.hpp"

// Deterministic encryption. All functions are thread-safe.
namespace larkspur {

using CipherKey = Bytes32<struct CipherKeyTag>;

// The number of different addresses under which one chunk can be stored.
inline constexpr uint8_t kVariantCount = 16;

// Returns HMAC-SHA-256 of `label` under `parent_key`.
CipherKey derive_key(const CipherKey& parent_key, std::string_view label);

// Returns the key of `plaintext`. Without `secret_key`, knowing the plaintext does not reveal it.
CipherKey derive_content_key(const CipherKey& secret_key, std::string_view plaintext);

// Encrypts or decrypts with AES-256-CTR from counter zero, so `key` must encrypt one plaintext
// only. `output` has room for `input`, and may be the same memory.
void apply_keystream(const CipherKey& key, std::string_view input, char* output);
Payload apply_keystream(const CipherKey& key, std::string_view input);

// Converts an encrypted chunk from variant 0 to `variant`, or back.
Payload apply_variant(const Payload& chunk, uint8_t variant);

}  // namespace larkspur
