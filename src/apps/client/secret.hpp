#pragma once

#include <filesystem>
#include <string>

#include "archive/cipher.hpp"
#include "core/signature.hpp"

namespace larkspur::client_app {

// All that a filmmaker must keep: every other key derives from it.
struct Secret {
  CipherKey key;

  // Finds the recovery key anywhere in `text`, such as a recovery kit or the JSON of `key export`.
  static Result<Secret> from_text(std::string_view text);
  static Result<Secret> from_file(const std::filesystem::path& path);
  std::string to_recovery_key() const;

  KeyPair derive_account_key_pair() const;
  CipherKey derive_archive_key() const { return derive_key(key, "archive"); }
  CipherKey derive_catalog_key() const { return derive_key(key, "catalog"); }
  CipherKey derive_variant_key() const { return derive_key(key, "variants"); }

  bool operator==(const Secret&) const = default;
};

}  // namespace larkspur::client_app
