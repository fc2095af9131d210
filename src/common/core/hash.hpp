#pragma once

#include <initializer_list>
#include <string_view>

#include "common/core/bytes.hpp"
#include "common/core/result.hpp"

namespace larkspur {

using Digest = Bytes32<struct DigestTag>;

// Returns the SHA-256 of the concatenation of `parts`. Thread-safe.
Digest compute_sha256(std::initializer_list<std::string_view> parts);

// Returns HMAC-SHA-256 of `message` under `key`. Thread-safe.
Digest compute_hmac(std::string_view key, std::string_view message);

// Fails if openssl.cnf disables the algorithm, in which case the functions above would abort.
Result<> check_sha256_available();

}  // namespace larkspur
