#include <linux/filter.h>
#include <sys/socket.h>

#include "common/transport/raw_peer_fixture.hpp"
#include "common/transport/transport_fixture.hpp"

namespace larkspur::transport {
namespace {

using ServingConnectionTest = TransportTest;

TEST_F(ServingConnectionTest, KeepsThePayloadOfARepairUntilItIsAcknowledged) {
  constexpr size_t kSize = 4 * kKiB;
  handler.download = std::make_shared<const std::string>(kSize, 'd');
  const Peer server = start_peer();
  const int descriptor = open_dialling_socket(server.destination.endpoint, std::nullopt).value();
  RawPeer peer(descriptor, TlsRole::kDialler, generate_key_pair());
  ASSERT_TRUE(wait_until([&] { return peer.poll_socket(); }));

  sock_filter drop_all = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &drop_all};
  ASSERT_EQ(setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)), 0);
  peer.send_frame(RequestFrame{
      .method = kDownload, .priority = Priority::kUrgentRepair, .response_credit = kSize});
  ASSERT_TRUE(wait_until([&] { return server->get_statistics().sent_payload_bytes == kSize; }));
  run_for(50ms);
  EXPECT_EQ(handler.count_held_downloads(), 1);

  ASSERT_EQ(setsockopt(descriptor, SOL_SOCKET, SO_DETACH_FILTER, &filter, sizeof(filter)), 0);
  EXPECT_TRUE(wait_until([&] { return handler.count_held_downloads() == 0; }));
}

}  // namespace
}  // namespace larkspur::transport
