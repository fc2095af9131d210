#include "common/transport/tls_stream.hpp"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <utility>

#include "common/core/check.hpp"
#include "common/transport/socket.hpp"

namespace larkspur::transport {
namespace {

// Copying fewer bytes than this costs less than a TLS record of their own.
constexpr size_t kMaxCoalescedSize = 4 * kKiB;
// Fewer bytes arrive in two packets.
constexpr size_t kMinLowWatermark = 3 * kKiB;
// Fits the receive buffer of a new socket.
constexpr size_t kSmallLowWatermark = 32 * kKiB;
// The two KeyUpdate messages of RFC 8446 section 4.6.3.
constexpr std::string_view kKeyUpdate{"\x18\0\0\1\0", 5};
constexpr std::string_view kKeyUpdateWithRequest{"\x18\0\0\1\1", 5};

}  // namespace

TlsStream::TlsStream(const TlsContext& context, TlsBuffers& buffers, int descriptor, TlsRole role)
    : context_(context),
      buffers_(buffers),
      descriptor_(descriptor),
      session_(context.create_session(role, &secrets_)) {
  BIO* bio = BIO_new(get_bio_method());
  check_invariant(bio != nullptr, "OpenSSL allocates a BIO");
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_.get(), bio, bio);
}

Result<size_t> TlsStream::receive() {
  RETURN_IF_ERROR(context_.check_version(protocol_name_));
  const std::span<char> buffer = buffers_.received_ciphertext;
  const auto size = platform::receive_bytes(descriptor_, buffer.subspan(partial_record_.size()));
  if (!size && size.error() == std::errc::operation_would_block) return 0;
  if (!size) return make_socket_error(size.error());
  if (*size == 0) return make_error(ErrorCode::kConnectionFailed, "the peer closed the connection");
  unread_ciphertext_ = buffer.first(partial_record_.copy(buffer.data(), buffer.size()) + *size);
  std::string().swap(partial_record_);
  missing_record_size_ = 0;
  return *size;
}

Result<std::optional<PublicKey>> TlsStream::continue_handshake() {
  if (tunnel_) {
    // A TLS server waits for the client, so no bytes follow the proxy's last answer.
    const std::span<char> input = std::exchange(unread_ciphertext_, {});
    ASSIGN_OR_RETURN(const std::string request,
                     tunnel_->process_input({input.data(), input.size()}));
    buffers_.outgoing_ciphertext += request;
    if (!tunnel_->is_finished()) return std::nullopt;
    tunnel_.reset();
  }
  // SSL_get_error reports an error that another user of OpenSSL left on this thread.
  ERR_clear_error();
  const int status = SSL_do_handshake(session_.get());
  if (status == 1) {
    const Result<PublicKey> peer_key = context_.get_peer_key(session_.get());
    // The dialler's last flight has its certificate, which a refused peer must not get.
    if (!peer_key) buffers_.outgoing_ciphertext.clear();
    if (peer_key) finish_handshake();
    return peer_key;
  }
  if (SSL_get_error(session_.get(), status) == SSL_ERROR_WANT_READ) return std::nullopt;
  return context_.take_error();
}

void TlsStream::finish_handshake() {
  const SslPointer session = std::move(session_);
  protocol_name_ = get_selected_protocol(session.get());
  std::array<unsigned char, sizeof(connection_id_)> random_bytes{};
  SSL_get_client_random(session.get(), random_bytes.data(), random_bytes.size());
  connection_id_ = boost::endian::load_big_u32(random_bytes.data());
  port_check_key_ = PortCheckKey::from_session(session.get());

  check_invariant(secrets_.dialler && secrets_.listener, "OpenSSL reports the traffic secrets");
  const bool is_listener = SSL_is_server(session.get()) == 1;
  const bool is_chacha = SSL_CIPHER_get_id(SSL_get_current_cipher(session.get())) ==
                         TLS1_3_CK_CHACHA20_POLY1305_SHA256;
  const CipherSuite suite = is_chacha ? CipherSuite::kChaCha20Poly1305 : CipherSuite::kAes128Gcm;
  send_cipher_.emplace(is_listener ? *secrets_.listener : *secrets_.dialler, suite);
  receive_cipher_.emplace(is_listener ? *secrets_.dialler : *secrets_.listener, suite);
  for (Digest* secret : {&*secrets_.dialler, &*secrets_.listener})
    OPENSSL_cleanse(secret->bytes.data(), Digest::kSize);
}

Result<std::string_view> TlsStream::decrypt() {
  while (!unread_ciphertext_.empty()) {
    const std::span<char> bytes = std::exchange(unread_ciphertext_, {});
    ASSIGN_OR_RETURN(const size_t size, parse_record_size({bytes.data(), bytes.size()}));
    if (size > bytes.size()) {
      partial_record_.assign(bytes.data(), bytes.size());
      missing_record_size_ = size - bytes.size();
      break;
    }
    ASSIGN_OR_RETURN(const RecordContent content,
                     receive_cipher_->decrypt_record(bytes.first(size)));
    unread_ciphertext_ = bytes.subspan(size);
    if (content.type != ContentType::kApplicationData) {
      RETURN_IF_ERROR(process_control_record(content));
    } else if (!content.bytes.empty()) {
      return content.bytes;
    }
  }
  return {};
}

