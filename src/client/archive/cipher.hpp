#pragma once

#include <span>
#include <string_view>

#include "common/core/keystream.hpp"
#include "common/protocol/variant.hpp"

// Deterministic encryption. All functions are thread-safe.
namespace larkspur {

// Returns HMAC-SHA-256 of `label` under `parent_key`.
CipherKey derive_key(const CipherKey& parent_key, std::string_view label);

// Returns the key of `plaintext`. Without `secret_key`, knowing the plaintext does not reveal it.
CipherKey derive_content_key(const CipherKey& secret_key, std::string_view plaintext);

// Converts variant 0 of a manifest chunk to variant 0 of its mirror, or back.
Payload apply_mirror(const Payload& chunk);
// Converts a row of parity to variant 0 of its chunk, or back. Unencrypted, the parity of a short
// stripe could be a data chunk, with the same holders.
Payload apply_parity_key(const CipherKey& stripe_key, size_t row, std::string_view bytes);

}  // namespace larkspur
