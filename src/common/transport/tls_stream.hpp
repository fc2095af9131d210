#pragma once

#include <openssl/bio.h>

#include <array>
#include <optional>
#include <string>

#include "common/transport/port_check.hpp"
#include "common/transport/proxy_handshake.hpp"
#include "common/transport/record_cipher.hpp"
#include "common/transport/tls_context.hpp"

namespace larkspur::transport {

// The most bytes that one system call sends or receives.
inline constexpr size_t kMaxBatchSize = 256 * kKiB;

// RFC 8446 section 5.5 allows about 24 million AES-GCM records under one key. An update is cheap.
inline constexpr size_t kMaxRecordCountPerKey = 65'536;

// Working memory that all streams of one event loop share, so that an idle one holds none.
struct TlsBuffers {
  std::array<char, kMaxBatchSize> received_ciphertext;
  // Small writes, which share a TLS record.
  std::string outgoing_plaintext;
  std::string outgoing_ciphertext;
};

// TLS on a non-blocking socket that it does not own. libssl makes the handshake, and is then
// replaced by two RecordCiphers. Records pass through TlsBuffers in batches, which share a system
// call. A caller therefore finishes a batch before it uses another stream: receive() and then
// decrypt() until that returns nothing, or encrypt() and then send().
class TlsStream {
 public:
  TlsStream(const TlsContext& context, TlsBuffers& buffers, int descriptor, TlsRole role);
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;

  // Makes continue_handshake open a tunnel first.
  void set_tunnel(ProxyHandshake handshake) {
    tunnel_ = std::make_unique<ProxyHandshake>(std::move(handshake));
  }
  bool is_awaiting_tunnel() const { return tunnel_ != nullptr; }

  // Both ends get the same random values, once the handshake has finished.
  uint32_t get_connection_id() const { return connection_id_; }
  const std::optional<PortCheckKey>& get_port_check_key() const { return port_check_key_; }

  // Reads from the socket once, and returns the byte count. The end of the stream is an error.
  Result<size_t> receive();
  // Returns the peer's key once the handshake has finished. Call send() next, also after an error.
  Result<std::optional<PublicKey>> continue_handshake();
  // Returns bytes that are valid until the next call, or none at the end of the batch.
  Result<std::string_view> decrypt();
  // Says that the peer has committed to `byte_count` more bytes. The socket then does not become
  // readable for each packet of them, which on a slow path costs more than the bytes do.
  // With `may_await_batch` it may wait for more bytes than a slow peer sends within a timeout. The
  // result says that it does, and the caller then also calls receive() from a timer.
  bool expect_plaintext(size_t byte_count, bool may_await_batch);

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
  void finish_handshake();
  Result<> process_control_record(const RecordContent& content);
  void write_records(std::string_view bytes);
  void write_buffered_plaintext();

  const TlsContext& context_;
  TlsBuffers& buffers_;
  int descriptor_;
  TrafficSecrets secrets_;
  SslPointer session_;  // Is null after the handshake.
  std::unique_ptr<ProxyHandshake> tunnel_;
  std::string protocol_name_;
  uint32_t connection_id_ = 0;
  std::optional<PortCheckKey> port_check_key_;
  std::optional<RecordCipher> receive_cipher_;
  std::optional<RecordCipher> send_cipher_;

  std::span<char> unread_ciphertext_;
  // The start of a record that the last batch did not complete, and the size of its rest.
  std::string partial_record_;
  size_t missing_record_size_ = 0;
  std::string unsent_ciphertext_;
  size_t low_watermark_ = 1;
  std::optional<size_t> max_low_watermark_;
  bool is_key_update_requested_ = false;
  bool is_blocked_ = false;
};

}  // namespace larkspur::transport
