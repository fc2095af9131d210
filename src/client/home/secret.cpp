#include "client/home/secret.hpp"

#include "client/archive/word_codec.hpp"
#include "client/home/pasted_text.hpp"

namespace larkspur {
namespace {

constexpr WordCodec kCodec{"recovery key",
                           kRecoveryKeyPrefix,
                           {CipherKey::kSize, 2 * CipherKey::kSize},
                           ErrorCode::kInvalidRecoveryKey};
constexpr std::string_view kPendingKeyPrefix = "LARKSPUR-PENDING-";
constexpr size_t kMaxKeyLength = 128;

// Decodes the recovery key at the start of `text`.
Result<Secret> decode_recovery_key(std::string_view text) {
  const bool is_rotated = text.substr(kCodec.prefix.size()).starts_with('2');
  const Secret prototype{.rotated_key = is_rotated ? std::optional(CipherKey()) : std::nullopt};
  ASSIGN_OR_RETURN(const std::string bytes,
                   kCodec.decode(text.substr(0, prototype.to_recovery_key().size())));
  return Secret{*CipherKey::from_bytes(bytes.substr(0, CipherKey::kSize)),
                CipherKey::from_bytes(bytes.substr(CipherKey::kSize))};
}

}  // namespace

Result<Secret> Secret::from_text(std::string_view text) {
  const std::string line = unwrap_lines(text);
  std::optional<Secret> secret;
  for (size_t start = line.find(kCodec.prefix); start != line.npos;
       start = line.find(kCodec.prefix, start + 1)) {
    ASSIGN_OR_RETURN(const Secret found, decode_recovery_key(std::string_view(line).substr(start)));
    if (secret.value_or(found) != found) {
      return make_error(kCodec.error_code, "there are two different recovery keys; keep only one");
    }
    secret = found;
  }
  if (secret) return *secret;
  return make_error(kCodec.error_code,
                    "no word starts with '{}'; the file must be plain text in ASCII or UTF-8",
                    kCodec.prefix);
}

std::vector<Secret> Secret::find_pending_secrets(std::string_view text) const {
  const std::string line = unwrap_lines(text);
  std::vector<Secret> secrets;
  for (size_t start = line.find(kPendingKeyPrefix); start != line.npos;
       start = line.find(kPendingKeyPrefix, start + 1)) {
    const auto found = decode_recovery_key(
        std::string(kCodec.prefix) + line.substr(start + kPendingKeyPrefix.size(), kMaxKeyLength));
    if (found && found->key == key) secrets.push_back(*found);
  }
  return secrets;
}

std::string Secret::to_pending_key() const {
  return to_recovery_key().replace(0, kCodec.prefix.size(), kPendingKeyPrefix);
}

std::string Secret::to_recovery_key() const {
  return kCodec.encode(key.to_bytes() + (rotated_key ? rotated_key->to_bytes() : ""));
}

KeyPair Secret::derive_account_key_pair() const {
  return get_ed25519_scheme().derive_key_pair(
      {derive_key(rotated_key.value_or(key), "account").bytes});
}

}  // namespace larkspur
