#include "common/transport/tls_context.hpp"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include "common/core/check.hpp"
#include "common/transport/tls_provider.hpp"

namespace larkspur::transport {
namespace {

// A peer's certificate has about 200 bytes. The default of 100 KiB would let a peer fill memory.
constexpr long kMaxCertificateListSize = 2048;
// 128 bits, the strength of each algorithm of the handshake.
constexpr int kSecurityLevel = 3;

void install_key(SSL_CTX* context, const KeyPair& key_pair) {
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, key_pair.seed.bytes.data(),
                                   KeySeed::kSize),
      EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  // No peer reads the validity period, but the encoding requires one.
  const bool is_installed = key && certificate &&
                            ASN1_TIME_set(X509_getm_notBefore(certificate.get()), 0) != nullptr &&
                            ASN1_TIME_set(X509_getm_notAfter(certificate.get()), 0) != nullptr &&
                            X509_set_pubkey(certificate.get(), key.get()) == 1 &&
                            X509_sign(certificate.get(), key.get(), nullptr) > 0 &&
                            SSL_CTX_use_certificate(context, certificate.get()) == 1 &&
                            SSL_CTX_use_PrivateKey(context, key.get()) == 1;
  check_invariant(is_installed, "OpenSSL accepts an Ed25519 key");
}

// `line` has a label, the client random and a secret. libssl has no other way to export the secret.
void store_traffic_secret(const SSL* session, const char* line) {
  auto* secrets = static_cast<TrafficSecrets*>(SSL_get_app_data(session));
  const std::string_view text = line;
  const auto secret = Digest::from_hex(text.substr(text.rfind(' ') + 1));
  if (secrets == nullptr || !secret) return;
  if (text.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) secrets->dialler = secret;
  if (text.starts_with("SERVER_TRAFFIC_SECRET_0 ")) secrets->listener = secret;
}

// Sets everything that the handshake needs, because openssl.cnf can change each default.
void configure_context(SSL_CTX* context, bool has_aes_instructions) {
  const char* const suites = has_aes_instructions
                                 ? "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256"
                                 : "TLS_CHACHA20_POLY1305_SHA256:TLS_AES_128_GCM_SHA256";
  const bool is_configured = context != nullptr &&
                             SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
                             SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION) == 1 &&
                             SSL_CTX_set_ciphersuites(context, suites) == 1 &&
                             SSL_CTX_set1_groups_list(context, "X25519") == 1 &&
                             SSL_CTX_set1_sigalgs_list(context, "ed25519") == 1 &&
                             SSL_CTX_set1_client_sigalgs_list(context, "ed25519") == 1;
  check_invariant(is_configured, "OpenSSL supports TLS 1.3 with Ed25519");
  SSL_CTX_set_security_level(context, kSecurityLevel);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  // ChaCha20 is selected if either side lists it first, since AES in software is several times
  // slower.
  SSL_CTX_set_options(context, SSL_OP_CIPHER_SERVER_PREFERENCE | SSL_OP_PRIORITIZE_CHACHA);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  // Resumption would save little, and would skip the proof of the key.
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // A ticket would also take a record number, and so a nonce, that RecordCipher uses again.
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_keylog_callback(context, store_traffic_secret);
  SSL_CTX_set_max_cert_list(context, kMaxCertificateListSize);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // This replaces only the chain check. OpenSSL still verifies the peer's handshake signature.
  SSL_CTX_set_cert_verify_callback(context, [](X509_STORE_CTX*, void*) { return 1; }, nullptr);
}

}  // namespace

std::string_view get_selected_protocol(const SSL* session) {
  const unsigned char* protocol = nullptr;
  unsigned int protocol_size = 0;
  SSL_get0_alpn_selected(session, &protocol, &protocol_size);
  return {reinterpret_cast<const char*>(protocol), protocol_size};
}

TlsContext::TlsContext(const KeyPair& key_pair, const NetworkId& network_id,
                       const NetworkParameters& parameters,
                       std::span<const std::string_view> protocol_names, bool has_aes_instructions)
    : parameters_(parameters),
      // A label of a host name has at most 63 characters.
      network_name_(network_id.to_hex().insert(NetworkId::kSize, ".")),
      server_name_(fmt::format("{}-{}-{}-{}.{}", parameters.group_size, parameters.standby_count,
                               parameters.slot_count,
                               get_failure_domain_name(parameters.failure_domain), network_name_)),
      protocol_names_(protocol_names.begin(), protocol_names.end()),
      context_(SSL_CTX_new_ex(get_tls_library_context(), nullptr, TLS_method()), SSL_CTX_free) {
  for (const std::string& name : protocol_names_)
    protocol_list_ += static_cast<char>(name.size()) + name;
  configure_context(context_.get(), has_aes_instructions);
  install_key(context_.get(), key_pair);
  SSL_CTX_set_tlsext_servername_callback(context_.get(), check_server_name);
  SSL_CTX_set_tlsext_servername_arg(context_.get(), this);
  SSL_CTX_set_alpn_select_cb(context_.get(), select_protocol, this);
}

