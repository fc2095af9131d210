#include "common/transport/tls_stream.hpp"

#include <gtest/gtest.h>
#include <openssl/ssl.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "common/transport/raw_peer_fixture.hpp"

namespace larkspur::transport {
namespace {

// Sends one-byte records, and returns the indexes of those that other bytes preceded.
std::vector<size_t> find_key_updates(RawPeer& sender, RawPeer& receiver, size_t record_count) {
  constexpr int kRecordSize = 23;  // The header, the byte, the content type and the tag.
  std::string frame_head;
  const std::string content(record_count, 'k');
  append_frame(DataFrame{0, content}, frame_head);
  sender.send_bytes(frame_head);
  receiver.poll_socket();
  std::vector<size_t> indexes;
  for (size_t index = 1; index <= record_count; ++index) {
    sender.send_bytes("k");
    int size = 0;
    ioctl(receiver.get_descriptor(), FIONREAD, &size);
    if (size != kRecordSize) indexes.push_back(index);
    receiver.poll_socket();
  }
  EXPECT_FALSE(receiver.failure);
  EXPECT_EQ(receiver.received_data, content);
  return indexes;
}

TEST(TlsStreamTest, UpdatesTheKeyOfEachDirectionAtTheRecordLimit) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
  const KeyPair key_pair = get_ed25519_scheme().derive_key_pair({});
  RawPeer dialler(descriptors[0], TlsRole::kDialler, key_pair);
  RawPeer listener(descriptors[1], TlsRole::kListener, key_pair);
  for (int round = 0; round < 3; ++round) {
    dialler.poll_socket();
    listener.poll_socket();
  }
  ASSERT_TRUE(dialler.poll_socket() && listener.poll_socket());

  const std::vector expected{kMaxRecordCountPerKey, 2 * kMaxRecordCountPerKey};
  EXPECT_EQ(find_key_updates(dialler, listener, 2 * kMaxRecordCountPerKey + 10), expected);
  EXPECT_EQ(find_key_updates(listener, dialler, 2 * kMaxRecordCountPerKey + 10), expected);
}

// A TlsStream whose peer is a plain OpenSSL session.
class PlainPeerTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    stream.emplace(context, *buffers, descriptors[0], TlsRole::kDialler);
    SSL_set_fd(peer.get(), descriptors[1]);
  }
  void TearDown() override { std::ranges::for_each(descriptors, close); }

  Result<> run_handshake() {
    for (int round = 0; round < 2; ++round) {
      RETURN_IF_ERROR(stream->receive());
      const auto peer_key = stream->continue_handshake();
      RETURN_IF_ERROR(stream->send());
      SSL_do_handshake(peer.get());
      RETURN_IF_ERROR(peer_key);
    }
    return {};
  }

  // Returns the ciphertext that `write` makes the peer produce, instead of sending it.
  std::string capture_records(const std::function<void()>& write) const {
    BIO* output = BIO_new(BIO_s_mem());
    SSL_set0_wbio(peer.get(), output);
    write();
    std::string records(BIO_ctrl_pending(output), '\0');
    BIO_read(output, records.data(), static_cast<int>(records.size()));
    return records;
  }

  std::string encrypt_as_peer(std::string_view text) const {
    return capture_records(
        [&] { SSL_write(peer.get(), text.data(), static_cast<int>(text.size())); });
  }

  Result<std::string> deliver_ciphertext(std::string_view bytes, size_t part_size = 10'000) {
    std::string plaintext;
    for (size_t offset = 0; offset < bytes.size(); offset += part_size) {
      EXPECT_TRUE(platform::send_bytes(descriptors[1], bytes.substr(offset, part_size)));
      RETURN_IF_ERROR(stream->receive());
      while (true) {
        ASSIGN_OR_RETURN(const std::string_view part, stream->decrypt());
        if (part.empty()) break;
        plaintext += part;
      }
    }
    return plaintext;
  }

  void expect_error(std::string_view ciphertext, ErrorCode code) {
    const Result<std::string> result = deliver_ciphertext(ciphertext);
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, code);
  }

  std::array<int, 2> descriptors{};
  TlsContext context{get_ed25519_scheme().derive_key_pair({}), {}, {}};
  std::unique_ptr<TlsBuffers> buffers = std::make_unique<TlsBuffers>();
  std::optional<TlsStream> stream;
  SslPointer peer = context.create_session(TlsRole::kListener);
};

TEST_F(PlainPeerTest, KeyUpdateRepliesStayOnTheirStream) {
  ASSERT_TRUE(run_handshake());
  for (int index = 0; index < 5; ++index) {
    SSL_key_update(peer.get(), SSL_KEY_UPDATE_REQUESTED);
    SSL_do_handshake(peer.get());
    ASSERT_TRUE(stream->receive() && stream->decrypt());
    EXPECT_TRUE(buffers->outgoing_ciphertext.empty());
  }
  stream->encrypt("k");
  ASSERT_TRUE(stream->send());
  char byte = 0;
  EXPECT_EQ(SSL_read(peer.get(), &byte, 1), 1);
}

