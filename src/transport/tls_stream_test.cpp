#include "transport/tls_stream.hpp"

#include <gtest/gtest.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "transport/raw_peer_fixture.hpp"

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

}  // namespace
}  // namespace larkspur::transport
