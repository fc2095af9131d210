#include "common/transport/raw_peer_fixture.hpp"
#include "common/transport/transport_fixture.hpp"

// Lost paths need a packet filter, so tests/faults/client has those tests.
namespace larkspur::transport {
namespace {

using PathMonitorTest = TransportTest;

TEST_F(PathMonitorTest, PingClosesOnlyAConnectionOfItsSender) {
  const Peer server = start_peer();
  const auto connect_peer = [&](const KeyPair& key_pair) {
    auto peer = std::make_unique<RawPeer>(
        open_dialling_socket(server.destination.endpoint, std::nullopt).value(), TlsRole::kDialler,
        key_pair);
    EXPECT_TRUE(wait_until([&] { return peer->poll_socket(); }));
    return peer;
  };
  const KeyPair key_pair = generate_key_pair();
  const auto lost = connect_peer(key_pair);
  lost->send_frame(RequestFrame{.method = kDownload});
  ASSERT_TRUE(wait_until([&] { return handler.count_held_downloads() == 1; }));

  for (const bool has_same_key : {false, true}) {
    const auto reporter = connect_peer(has_same_key ? key_pair : generate_key_pair());
    reporter->send_frame(CreditFrame{lost->get_connection_id(), 0});
    reporter->send_frame(RequestFrame{.method = kIgnorePayload});
    ASSERT_TRUE(
        wait_until([&] { return reporter->poll_socket() && !reporter->received_frames.empty(); }));
    EXPECT_EQ(handler.count_held_downloads(), has_same_key ? 0 : 1);
  }
}

TEST_F(PathMonitorTest, KeepsTheConnectionOfAPeerThatStopsReading) {
  const int listener = open_listening_socket({kLoopback, 0}).value();
  const ScopeExit close_listener([&] { close(listener); });
  const KeyPair key_pair = generate_key_pair();
  const Peer client = start_peer({.limits = {.monitors_paths = true}});
  auto upload = start_call(client, {get_local_endpoint(listener), key_pair.public_key}, kEcho,
                           {"", generate_payload(kMaxPayloadSize)});
  std::optional<AcceptedSocket> accepted;
  ASSERT_TRUE(wait_until([&] { return accepted || (accepted = accept_socket(listener).value()); }));
  RawPeer server(accepted->descriptor, TlsRole::kListener, key_pair);
  ASSERT_TRUE(wait_until([&] { return server.poll_socket() && !server.received_frames.empty(); }));
  server.send_frame(CreditFrame{0, kMaxPayloadSize});

  run_for(2s);
  EXPECT_LT(client->get_statistics().sent_payload_bytes, kMaxPayloadSize);
  EXPECT_EQ(client->get_statistics().dial_count, 1);
  EXPECT_FALSE(upload.is_done());
}

}  // namespace
}  // namespace larkspur::transport
