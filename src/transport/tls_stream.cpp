#include "transport/tls_stream.hpp"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <utility>

#include "core/check.hpp"
#include "transport/socket.hpp"

namespace larkspur::transport {
namespace {

// Copying fewer bytes than this costs less than a TLS record of their own.
constexpr size_t kMaxCoalescedSize = 4 * kKiB;
// Fewer bytes arrive in two packets. More would make Linux resize the receive buffer.
constexpr size_t kMinLowWatermark = 3 * kKiB;
constexpr size_t kMaxLowWatermark = 32 * kKiB;
constexpr size_t kMaxUnsentReplySize = 4 * kKiB;

}  // namespace

TlsStream::TlsStream(const TlsContext& context, TlsBuffers& buffers, int descriptor, TlsRole role)
    : context_(context),
      buffers_(buffers),
      descriptor_(descriptor),
      session_(context.create_session(role)) {
  BIO* bio = BIO_new(get_bio_method());
  check_invariant(bio != nullptr, "OpenSSL allocates a BIO");
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_.get(), bio, bio);
}

uint32_t TlsStream::get_connection_id() const {
  std::array<unsigned char, sizeof(uint32_t)> bytes{};
  SSL_get_client_random(session_.get(), bytes.data(), bytes.size());
  return boost::endian::load_big_u32(bytes.data());
}

Result<size_t> TlsStream::receive() {
  RETURN_IF_ERROR(context_.check_version(session_.get()));
  auto& buffer = buffers_.received_ciphertext;
  const auto size = platform::receive_bytes(descriptor_, buffer);
  if (!size && size.error() == std::errc::operation_would_block) return 0;
  if (!size) return make_socket_error(size.error());
  if (*size == 0) return make_error(ErrorCode::kConnectionFailed, "the peer closed the connection");
  unread_ciphertext_ = {buffer.data(), *size};
  return *size;
}

Result<std::optional<PublicKey>> TlsStream::continue_handshake() {
  if (tunnel_) {
    // A TLS server waits for the client, so no bytes follow the proxy's last answer.
    ASSIGN_OR_RETURN(const std::string request,
                     tunnel_->process_input(std::exchange(unread_ciphertext_, {})));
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
    return peer_key;
  }
  if (SSL_get_error(session_.get(), status) == SSL_ERROR_WANT_READ) return std::nullopt;
  return context_.take_error();
}

Result<std::string_view> TlsStream::decrypt() {
  // The buffer holds a whole record, so OpenSSL never keeps plaintext back.
  if (unread_ciphertext_.empty()) return {};
  auto& buffer = buffers_.received_plaintext;
  size_t size = 0;
  ERR_clear_error();
  const int status = SSL_read_ex(session_.get(), buffer.data(), buffer.size(), &size);
  // A read can write an alert or a KeyUpdate, which must not stay in the shared buffer.
  unsent_reply_size_ += buffers_.outgoing_ciphertext.size();
  retain_ciphertext();
  if (unsent_reply_size_ > kMaxUnsentReplySize) {
    return make_error(ErrorCode::kProtocolError, "the peer requests too many TLS key updates");
  }
  if (status == 1) {
    partial_record_size_ = 0;
    return std::string_view(buffer.data(), size);
  }
  if (SSL_get_error(session_.get(), status) == SSL_ERROR_WANT_READ) return {};
  return context_.take_error();
}

void TlsStream::expect_plaintext(size_t byte_count) {
  const size_t missing_size = byte_count - std::min(byte_count, partial_record_size_);
  const size_t watermark =
      missing_size < kMinLowWatermark ? 1 : std::min(missing_size, kMaxLowWatermark);
  if (std::exchange(low_watermark_, watermark) != watermark)
    platform::set_receive_low_watermark(descriptor_, watermark);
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
  if (!sent && sent.error() != std::errc::operation_would_block) {
    write_error_ = make_socket_error(sent.error()).error();
  }
  const size_t sent_size = sent.value_or(0);
  // Unlike an assignment, this frees the old capacity.
  std::string(bytes.substr(sent_size)).swap(unsent_ciphertext_);
  is_blocked_ = !unsent_ciphertext_.empty();
  if (!is_blocked_) unsent_reply_size_ = 0;
  buffers_.outgoing_ciphertext.clear();
  if (write_error_) return std::unexpected(*write_error_);
  return sent_size;
}

void TlsStream::retain_ciphertext() {
  unsent_ciphertext_.append(buffers_.outgoing_ciphertext);
  buffers_.outgoing_ciphertext.clear();
}

void TlsStream::write_records(std::string_view bytes) {
  const size_t record_count = 1 + (bytes.size() - 1) / SSL3_RT_MAX_PLAIN_LENGTH;
  key_record_count_ += record_count;
  // The write below sends the KeyUpdate first. Each side updates the key of its own direction.
  if (key_record_count_ > kMaxRecordCountPerKey) {
    key_record_count_ = record_count;
    if (SSL_key_update(session_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) {
      write_error_ = context_.take_error().error();
    }
  }
  size_t size = 0;
  if (SSL_write_ex(session_.get(), bytes.data(), bytes.size(), &size) != 1) {
    write_error_ = context_.take_error().error();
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
  std::string_view& unread = stream.unread_ciphertext_;
  BIO_clear_retry_flags(bio);
  *read_size = unread.copy(data, size);
  unread.remove_prefix(*read_size);
  stream.partial_record_size_ += *read_size;
  if (*read_size == 0) BIO_set_retry_read(bio);
  return *read_size > 0 ? 1 : 0;
}

int TlsStream::write_ciphertext(BIO* bio, const char* data, size_t size, size_t* written_size) {
  static_cast<TlsStream*>(BIO_get_data(bio))->buffers_.outgoing_ciphertext.append(data, size);
  *written_size = size;
  return 1;
}

}  // namespace larkspur::transport
