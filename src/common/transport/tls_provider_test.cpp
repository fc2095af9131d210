#include "common/transport/tls_provider.hpp"

#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include "common/transport/tls_context.hpp"

namespace larkspur::transport {
namespace {

using KeyPointer = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using DigestPointer = std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)>;

KeyPair make_key_pair(unsigned char seed_byte) {
  return get_ed25519_scheme().derive_key_pair({{seed_byte}});
}

KeyPointer make_openssl_key(const KeyPair& key_pair) {
  return {EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, key_pair.seed.bytes.data(),
                                       KeySeed::kSize),
          EVP_PKEY_free};
}

std::vector<unsigned char> sign_message(OSSL_LIB_CTX* library, std::string_view message) {
  const KeyPointer key = make_openssl_key(make_key_pair(1));
  const DigestPointer digest(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  std::vector<unsigned char> signature(64);
  size_t size = signature.size();
  EXPECT_EQ(
      EVP_DigestSignInit_ex(digest.get(), nullptr, nullptr, library, nullptr, key.get(), nullptr),
      1);
  EXPECT_EQ(EVP_DigestSign(digest.get(), signature.data(), &size, get_unsigned_data(message),
                           message.size()),
            1);
  return signature;
}

// Runs a handshake in memory in which `role` presents a certificate for `claimed_key_pair`, while
// it signs with key pair 1. Returns the key that the other side has authenticated.
Result<PublicKey> authenticate_peer(TlsRole role, const KeyPair& claimed_key_pair) {
  const TlsContext claimant_context(make_key_pair(1), {}, {});
  const TlsContext verifier_context(make_key_pair(2), {}, {});
  const SslPointer claimant = claimant_context.create_session(role);
  const SslPointer verifier = verifier_context.create_session(
      role == TlsRole::kDialler ? TlsRole::kListener : TlsRole::kDialler);
  const KeyPointer claimed_key = make_openssl_key(claimed_key_pair);
  X509* certificate = SSL_get_certificate(claimant.get());
  EXPECT_EQ(X509_set_pubkey(certificate, claimed_key.get()), 1);
  EXPECT_GT(X509_sign(certificate, claimed_key.get(), nullptr), 0);

  BIO* claimant_bio = nullptr;
  BIO* verifier_bio = nullptr;
  EXPECT_EQ(BIO_new_bio_pair(&claimant_bio, 0, &verifier_bio, 0), 1);
  SSL_set_bio(claimant.get(), claimant_bio, claimant_bio);
  SSL_set_bio(verifier.get(), verifier_bio, verifier_bio);
  for (int flight = 0; flight < 3; ++flight) {
    SSL_do_handshake(claimant.get());
    const int status = SSL_do_handshake(verifier.get());
    if (status == 1) return verifier_context.get_peer_key(verifier.get());
    if (SSL_get_error(verifier.get(), status) != SSL_ERROR_WANT_READ) break;
  }
  return verifier_context.take_error();
}

TEST(TlsProviderTest, SignsAsOpenSslDoes) {
  EXPECT_EQ(sign_message(get_tls_library_context(), "message"), sign_message(nullptr, "message"));
}

TEST(TlsProviderTest, AuthenticatesOnlyTheHolderOfTheCertifiedKey) {
  for (const TlsRole role : {TlsRole::kDialler, TlsRole::kListener}) {
    EXPECT_EQ(authenticate_peer(role, make_key_pair(1)), make_key_pair(1).public_key);
    const Result<PublicKey> mismatched = authenticate_peer(role, make_key_pair(3));
    ASSERT_FALSE(mismatched);
    EXPECT_EQ(mismatched.error().message, "TLS failed (bad signature)");
  }
}

}  // namespace
}  // namespace larkspur::transport
