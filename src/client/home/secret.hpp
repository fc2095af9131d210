#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/archive/cipher.hpp"
#include "common/core/signature.hpp"

namespace larkspur {

inline constexpr std::string_view kRecoveryKeyPrefix = "LARKSPUR-SECRET-";

// All that a filmmaker must keep: every other key derives from it.
struct Secret {
  // The account's first secret. It stays for ever, so equal content keeps its addresses.
  CipherKey key;
  // After `key rotate`: it replaces `key` as the ledger's credential and for new catalog records.
  // Its first byte is the generation.
  std::optional<CipherKey> rotated_key{};

  // Finds the recovery key anywhere in `text`, such as a recovery kit or the JSON of `key export`.
  static Result<Secret> from_text(std::string_view text);
  std::string to_recovery_key() const;
  // The text form of a secret that is not the recovery key of its kit. from_text ignores it.
  std::string to_pending_key() const;
  // Returns the intact pending keys of this account in `text`.
  std::vector<Secret> find_pending_secrets(std::string_view text) const;

  // Returns the number of rotations that led to this secret.
  int get_generation() const { return rotated_key ? rotated_key->bytes[0] : 0; }

  AccountId derive_account_id() const { return {Secret{key}.derive_account_key_pair().public_key}; }
  KeyPair derive_account_key_pair() const;
  CipherKey derive_archive_key() const { return derive_key(key, "archive"); }
  CipherKey derive_catalog_key() const { return derive_key(rotated_key.value_or(key), "catalog"); }
  CipherKey derive_variant_key() const { return derive_key(key, "variants"); }

  bool operator==(const Secret&) const = default;
};

}  // namespace larkspur
