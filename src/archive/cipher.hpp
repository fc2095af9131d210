#pragma once

#include <span>
#include <string_view>

#include "core/keystream.hpp"
#include "protocol/variant.hpp"

// Deterministic encryption. All functions are thread-safe.
namespace larkspur {

// Returns HMAC-SHA-256 of `label` under `parent_key`.
CipherKey derive_key(const CipherKey& parent_key, std::string_view label);

// Returns the key of `plaintext`. Without `secret_key`, knowing the plaintext does not reveal it.
CipherKey derive_content_key(const CipherKey& secret_key, std::string_view plaintext);

}  // namespace larkspur