TEST_F(PlainPeerTest, ExchangesRecordsOfAnySizeAndSplitWithLibssl) {
  ASSERT_TRUE(run_handshake());
  SSL_set_block_padding(peer.get(), 64);
  for (const size_t size : {1, 15, 4097, 16'384, 16'385, 50'000}) {
    std::string expected(size, '\0');
    for (size_t index = 0; index + 1 < size; ++index)
      expected[index] = static_cast<char>(index % 251);
    for (const size_t part_size : {3, 1400, 60'000})
      EXPECT_EQ(deliver_ciphertext(encrypt_as_peer(expected), part_size), expected);

    stream->encrypt(expected);
    ASSERT_TRUE(stream->send());
    std::string received(size, 'x');
    for (size_t offset = 0, count = 0; offset < size; offset += count)
      ASSERT_EQ(SSL_read_ex(peer.get(), &received[offset], size - offset, &count), 1);
    EXPECT_EQ(received, expected);
    SSL_key_update(peer.get(), SSL_KEY_UPDATE_REQUESTED);
  }
}

TEST_F(PlainPeerTest, UsesChaChaOnlyIfEitherSideLacksAesInstructions) {
  const KeyPair key_pair = get_ed25519_scheme().derive_key_pair({});
  const TlsContext with_aes(key_pair, {}, {}, kProtocolNames, true);
  const TlsContext without_aes(key_pair, {}, {}, kProtocolNames, false);
  for (const TlsContext* dialler : {&with_aes, &without_aes}) {
    for (const TlsContext* listener : {&with_aes, &without_aes}) {
      stream.emplace(*dialler, *buffers, descriptors[0], TlsRole::kDialler);
      peer = listener->create_session(TlsRole::kListener);
      SSL_set_fd(peer.get(), descriptors[1]);
      ASSERT_TRUE(run_handshake());
      EXPECT_STREQ(SSL_get_cipher_name(peer.get()), dialler == &with_aes && listener == &with_aes
                                                        ? "TLS_AES_128_GCM_SHA256"
                                                        : "TLS_CHACHA20_POLY1305_SHA256");
      EXPECT_EQ(deliver_ciphertext(encrypt_as_peer("frames")), "frames");
      stream->encrypt("k");
      ASSERT_TRUE(stream->send());
      char byte = 0;
      EXPECT_EQ(SSL_read(peer.get(), &byte, 1), 1);
    }
  }
  stream.reset();
}

TEST_F(PlainPeerTest, ASideWithoutAesInstructionsAcceptsAPeerWithOnlyAes) {
  const TlsContext without_aes(get_ed25519_scheme().derive_key_pair({}), {}, {}, kProtocolNames,
                               false);
  stream.emplace(without_aes, *buffers, descriptors[0], TlsRole::kDialler);
  SSL_set_ciphersuites(peer.get(), "TLS_AES_128_GCM_SHA256");
  ASSERT_TRUE(run_handshake());
  EXPECT_EQ(deliver_ciphertext(encrypt_as_peer("frames")), "frames");
  stream.reset();
}

TEST_F(PlainPeerTest, RejectsAModifiedRecord) {
  ASSERT_TRUE(run_handshake());
  std::string record = encrypt_as_peer("frames");
  record[kRecordHeaderSize] ^= 1;
  expect_error(record, ErrorCode::kProtocolError);
}

TEST_F(PlainPeerTest, RejectsAReplayedRecord) {
  ASSERT_TRUE(run_handshake());
  const std::string record = encrypt_as_peer("frames");
  EXPECT_EQ(deliver_ciphertext(record), "frames");
  expect_error(record, ErrorCode::kProtocolError);
}

TEST_F(PlainPeerTest, RejectsAnOversizedRecordAtItsHeader) {
  ASSERT_TRUE(run_handshake());
  expect_error("\x17\x03\x03\x41\x01", ErrorCode::kProtocolError);
}

TEST_F(PlainPeerTest, ACloseNotifyAlertEndsTheStream) {
  ASSERT_TRUE(run_handshake());
  expect_error(capture_records([&] { SSL_shutdown(peer.get()); }), ErrorCode::kConnectionFailed);
}

TEST_F(PlainPeerTest, AServerWithoutProtocolGetsNoCertificate) {
  SSL_CTX_set_alpn_select_cb(SSL_get_SSL_CTX(peer.get()), nullptr, nullptr);
  const Result<> result = run_handshake();
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kWrongPeer);
  EXPECT_EQ(SSL_get0_peer_certificate(peer.get()), nullptr);
}

}  // namespace
}  // namespace larkspur::transport
