#include "common/transport/tls_provider.hpp"

#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <array>
#include <map>
#include <span>
#include <vector>

#include "common/core/check.hpp"
#include "common/core/signature.hpp"

namespace larkspur::transport {
namespace {

constexpr const char* kProviderName = "larkspur";

struct AlgorithmFilter {
  int operation;
  std::string_view name;
  std::string_view property{};
};

// These come unchanged from OpenSSL's default provider.
constexpr auto kForwardedAlgorithms = std::to_array<AlgorithmFilter>({
    {OSSL_OP_DIGEST, "SHA2-256"},
    {OSSL_OP_CIPHER, "AES-128-GCM"},
    {OSSL_OP_CIPHER, "ChaCha20-Poly1305"},
    {OSSL_OP_MAC, "HMAC"},
    {OSSL_OP_KDF, "TLS13-KDF"},
    {OSSL_OP_RAND, "CTR-DRBG"},
    {OSSL_OP_RAND, "SEED-SRC"},
    {OSSL_OP_KEYEXCH, "X25519"},
    {OSSL_OP_KEYMGMT, "X25519"},
    {OSSL_OP_KEYMGMT, "ED25519"},
    {OSSL_OP_DECODER, "ED25519", "structure=SubjectPublicKeyInfo"},
    // libssl disables Ed25519 certificates without it. No key type here can use it.
    {OSSL_OP_SIGNATURE, "ECDSA"},
});

OSSL_PROVIDER* get_default_provider() {
  static OSSL_PROVIDER* const kProvider = OSSL_PROVIDER_load(nullptr, "default");
  check_invariant(kProvider != nullptr, "OpenSSL has its default provider");
  return kProvider;
}

OSSL_ALGORITHM find_default_algorithm(const AlgorithmFilter& filter) {
  int is_uncacheable = 0;
  for (const OSSL_ALGORITHM* algorithm =
           OSSL_PROVIDER_query_operation(get_default_provider(), filter.operation, &is_uncacheable);
       ; ++algorithm) {
    check_invariant(algorithm->algorithm_names != nullptr, "OpenSSL has each forwarded algorithm");
    const std::string_view names = algorithm->algorithm_names;
    if (names.substr(0, names.find(':')) == filter.name &&
        std::string_view(algorithm->property_definition).contains(filter.property)) {
      return *algorithm;
    }
  }
}

template <typename Function>
OSSL_DISPATCH make_dispatch(int function_id, Function* function) {
  return {function_id, reinterpret_cast<void (*)()>(function)};
}

// Copies one parameter out of an Ed25519 key object of the default provider.
template <typename Key>
bool read_key(void* key_object, const char* parameter_name, Key& key) {
  static auto* const kGetParameters = [] {
    const OSSL_DISPATCH* entry =
        find_default_algorithm({OSSL_OP_KEYMGMT, "ED25519"}).implementation;
    while (entry->function_id != OSSL_FUNC_KEYMGMT_GET_PARAMS) ++entry;
    return OSSL_FUNC_keymgmt_get_params(entry);
  }();
  std::array parameters = {
      OSSL_PARAM_construct_octet_string(parameter_name, key.bytes.data(), Key::kSize),
      OSSL_PARAM_construct_end()};
  return key_object != nullptr && kGetParameters(key_object, parameters.data()) == 1 &&
         parameters.front().return_size == Key::kSize;
}

std::string_view to_view(const unsigned char* data, size_t size) {
  return {reinterpret_cast<const char*>(data), size};
}

// Ed25519 by libsodium, which takes under half of OpenSSL's time. The context is a KeyPair.

void* create_signature_context(void* /*provider*/, const char* /*properties*/) {
  return new KeyPair();
}

void destroy_signature_context(void* context) {
  OPENSSL_cleanse(context, sizeof(KeyPair));
  delete static_cast<KeyPair*>(context);
}

int start_verification(void* context, const char* /*digest_name*/, void* key_object,
                       const OSSL_PARAM* /*parameters*/) {
  return read_key(key_object, OSSL_PKEY_PARAM_PUB_KEY, static_cast<KeyPair*>(context)->public_key);
}

int verify_signature(void* context, const unsigned char* signature, size_t signature_size,
                     const unsigned char* message, size_t message_size) {
  return get_ed25519_scheme().verify_signature(static_cast<KeyPair*>(context)->public_key,
                                               to_view(message, message_size),
                                               to_view(signature, signature_size));
}

int start_signing(void* context, const char* /*digest_name*/, void* key_object,
                  const OSSL_PARAM* /*parameters*/) {
  KeyPair& key_pair = *static_cast<KeyPair*>(context);
  return read_key(key_object, OSSL_PKEY_PARAM_PUB_KEY, key_pair.public_key) &&
         read_key(key_object, OSSL_PKEY_PARAM_PRIV_KEY, key_pair.seed);
}

// A null `signature` asks only for its size.
int sign_message(void* context, unsigned char* signature, size_t* signature_size, size_t capacity,
                 const unsigned char* message, size_t message_size) {
  constexpr size_t kSignatureSize = 64;
  *signature_size = kSignatureSize;
  if (signature == nullptr) return 1;
  if (capacity < kSignatureSize) return 0;
  std::ranges::copy(get_ed25519_scheme().sign_message(*static_cast<KeyPair*>(context),
                                                      to_view(message, message_size)),
                    signature);
  return 1;
}

OSSL_ALGORITHM make_signature_algorithm() {
  static const std::array kFunctions = {
      make_dispatch(OSSL_FUNC_SIGNATURE_NEWCTX, create_signature_context),
      make_dispatch(OSSL_FUNC_SIGNATURE_FREECTX, destroy_signature_context),
      make_dispatch(OSSL_FUNC_SIGNATURE_DIGEST_VERIFY_INIT, start_verification),
      make_dispatch(OSSL_FUNC_SIGNATURE_DIGEST_VERIFY, verify_signature),
      make_dispatch(OSSL_FUNC_SIGNATURE_DIGEST_SIGN_INIT, start_signing),
      make_dispatch(OSSL_FUNC_SIGNATURE_DIGEST_SIGN, sign_message),
      OSSL_DISPATCH{}};
  OSSL_ALGORITHM algorithm = find_default_algorithm({OSSL_OP_SIGNATURE, "ED25519"});
  algorithm.implementation = kFunctions.data();
  return algorithm;
}

const OSSL_ALGORITHM* list_algorithms(void* /*provider*/, int operation, int* is_uncacheable) {
  static const auto kAlgorithmsByOperation = [] {
    std::map<int, std::vector<OSSL_ALGORITHM>> lists = {
        {OSSL_OP_SIGNATURE, {make_signature_algorithm()}}};
    for (const AlgorithmFilter& filter : kForwardedAlgorithms) {
      lists[filter.operation].push_back(find_default_algorithm(filter));
    }
    for (auto& [key, list] : lists) list.emplace_back();  // The terminator.
    return lists;
  }();
  *is_uncacheable = 0;
  const auto entry = kAlgorithmsByOperation.find(operation);
  return entry == kAlgorithmsByOperation.end() ? nullptr : entry->second.data();
}

// This is how libssl learns that X25519 is a TLS group.
int list_capabilities(void* /*provider*/, const char* name, OSSL_CALLBACK* callback,
                      void* argument) {
  return OSSL_PROVIDER_get_capabilities(get_default_provider(), name, callback, argument);
}

int initialize_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** functions, void** provider) {
  static const std::array kFunctions = {
      make_dispatch(OSSL_FUNC_PROVIDER_QUERY_OPERATION, list_algorithms),
      make_dispatch(OSSL_FUNC_PROVIDER_GET_CAPABILITIES, list_capabilities), OSSL_DISPATCH{}};
  *functions = kFunctions.data();
  // OpenSSL passes this to the forwarded algorithms, which expect that of their own provider.
  *provider = OSSL_PROVIDER_get0_provider_ctx(get_default_provider());
  return 1;
}

}  // namespace

OSSL_LIB_CTX* get_tls_library_context() {
  static OSSL_LIB_CTX* const kContext = [] {
    OSSL_LIB_CTX* context = OSSL_LIB_CTX_new();
    check_invariant(
        context != nullptr &&
            OSSL_PROVIDER_add_builtin(context, kProviderName, initialize_provider) == 1 &&
            OSSL_PROVIDER_load(context, kProviderName) != nullptr,
        "OpenSSL loads the transport's provider");
    return context;
  }();
  return kContext;
}

}  // namespace larkspur::transport
