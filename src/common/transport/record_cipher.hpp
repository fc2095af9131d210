#pragma once

#include <openssl/types.h>

#include <memory>
#include <span>
#include <string>

#include "common/core/hash.hpp"

namespace larkspur::transport {

inline constexpr size_t kRecordHeaderSize = 5;
inline constexpr size_t kRecordOverheadSize = 22;
inline constexpr size_t kMaxRecordContentSize = 16 * kKiB;
inline constexpr size_t kMaxRecordSize = kRecordHeaderSize + kMaxRecordContentSize + 256;

enum class ContentType : char { kAlert = 21, kHandshake = 22, kApplicationData = 23 };

enum class CipherSuite : uint8_t { kAes128Gcm, kChaCha20Poly1305 };

struct RecordContent {
  ContentType type;
  std::string_view bytes;
};

// Returns the size of the record with which `bytes` begin, or kRecordHeaderSize if they have no
// whole header. Fails above kMaxRecordSize.
Result<size_t> parse_record_size(std::string_view bytes);

// The record protection of RFC 8446 section 5, for one direction of a
// connection. libssl would copy each byte twice, and allocate a buffer for each call.
class RecordCipher {
 public:
  explicit RecordCipher(const Digest& traffic_secret, CipherSuite suite = CipherSuite::kAes128Gcm);
  RecordCipher(const RecordCipher&) = delete;
  RecordCipher& operator=(const RecordCipher&) = delete;
  ~RecordCipher();

  // `content` has at most kMaxRecordContentSize bytes.
  void append_record(const RecordContent& content, std::string& output);
  // Decrypts a whole record in place. The cipher must not be used after an error.
  Result<RecordContent> decrypt_record(std::span<char> record);

  // Derives the next key, as after a KeyUpdate message.
  void update_key();
  // Returns the number of records under the current key.
  uint64_t get_record_count() const { return record_count_; }

 private:
  void install_key();
  // Sets the next record's nonce and additional data.
  bool begin_record(const char* header, bool is_encryption);

  CipherSuite suite_;
  Digest secret_;
  Digest iv_;  // Only its first bytes are used.
  uint64_t record_count_ = 0;
  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> cipher_;
};

}  // namespace larkspur::transport
