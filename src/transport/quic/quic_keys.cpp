#include "quic_keys.hpp"

#include <openssl/evp.h>
#include <openssl/rand.h>

#include "core/check.hpp"

namespace larkspur::transport {
namespace {

constexpr size_t kTagSize = 16;
constexpr size_t kIvSize = 12;
constexpr ngtcp2_crypto_ctx kCryptoContext{.aead{.max_overhead = kTagSize},
                                           .max_encryption = uint64_t{1} << 23,
                                           .max_decryption_failure = uint64_t{1} << 52};

EVP_CIPHER_CTX* create_cipher(const EVP_CIPHER* algorithm, const Digest& key) {
  EVP_CIPHER_CTX* cipher = EVP_CIPHER_CTX_new();
  check_invariant(EVP_EncryptInit_ex2(cipher, algorithm, key.bytes.data(), nullptr, nullptr) == 1,
                  "OpenSSL accepts an AES key");
  return cipher;
}

ngtcp2_crypto_aead_ctx create_aead(const Digest& secret) {
  static const EVP_CIPHER* const kAlgorithm = EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr);
  return {create_cipher(kAlgorithm, compute_hmac(secret.get_view(), "key"))};
}

// The keys of one sender at one level. ngtcp2 owns the ciphers once they are installed.
struct PacketKeys {
  PacketKeys(const Digest& channel_secret, ngtcp2_encryption_level level, bool is_server)
      : secret(compute_hmac(channel_secret.get_view(),
                            fmt::format("{} {}", static_cast<int>(level), is_server))),
        iv(compute_hmac(secret.get_view(), "iv")),
        aead(create_aead(secret)) {
    static const EVP_CIPHER* const kAlgorithm = EVP_CIPHER_fetch(nullptr, "AES-128-ECB", nullptr);
    header.native_handle = create_cipher(kAlgorithm, compute_hmac(secret.get_view(), "header"));
  }

  Digest secret;
  Digest iv;
  ngtcp2_crypto_aead_ctx aead;
  ngtcp2_crypto_cipher_ctx header{};
};

template <bool kEncrypts>
int apply_aead(uint8_t* output, const ngtcp2_crypto_aead* /*aead*/,
               const ngtcp2_crypto_aead_ctx* context, const uint8_t* input, size_t input_size,
               const uint8_t* nonce, size_t /*nonce_size*/, const uint8_t* header,
               size_t header_size) {
  if (!kEncrypts && input_size < kTagSize) return NGTCP2_ERR_DECRYPT;
  auto* cipher = static_cast<EVP_CIPHER_CTX*>(context->native_handle);
  const size_t text_size = kEncrypts ? input_size : input_size - kTagSize;
  int size = 0;
  const bool is_ok =
      EVP_CipherInit_ex2(cipher, nullptr, nullptr, nonce, kEncrypts, nullptr) == 1 &&
      (kEncrypts || EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_SET_TAG, kTagSize,
                                        const_cast<uint8_t*>(input + text_size)) == 1) &&
      EVP_CipherUpdate(cipher, nullptr, &size, header, static_cast<int>(header_size)) == 1 &&
      EVP_CipherUpdate(cipher, output, &size, input, static_cast<int>(text_size)) == 1 &&
      EVP_CipherFinal_ex(cipher, output + text_size, &size) == 1 &&
      (!kEncrypts ||
       EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_GET_TAG, kTagSize, output + text_size) == 1);
  if (is_ok) return 0;
  return kEncrypts ? NGTCP2_ERR_CALLBACK_FAILURE : NGTCP2_ERR_DECRYPT;
}

int compute_header_mask(uint8_t* output, const ngtcp2_crypto_cipher* /*algorithm*/,
                        const ngtcp2_crypto_cipher_ctx* context, const uint8_t* sample) {
  int size = 0;
  return EVP_EncryptUpdate(static_cast<EVP_CIPHER_CTX*>(context->native_handle), output, &size,
                           sample, NGTCP2_HP_SAMPLELEN) == 1
             ? 0
             : NGTCP2_ERR_CALLBACK_FAILURE;
}

void derive_next_key(const uint8_t* secret, uint8_t* next_secret, ngtcp2_crypto_aead_ctx* aead,
                     uint8_t* iv) {
  const Digest next = compute_hmac({reinterpret_cast<const char*>(secret), Digest::kSize}, "next");
  std::ranges::copy(next.bytes, next_secret);
  std::copy_n(compute_hmac(next.get_view(), "iv").bytes.begin(), kIvSize, iv);
  *aead = create_aead(next);
}

int send_parameters(ngtcp2_conn* connection, ngtcp2_encryption_level level) {
  std::array<uint8_t, 256> buffer{};
  const ngtcp2_ssize size =
      ngtcp2_conn_encode_local_transport_params(connection, buffer.data(), buffer.size());
  if (size < 0) return static_cast<int>(size);
  return ngtcp2_conn_submit_crypto_data(connection, level, buffer.data(), size);
}

int send_marker(ngtcp2_conn* connection, ngtcp2_encryption_level level) {
  const uint8_t marker = 0;
  return ngtcp2_conn_submit_crypto_data(connection, level, &marker, 1);
}

