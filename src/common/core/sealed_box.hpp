#pragma once

#include "common/core/result.hpp"
#include "common/core/signature.hpp"

// libsodium's sealed boxes, for the X25519 form of an Ed25519 key. They do not name their sender.
namespace larkspur {

// Returns kInvalidArgument unless `recipient` is a valid Ed25519 key.
Result<std::string> seal_box(const PublicKey& recipient, std::string_view plaintext);
// Returns kCorruptData unless `box` is intact and sealed for `recipient`.
Result<std::string> open_box(const KeyPair& recipient, std::string_view box);

}  // namespace larkspur
