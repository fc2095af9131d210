#include "apps/client/secret.hpp"

#include "archive/word_codec.hpp"
#include "core/file.hpp"

namespace larkspur::client_app {
namespace {

constexpr WordCodec kCodec{"recovery key", "LARKSPUR-SECRET-", CipherKey::kSize,
                           ErrorCode::kInvalidRecoveryKey};
constexpr size_t kMaxFileSize = 2 * kMiB;

}  // namespace

Result<Secret> Secret::from_text(std::string_view text) {
  const size_t start = text.find(kCodec.prefix);
  if (start == text.npos) {
    return make_error(kCodec.error_code,
                      "no word starts with '{}'; the file must be plain text in ASCII or UTF-8",
                      kCodec.prefix);
  }
  text.remove_prefix(start);
  constexpr std::string_view kWordCharacters =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
  const std::string_view word = text.substr(0, text.find_first_not_of(kWordCharacters));
  ASSIGN_OR_RETURN(const std::string bytes, kCodec.decode(word));
  const Secret secret{*CipherKey::from_bytes(bytes)};
  if (const auto other = from_text(text.substr(word.size(), kKiB)); other && *other != secret) {
    return make_error(kCodec.error_code, "there are two different recovery keys; keep only one");
  }
  return secret;
}

Result<Secret> Secret::from_file(const std::filesystem::path& path) {
  // The message omits the path, which would disclose a key that was given in its place.
  if (path.native().contains(kCodec.prefix)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "expected the path of a file that holds the recovery key, not the key itself");
  }
  ASSIGN_OR_RETURN(const std::string text, read_file(path, kMaxFileSize));
  auto secret = from_text(text);
  if (secret) return secret;
  return make_error(secret.error().code, "'{}': {}", path.string(), secret.error().message);
}

std::string Secret::to_recovery_key() const { return kCodec.encode(key.get_view()); }

KeyPair Secret::derive_account_key_pair() const {
  return get_ed25519_scheme().derive_key_pair({derive_key(key, "account").bytes});
}

}  // namespace larkspur::client_app
