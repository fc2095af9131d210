#include "common/transport/record_cipher.hpp"

#include <openssl/evp.h>

#include <array>
#include <utility>

#include "common/core/check.hpp"

namespace larkspur::transport {
namespace {

constexpr uint16_t kIvSize = 12;
constexpr size_t kTagSize = 16;
static_assert(kRecordOverheadSize == kRecordHeaderSize + sizeof(ContentType) + kTagSize);
// The type and the version of every protected record.
constexpr std::string_view kHeaderPrefix = "\x17\x03\x03";

// HKDF-Expand-Label of RFC 8446 section 7.1, with an empty context. Its result is the first `size`
// bytes of the digest.
Digest expand_label(const Digest& secret, std::string_view label, uint16_t size) {
  const std::string full_label = fmt::format("tls13 {}", label);
  return compute_hmac(
      secret.get_view(),
      encode_big_endian(size) + static_cast<char>(full_label.size()) + full_label + '\0' + '\1');
}

// A null `output` adds `input` to the additional data.
bool update_cipher(EVP_CIPHER_CTX* cipher, std::string_view input, char* output) {
  int size = 0;
  return EVP_CipherUpdate(cipher, reinterpret_cast<unsigned char*>(output), &size,
                          get_unsigned_data(input), static_cast<int>(input.size())) == 1;
}

bool finish_cipher(EVP_CIPHER_CTX* cipher) {
  int size = 0;
  unsigned char unused_output = 0;
  return EVP_CipherFinal_ex(cipher, &unused_output, &size) == 1;
}

}  // namespace

Result<size_t> parse_record_size(std::string_view bytes) {
  if (bytes.size() < kRecordHeaderSize) return kRecordHeaderSize;
  const size_t size = kRecordHeaderSize + decode_big_endian<uint16_t>(&bytes[kHeaderPrefix.size()]);
  if (bytes.starts_with(kHeaderPrefix) && size <= kMaxRecordSize) return size;
  return make_error(ErrorCode::kProtocolError, "TLS failed (invalid record header)");
}

RecordCipher::RecordCipher(const Digest& traffic_secret, CipherSuite suite)
    : suite_(suite), secret_(traffic_secret), cipher_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  install_key();
}

RecordCipher::~RecordCipher() { OPENSSL_cleanse(secret_.bytes.data(), Digest::kSize); }

void RecordCipher::update_key() {
  secret_ = expand_label(secret_, "traffic upd", Digest::kSize);
  install_key();
}

void RecordCipher::install_key() {
  static const std::array<const EVP_CIPHER*, 2> kAlgorithms = {
      EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr),
      EVP_CIPHER_fetch(nullptr, "ChaCha20-Poly1305", nullptr)};
  const EVP_CIPHER* const algorithm = kAlgorithms.at(std::to_underlying(suite_));
  Digest key = expand_label(secret_, "key", EVP_CIPHER_get_key_length(algorithm));
  check_invariant(cipher_ && EVP_EncryptInit_ex2(cipher_.get(), algorithm, key.bytes.data(),
                                                 nullptr, nullptr) == 1,
                  "OpenSSL accepts a traffic key");
  OPENSSL_cleanse(key.bytes.data(), Digest::kSize);
  iv_ = expand_label(secret_, "iv", kIvSize);
  record_count_ = 0;
}

bool RecordCipher::begin_record(const char* header, bool is_encryption) {
  Digest nonce = iv_;
  for (size_t index = 0; index < sizeof(record_count_); ++index)
    nonce.bytes[kIvSize - 1 - index] ^= static_cast<uint8_t>(record_count_ >> (8 * index));
  ++record_count_;
  return EVP_CipherInit_ex2(cipher_.get(), nullptr, nullptr, nonce.bytes.data(),
                            is_encryption ? 1 : 0, nullptr) == 1 &&
         update_cipher(cipher_.get(), {header, kRecordHeaderSize}, nullptr);
}

void RecordCipher::append_record(const RecordContent& content, std::string& output) {
  const size_t body_size = content.bytes.size() + kRecordOverheadSize - kRecordHeaderSize;
  output.append(kHeaderPrefix).append(encode_big_endian(static_cast<uint16_t>(body_size)));
  const size_t offset = output.size();
  output.resize_and_overwrite(offset + body_size, [&](char* data, size_t /*capacity*/) {
    char* const body = data + offset;
    char* const trailer = body + content.bytes.size();
    const char type = std::to_underlying(content.type);
    check_invariant(
        begin_record(body - kRecordHeaderSize, true) &&
            update_cipher(cipher_.get(), content.bytes, body) &&
            update_cipher(cipher_.get(), {&type, 1}, trailer) && finish_cipher(cipher_.get()) &&
            EVP_CIPHER_CTX_ctrl(cipher_.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, trailer + 1) == 1,
        "OpenSSL encrypts a record");
    return offset + body_size;
  });
}

Result<RecordContent> RecordCipher::decrypt_record(std::span<char> record) {
  if (record.size() < kRecordOverheadSize)
    return make_error(ErrorCode::kProtocolError, "TLS failed (record too short)");
  const std::span body = record.subspan(kRecordHeaderSize);
  const std::string_view text(body.data(), body.size() - kTagSize);
  const bool is_authentic = begin_record(record.data(), false) &&
                            update_cipher(cipher_.get(), text, body.data()) &&
                            EVP_CIPHER_CTX_ctrl(cipher_.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize,
                                                body.last(kTagSize).data()) == 1 &&
                            finish_cipher(cipher_.get());
  if (!is_authentic) return make_error(ErrorCode::kProtocolError, "TLS failed (bad record mac)");
  // Padding of zeros may follow the type.
  const size_t size = text.find_last_not_of('\0');
  if (size > kMaxRecordContentSize)
    return make_error(ErrorCode::kProtocolError, "TLS failed (invalid content size)");
  return RecordContent{ContentType{text[size]}, text.substr(0, size)};
}

}  // namespace larkspur::transport
