#include "common/core/hash.hpp"

#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <memory>

#include "common/core/check.hpp"

namespace larkspur {
namespace {

// An explicit fetch avoids the locked provider search that EVP_sha256() causes on every use.
const EVP_MD* get_sha256() {
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  return algorithm;
}

}  // namespace

Result<> check_sha256_available() {
  if (get_sha256() != nullptr) return {};
  return make_error(ErrorCode::kInternal,
                    "this system's OpenSSL configuration provides no SHA-256; enable its default "
                    "provider, or set OPENSSL_CONF=/dev/null for this program");
}

Digest compute_sha256(std::initializer_list<std::string_view> parts) {
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(),
                                                                        EVP_MD_CTX_free);
  Digest digest;
  bool is_ok = EVP_DigestInit_ex(context.get(), get_sha256(), nullptr) == 1;
  for (const std::string_view part : parts) {
    is_ok = is_ok && EVP_DigestUpdate(context.get(), part.data(), part.size()) == 1;
  }
  check_invariant(is_ok && EVP_DigestFinal_ex(context.get(), digest.bytes.data(), nullptr) == 1,
                  "OpenSSL computes SHA-256");
  return digest;
}

Digest compute_hmac(std::string_view key, std::string_view message) {
  Digest digest;
  check_invariant(
      HMAC(get_sha256(), key.data(), static_cast<int>(key.size()), get_unsigned_data(message),
           message.size(), digest.bytes.data(), nullptr) != nullptr,
      "OpenSSL computes HMAC-SHA-256");
  return digest;
}

}  // namespace larkspur
