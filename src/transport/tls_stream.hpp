#pragma once

#include <openssl/bio.h>

#include <array>
#include <optional>
#include <string>

#include "transport/proxy_handshake.hpp"
#include "transport/tls_context.hpp"

namespace larkspur::transport {

// The most bytes that one system call sends or receives.
inline constexpr size_t kMaxBatchSize = 256 * kKiB;

// RFC 8446 section 5.5 allows about 24 million AES-GCM records under one key. An update is cheap.
inline constexpr size_t kMaxRecordCountPerKey = 65'536;

// Working memory that all streams of one event loop share, so that an idle one holds none.
struct TlsBuffers {
  std::array<char, kMaxBatchSize> received_ciphertext;
  std::array<char, 16 * kKiB> received_plaintext;
  // Small writes, which share a TLS record.
  std::string outgoing_plaintext;
  std::string outgoing_ciphertext;
};

// TLS on a non-blocking socket that it does not own. OpenSSL alone would make a system call per
// 16 KiB record, so records pass through TlsBuffers in batches. A caller therefore finishes a batch
// before it uses another stream: receive() and then decrypt() until that returns nothing, or
// encrypt() and then send().
class TlsStream {
 public:
  TlsStream(const TlsContext& context, TlsBuffers& buffers, int descriptor, TlsRole role);
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;

  // Makes continue_handshake open a tunnel first.
  void set_tunnel(ProxyHandshake handshake) {
    tunnel_ = std::make_unique<ProxyHandshake>(std::move(handshake));
  }
  SSL* get_session() const { return session_.get(); }
  bool is_awaiting_tunnel() const { return tunnel_ != nullptr; }

  // Both ends get the same random value, once the handshake has finished.
  uint32_t get_connection_id() const;

  // Reads from the socket once, and returns the byte count. The end of the stream is an error.
  Result<size_t> receive();
  // Returns the peer's key once the handshake has finished. Call send() next, also after an error.
  Result<std::optional<PublicKey>> continue_handshake();
  // Returns bytes that are valid until the next call, or none at the end of the batch.
  Result<std::string_view> decrypt();
  // Says that the peer has committed to `byte_count` more bytes. The socket then does not become
  // readable for each packet of them, which on a slow path costs more than the bytes do.
  void expect_plaintext(size_t byte_count);

  void encrypt(std::string_view bytes);
  // Writes to the socket once, keeps what it does not take, and returns the byte count.
  Result<size_t> send();
  // Ends the batch without writing. The next send() begins with its bytes.
  void retain_ciphertext();
  // Returns whether the socket has refused bytes.
  bool has_unsent_bytes() const { return is_blocked_; }

 private:
  static const BIO_METHOD* get_bio_method();
  static int read_ciphertext(BIO* bio, char* data, size_t size, size_t* read_size);
  static int write_ciphertext(BIO* bio, const char* data, size_t size, size_t* written_size);
  void write_records(std::string_view bytes);
  void write_buffered_plaintext();

  const TlsContext& context_;
  TlsBuffers& buffers_;
  int descriptor_;
  SslPointer session_;
  std::unique_ptr<ProxyHandshake> tunnel_;
  std::string_view unread_ciphertext_;
  std::string unsent_ciphertext_;
  size_t unsent_reply_size_ = 0;  // The unsent ciphertext that OpenSSL wrote during reads.
  size_t partial_record_size_ =
      0;  // The ciphertext that OpenSSL has read since its last plaintext.
  size_t low_watermark_ = 1;
  size_t key_record_count_ = 0;
  bool is_blocked_ = false;
  std::optional<Error> write_error_;
};

}  // namespace larkspur::transport