int install_keys(ngtcp2_conn* connection, const Digest& secret, ngtcp2_encryption_level level) {
  const bool is_server = ngtcp2_conn_is_server(connection) != 0;
  const PacketKeys own(secret, level, is_server);
  const PacketKeys peer(secret, level, !is_server);
  if (level == NGTCP2_ENCRYPTION_LEVEL_INITIAL) {
    ngtcp2_conn_set_initial_crypto_ctx(connection, &kCryptoContext);
    return ngtcp2_conn_install_initial_key(connection, &peer.aead, peer.iv.bytes.data(),
                                           &peer.header, &own.aead, own.iv.bytes.data(),
                                           &own.header, kIvSize);
  }
  if (level == NGTCP2_ENCRYPTION_LEVEL_HANDSHAKE) {
    ngtcp2_conn_set_crypto_ctx(connection, &kCryptoContext);
    return std::min({ngtcp2_conn_install_rx_handshake_key(
                         connection, &peer.aead, peer.iv.bytes.data(), kIvSize, &peer.header),
                     ngtcp2_conn_install_tx_handshake_key(
                         connection, &own.aead, own.iv.bytes.data(), kIvSize, &own.header)});
  }
  return std::min(
      {ngtcp2_conn_install_rx_key(connection, peer.secret.bytes.data(), Digest::kSize, &peer.aead,
                                  peer.iv.bytes.data(), kIvSize, &peer.header),
       ngtcp2_conn_install_tx_key(connection, own.secret.bytes.data(), Digest::kSize, &own.aead,
                                  own.iv.bytes.data(), kIvSize, &own.header)});
}

}  // namespace

void set_crypto_callbacks(ngtcp2_callbacks& callbacks) {
  callbacks.encrypt = apply_aead<true>;
  callbacks.decrypt = apply_aead<false>;
  callbacks.hp_mask = compute_header_mask;
  callbacks.update_key =
      [](ngtcp2_conn*, uint8_t* peer_secret, uint8_t* own_secret, ngtcp2_crypto_aead_ctx* peer_aead,
         uint8_t* peer_iv, ngtcp2_crypto_aead_ctx* own_aead, uint8_t* own_iv,
         const uint8_t* current_peer_secret, const uint8_t* current_own_secret, size_t, void*) {
        derive_next_key(current_peer_secret, peer_secret, peer_aead, peer_iv);
        derive_next_key(current_own_secret, own_secret, own_aead, own_iv);
        return 0;
      };
  const auto free_cipher = [](ngtcp2_conn*, auto* context, void*) {
    EVP_CIPHER_CTX_free(static_cast<EVP_CIPHER_CTX*>(context->native_handle));
  };
  callbacks.delete_crypto_aead_ctx = free_cipher;
  callbacks.delete_crypto_cipher_ctx = free_cipher;
  callbacks.rand = [](uint8_t* output, size_t size, const ngtcp2_rand_ctx*) {
    RAND_bytes(output, static_cast<int>(size));
  };
  callbacks.get_path_challenge_data = [](ngtcp2_conn*, uint8_t* output, void*) {
    return RAND_bytes(output, NGTCP2_PATH_CHALLENGE_DATALEN) == 1 ? 0 : NGTCP2_ERR_CALLBACK_FAILURE;
  };
  callbacks.recv_retry = [](ngtcp2_conn*, const ngtcp2_pkt_hd*, void*) {
    return NGTCP2_ERR_CALLBACK_FAILURE;
  };
}

int start_quic_handshake(ngtcp2_conn* connection, const Digest& secret) {
  const int status = install_keys(connection, secret, NGTCP2_ENCRYPTION_LEVEL_INITIAL);
  if (status != 0 || ngtcp2_conn_is_server(connection) != 0) return status;
  return send_parameters(connection, NGTCP2_ENCRYPTION_LEVEL_INITIAL);
}

int continue_quic_handshake(ngtcp2_conn* connection, const Digest& secret,
                            ngtcp2_encryption_level level, std::span<const uint8_t> message) {
  constexpr auto kInitial = NGTCP2_ENCRYPTION_LEVEL_INITIAL;
  constexpr auto kHandshake = NGTCP2_ENCRYPTION_LEVEL_HANDSHAKE;
  constexpr auto kApplication = NGTCP2_ENCRYPTION_LEVEL_1RTT;
  const auto read_parameters = [&] {
    return ngtcp2_conn_decode_and_set_remote_transport_params(connection, message.data(),
                                                              message.size());
  };
  const bool is_server = ngtcp2_conn_is_server(connection) != 0;
  bool is_ok = false;
  if (level == kInitial && is_server) {
    is_ok = read_parameters() == 0 && send_marker(connection, kInitial) == 0 &&
            install_keys(connection, secret, kHandshake) == 0 &&
            send_parameters(connection, kHandshake) == 0 &&
            install_keys(connection, secret, kApplication) == 0;
  } else if (level == kInitial) {
    is_ok = install_keys(connection, secret, kHandshake) == 0;
  } else if (level == kHandshake) {
    is_ok = is_server || (read_parameters() == 0 && send_marker(connection, kHandshake) == 0 &&
                          install_keys(connection, secret, kApplication) == 0);
    if (is_ok) ngtcp2_conn_tls_handshake_completed(connection);
  }
  return is_ok ? 0 : NGTCP2_ERR_CALLBACK_FAILURE;
}

}  // namespace larkspur::transport
