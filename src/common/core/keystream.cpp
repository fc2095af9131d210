#include "common/core/keystream.hpp"

#include <openssl/evp.h>

#include <array>
#include <memory>
#include <utility>

#include "common/core/check.hpp"

namespace larkspur {

void apply_keystream(const CipherKey& key, std::string_view input, char* output) {
  static const EVP_CIPHER* const algorithm = EVP_CIPHER_fetch(nullptr, "AES-256-CTR", nullptr);
  constexpr std::array<unsigned char, 16> kCounter{};
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(
      EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  int output_size = 0;
  const bool is_ok =
      EVP_EncryptInit_ex2(context.get(), algorithm, key.bytes.data(), kCounter.data(), nullptr) ==
          1 &&
      EVP_EncryptUpdate(context.get(), reinterpret_cast<unsigned char*>(output), &output_size,
                        get_unsigned_data(input), static_cast<int>(input.size())) == 1;
  check_invariant(is_ok && std::cmp_equal(output_size, input.size()), "OpenSSL computes AES-CTR");
}

Payload apply_keystream(const CipherKey& key, std::string_view input) {
  PayloadBuffer buffer(input.size());
  apply_keystream(key, input, buffer.get_span().data());
  return std::move(buffer).to_payload();
}

}  // namespace larkspur
