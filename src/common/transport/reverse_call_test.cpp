#include "common/transport/transport_fixture.hpp"

namespace larkspur::transport {
namespace {

// Calls from the listening side of a connection.
class ReverseCallTest : public TransportTest {
 protected:
  void SetUp() override {
    ASSERT_THAT(call(dialler, listener.destination, kEcho), succeeds());
    undialable.may_dial = false;
  }

  static uint64_t count_dials(const Peer& peer) { return peer->get_statistics().dial_count; }

  // A probe makes a handshake once an earlier port check is overdue.
  Result<CallResult> replace_connection() {
    const CallOptions options{.use_fresh_connection = true, .keeps_connection = true};
    std::ignore = start_call(dialler, listener.destination, kEcho, {}, options);
    run_for(2s);
    return call(dialler, listener.destination, kEcho, {}, options);
  }

  Peer dialler = start_peer();
  Peer listener = start_peer();
  Destination undialable = dialler.destination;
};

TEST_F(ReverseCallTest, OneConnectionCarriesPayloadsInBothDirectionsAtOnce) {
  const Payload payload = generate_payload(kMaxPayloadSize);
  auto forward_call = start_call(dialler, listener.destination, kEcho, {"forward", payload});
  const auto reverse = call(listener, dialler.destination, kEcho, {"reverse", payload});
  const auto forward = finish_call(forward_call);
  ASSERT_THAT(reverse, succeeds());
  ASSERT_THAT(forward, succeeds());
  EXPECT_EQ(reverse->message.body, "reverse");
  EXPECT_EQ(reverse->message.payload.get_bytes(), payload.get_bytes());
  EXPECT_EQ(forward->message.payload.get_bytes(), payload.get_bytes());
  EXPECT_EQ(count_dials(dialler) + count_dials(listener), 1);
}

TEST_F(ReverseCallTest, FreshCallDialsAlthoughThePeerHasOfferedAConnection) {
  EXPECT_THAT(call(listener, dialler.destination, kEcho, {}, {.use_fresh_connection = true}),
              succeeds());
  EXPECT_EQ(count_dials(listener), 1);
}

TEST_F(ReverseCallTest, PeerWithoutAHandlerOffersNoConnection) {
  const Peer client = start_peer();
  client->set_handler(nullptr);
  ASSERT_THAT(call(client, listener.destination, kEcho), succeeds());
  EXPECT_FALSE(listener->is_connected(*client.destination.key));
}

TEST_F(ReverseCallTest, CallThatMayNotDialFailsOnceTheConnectionHasClosed) {
  auto running_call = start_call(listener, undialable, kHang);
  ASSERT_TRUE(wait_until([&] { return handler.running_count == 1; }));
  dialler->disconnect(*listener.destination.key);
  EXPECT_THAT(finish_call(running_call), fails_with(ErrorCode::kConnectionFailed, "no open"));
  EXPECT_EQ(handler.running_count, 0);
  EXPECT_EQ(count_dials(listener), 0);
}

TEST_F(ReverseCallTest, KeptFreshConnectionReplacesTheOldOneAfterItsStreamsEnd) {
  auto running_call = start_call(listener, undialable, kHang);
  ASSERT_TRUE(wait_until([&] { return handler.running_count == 1; }));
  ASSERT_THAT(replace_connection(), succeeds());
  EXPECT_EQ(dialler->get_statistics().connection_count, 2);
  EXPECT_EQ(handler.running_count, 1);
  running_call = {};
  EXPECT_TRUE(wait_until([&] { return listener->get_statistics().connection_count == 1; }));
  EXPECT_THAT(call(listener, undialable, kEcho), succeeds());
}

TEST_F(ReverseCallTest, ReplacedConnectionStaysOpenForRequestsInFlight) {
  ASSERT_THAT(replace_connection(), succeeds());
  EXPECT_EQ(dialler->get_statistics().connection_count, 2);
}

TEST_F(ReverseCallTest, ReleasedConnectionCloses) {
  listener->release_connection(*dialler.destination.key);
  EXPECT_FALSE(listener->is_connected(*dialler.destination.key));
  EXPECT_TRUE(wait_until([&] { return dialler->get_statistics().connection_count == 0; }));
}

}  // namespace
}  // namespace larkspur::transport