SslPointer TlsContext::create_session(TlsRole role, TrafficSecrets* secrets) const {
  SslPointer session(SSL_new(context_.get()), SSL_free);
  check_invariant(session != nullptr, "OpenSSL allocates a session");
  SSL_set_app_data(session.get(), secrets);
  if (role == TlsRole::kListener) {
    SSL_set_accept_state(session.get());
  } else {
    SSL_set_connect_state(session.get());
    SSL_set_tlsext_host_name(session.get(), server_name_.c_str());
    const std::string_view protocols = get_protocol_list();
    SSL_set_alpn_protos(session.get(), get_unsigned_data(protocols), protocols.size());
  }
  return session;
}

bool TlsContext::is_refused(std::string_view protocol_name) const {
  if (protocol_name != kProtocolNames.back()) return false;
  const auto now = std::chrono::floor<Duration>(std::chrono::system_clock::now());
  return current_parameters_->get_min_protocol_version(now) > kOldestProtocolVersion;
}

std::string_view TlsContext::get_protocol_list() const {
  std::string_view list = protocol_list_;
  if (!protocol_names_.empty() && is_refused(protocol_names_.back()))
    list.remove_suffix(protocol_names_.back().size() + 1);
  return list;
}

Result<> TlsContext::check_version(std::string_view protocol_name) const {
  if (is_refused(protocol_name)) return make_version_error();
  return {};
}

Result<PublicKey> TlsContext::get_peer_key(const SSL* session) const {
  const std::string_view selected = get_selected_protocol(session);
  RETURN_IF_ERROR(check_version(selected));
  // A listener of any version selects a protocol or sends an alert.
  if (selected.empty() && SSL_is_server(session) == 0) {
    return make_error(ErrorCode::kWrongPeer,
                      "a TLS server that is no Larkspur program answered; a proxy or a firewall "
                      "may intercept the connection");
  }
  if (std::ranges::count(protocol_names_, selected) == 0) return make_version_error();
  const EVP_PKEY* peer_key = X509_get0_pubkey(SSL_get0_peer_certificate(session));
  PublicKey key;
  size_t key_size = PublicKey::kSize;
  if (peer_key == nullptr || EVP_PKEY_get_id(peer_key) != EVP_PKEY_ED25519 ||
      EVP_PKEY_get_raw_public_key(peer_key, key.bytes.data(), &key_size) != 1) {
    return make_error(ErrorCode::kProtocolError, "the peer's certificate has no Ed25519 key");
  }
  return key;
}

std::unexpected<Error> TlsContext::take_error() const {
  const unsigned long error = ERR_get_error();
  ERR_clear_error();
  switch (ERR_GET_REASON(error)) {
    case 0:
      return make_error(ErrorCode::kConnectionFailed, "the peer ended the TLS session");
    case SSL_R_TLSV1_ALERT_NO_APPLICATION_PROTOCOL:
      return make_version_error();
    case SSL_R_TLSV1_UNRECOGNIZED_NAME:
      return make_error(ErrorCode::kWrongPeer, "the peer belongs to another network");
    case SSL_R_TLSV1_ALERT_ACCESS_DENIED:
      return make_error(ErrorCode::kInvalidNetworkFile,
                        "the peer's network file has other parameters than group_size {}, "
                        "standby_count {}, slot_count {} and "
                        "failure_domain {}; get the current file from the network's administrator",
                        parameters_.group_size, parameters_.standby_count, parameters_.slot_count,
                        get_failure_domain_name(parameters_.failure_domain));
    default:
      const char* reason = ERR_reason_error_string(error);
      return make_error(ErrorCode::kProtocolError, "TLS failed ({})",
                        reason != nullptr ? reason : "unknown reason");
  }
}

int TlsContext::check_server_name(SSL* session, int* alert, void* self) {
  const TlsContext& context = *static_cast<TlsContext*>(self);
  const char* given_name = SSL_get_servername(session, TLSEXT_NAMETYPE_host_name);
  const std::string_view name = given_name != nullptr ? given_name : "";
  // The label exposes mistakes and proves nothing, so a diagnostic tool may omit it.
  if (name == context.server_name_ || name == context.network_name_) return SSL_TLSEXT_ERR_OK;
  *alert = name.ends_with(context.network_name_) ? SSL_AD_ACCESS_DENIED : SSL_AD_UNRECOGNIZED_NAME;
  return SSL_TLSEXT_ERR_ALERT_FATAL;
}

int TlsContext::select_protocol(SSL*, const unsigned char** selected, unsigned char* selected_size,
                                const unsigned char* offered, unsigned int offered_size,
                                void* self) {
  const std::string_view supported = static_cast<TlsContext*>(self)->get_protocol_list();
  const int status =
      SSL_select_next_proto(const_cast<unsigned char**>(selected), selected_size,
                            get_unsigned_data(supported), supported.size(), offered, offered_size);
  return status == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_ALERT_FATAL;
}

std::unexpected<Error> TlsContext::make_version_error() const {
  std::vector<std::string> names = protocol_names_;
  std::erase_if(names, [this](const std::string& name) { return is_refused(name); });
  return make_error(ErrorCode::kUnsupportedVersion,
                    "the peer does not support protocol version {}; upgrade the older side",
                    fmt::join(names, " or "));
}

}  // namespace larkspur::transport