Result<> TlsStream::process_control_record(const RecordContent& content) {
  const auto [type, bytes] = content;
  if (type == ContentType::kAlert && bytes.size() == 2) {
    if (bytes[1] == SSL_AD_CLOSE_NOTIFY)
      return make_error(ErrorCode::kConnectionFailed, "the peer ended the TLS session");
    return make_error(ErrorCode::kProtocolError, "TLS failed (alert {})",
                      SSL_alert_desc_string_long(bytes[1]));
  }
  if (type != ContentType::kHandshake || (bytes != kKeyUpdate && bytes != kKeyUpdateWithRequest))
    return make_error(ErrorCode::kProtocolError, "TLS failed (unexpected message)");
  receive_cipher_->update_key();
  is_key_update_requested_ |= bytes == kKeyUpdateWithRequest;
  return {};
}

bool TlsStream::expect_plaintext(size_t byte_count, bool may_await_batch) {
  byte_count +=
      (byte_count + kMaxRecordContentSize - 1) / kMaxRecordContentSize * kRecordOverheadSize;
  const size_t missing_size =
      std::max(missing_record_size_, byte_count - std::min(byte_count, partial_record_.size()));
  if (may_await_batch && missing_size > kSmallLowWatermark && !max_low_watermark_) {
    max_low_watermark_ = platform::reserve_receive_buffer(descriptor_, kMaxBatchSize);
    low_watermark_ = 1;
  }
  const size_t watermark =
      missing_size < kMinLowWatermark
          ? 1
          : std::min(missing_size, std::max(kSmallLowWatermark, max_low_watermark_.value_or(0)));
  if (std::exchange(low_watermark_, watermark) != watermark)
    platform::set_receive_low_watermark(descriptor_, watermark);
  return watermark > kSmallLowWatermark;
}

void TlsStream::encrypt(std::string_view bytes) {
  if (bytes.size() <= kMaxCoalescedSize) {
    buffers_.outgoing_plaintext.append(bytes);
  } else {
    write_buffered_plaintext();
    write_records(bytes);
  }
}

Result<size_t> TlsStream::send() {
  write_buffered_plaintext();
  std::string_view bytes = buffers_.outgoing_ciphertext;
  if (!unsent_ciphertext_.empty()) bytes = unsent_ciphertext_.append(bytes);
  const auto sent = bytes.empty() ? 0 : platform::send_bytes(descriptor_, bytes);
  const size_t sent_size = sent.value_or(0);
  // Unlike an assignment, this frees the old capacity.
  std::string(bytes.substr(sent_size)).swap(unsent_ciphertext_);
  is_blocked_ = !unsent_ciphertext_.empty();
  buffers_.outgoing_ciphertext.clear();
  if (!sent && sent.error() != std::errc::operation_would_block)
    return make_socket_error(sent.error());
  return sent_size;
}

void TlsStream::retain_ciphertext() {
  unsent_ciphertext_.append(buffers_.outgoing_ciphertext);
  buffers_.outgoing_ciphertext.clear();
}

void TlsStream::write_records(std::string_view bytes) {
  std::string& output = buffers_.outgoing_ciphertext;
  for (size_t offset = 0; offset < bytes.size(); offset += kMaxRecordContentSize) {
    if (std::exchange(is_key_update_requested_, false) ||
        send_cipher_->get_record_count() >= kMaxRecordCountPerKey) {
      send_cipher_->append_record({ContentType::kHandshake, kKeyUpdate}, output);
      send_cipher_->update_key();
    }
    send_cipher_->append_record(
        {ContentType::kApplicationData, bytes.substr(offset, kMaxRecordContentSize)}, output);
  }
}

void TlsStream::write_buffered_plaintext() {
  if (!buffers_.outgoing_plaintext.empty()) write_records(buffers_.outgoing_plaintext);
  buffers_.outgoing_plaintext.clear();
}

const BIO_METHOD* TlsStream::get_bio_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "TlsStream");
    check_invariant(method != nullptr, "OpenSSL allocates a BIO method");
    BIO_meth_set_read_ex(method, read_ciphertext);
    BIO_meth_set_write_ex(method, write_ciphertext);
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return method;
  }();
  return kMethod;
}

int TlsStream::read_ciphertext(BIO* bio, char* data, size_t size, size_t* read_size) {
  TlsStream& stream = *static_cast<TlsStream*>(BIO_get_data(bio));
  std::span<char>& unread = stream.unread_ciphertext_;
  BIO_clear_retry_flags(bio);
  *read_size = std::string_view(unread.data(), unread.size()).copy(data, size);
  unread = unread.subspan(*read_size);
  if (*read_size == 0) BIO_set_retry_read(bio);
  return *read_size > 0 ? 1 : 0;
}

int TlsStream::write_ciphertext(BIO* bio, const char* data, size_t size, size_t* written_size) {
  static_cast<TlsStream*>(BIO_get_data(bio))->buffers_.outgoing_ciphertext.append(data, size);
  *written_size = size;
  return 1;
}

}  // namespace larkspur::transport
