#include <thread>

#include "common/rpc/chunk_rpc.hpp"
#include "common/rpc/routing_rpc.hpp"
#include "common/transport/socket.hpp"
#include "common/transport/transport_fixture.hpp"

namespace larkspur::transport {
namespace {

using platform::Readiness;

constexpr MethodId kChunkMethod = Rpc<wire::FetchChunkRequest>::kMethod;

// Loopback answers a SYN at once, so no simultaneous open happens on it. This joins two dials in
// its place. tests/system/test_hole_punching.py has real routers.
class Bridge {
 public:
  ~Bridge() {
    thread_ = {};
    platform::close_socket(listener_);
  }

  Endpoint get_endpoint() const { return get_local_endpoint(listener_); }

  std::array<std::atomic<uint16_t>, 2> source_ports{};

 private:
  void forward_bytes(const std::stop_token& stop) {
    std::vector<int> sockets;
    std::string buffer(4 * kKiB, '\0');
    for (bool is_open = true; is_open && !stop.stop_requested();) {
      if (const auto accepted = accept_socket(listener_).value()) {
        source_ports.at(sockets.size()) = accepted->peer_endpoint.port;
        sockets.push_back(accepted->descriptor);
      }
      for (size_t index = 0; sockets.size() == 2 && index < 2; ++index) {
        const auto size = platform::receive_bytes(sockets[index], buffer);
        if (size) std::ignore = platform::send_bytes(sockets[1 - index], {buffer.data(), *size});
        is_open &= !platform::has_peer_closed(sockets[index]);
      }
      std::this_thread::sleep_for(1ms);
    }
    std::ranges::for_each(sockets, platform::close_socket);
  }

  int listener_ = open_listening_socket({kLoopback, 0}).value();
  std::jthread thread_{[this](const std::stop_token& stop) { forward_bytes(stop); }};
};

class PunchedPoolTest : public TransportTest, public RequestHandler {
 protected:
  Task<Result<Message>> handle_request(IncomingRequest& request) override {
    ++served_count;
    co_return Message{request.body, {}};
  }

  Peer start_relayed_peer(TransportLimits limits = {}) {
    Peer peer = start_peer({.limits = limits});
    peer->set_handler(this);
    EXPECT_THAT(call(peer, relay.destination, kEcho), succeeds());
    return peer;
  }

  HolePunch make_punch(const Endpoint& endpoint, const Peer& peer, bool is_initiator) const {
    return {endpoint, *peer.destination.key, *relay.destination.key, is_initiator};
  }

  // Returns the result of `responder`, which expects the key of `expected`.
  Result<> punch_hole(const Bridge& path, const Peer& initiator, const Peer& responder,
                      const Peer& expected) {
    std::vector<Task<Result<>>> punches;
    punches.push_back(responder->punch_hole(make_punch(path.get_endpoint(), expected, false)));
    punches.push_back(initiator->punch_hole(make_punch(path.get_endpoint(), responder, true)));
    return loop.run_task(gather(loop, std::move(punches))).front();
  }

  Result<CallResult> call_punched(const Peer& source, const Peer& peer, MethodId method) {
    return call(source, {.key = peer.destination.key, .may_dial = false, .is_punched = true},
                method);
  }

  size_t served_count = 0;
  Bridge bridge;
  Peer relay = start_peer();
  Peer caller = start_relayed_peer();
  Peer target = start_relayed_peer({.max_punched_connection_count = 1});
};

TEST_F(PunchedPoolTest, DialsFromThePortThatTheRelaySeesAndServesBothDirections) {
  ASSERT_THAT(punch_hole(bridge, caller, target, caller), succeeds());
  EXPECT_THAT(handler.last_peer_endpoint.port,
              testing::AnyOf(bridge.source_ports[0].load(), bridge.source_ports[1].load()));
  EXPECT_THAT(call_punched(caller, target, kChunkMethod), succeeds());
  EXPECT_THAT(call_punched(target, caller, kChunkMethod), succeeds());
}

TEST_F(PunchedPoolTest, CarriesNoTestOfReachability) {
  ASSERT_THAT(punch_hole(bridge, caller, target, caller), succeeds());
  EXPECT_FALSE(caller->is_connected(*target.destination.key));
  EXPECT_FALSE(target->is_connected(*caller.destination.key));
  EXPECT_THAT(call(caller, {.key = target.destination.key, .may_dial = false}, kChunkMethod),
              fails_with(ErrorCode::kConnectionFailed, "no open connection"));
  EXPECT_THAT(call_punched(caller, target, Rpc<wire::DeliverNonceRequest>::kMethod),
              fails_with(ErrorCode::kConnectionFailed, ""));
  EXPECT_EQ(served_count, 0);
  EXPECT_FALSE(target->is_punched(*caller.destination.key));
}

TEST_F(PunchedPoolTest, RefusesAnotherKey) {
  EXPECT_THAT(punch_hole(bridge, caller, target, relay), fails_with(ErrorCode::kWrongPeer, ""));
  EXPECT_FALSE(target->is_punched(*caller.destination.key));
}

TEST_F(PunchedPoolTest, ClosesAnIdleConnectionAtTheLimit) {
  ASSERT_THAT(punch_hole(bridge, caller, target, caller), succeeds());
  const Bridge other_bridge;
  const Peer other = start_relayed_peer();
  ASSERT_THAT(punch_hole(other_bridge, other, target, other), succeeds());
  EXPECT_FALSE(target->is_punched(*caller.destination.key));
}

TEST_F(PunchedPoolTest, AFailedPunchCountsAsAContactAndTowardTheDialBudget) {
  const Peer peer = start_relayed_peer({.nat_entry_count = 8});
  const HolePunch punch =
      make_punch({IpAddress::from_v4(0x7f000002), bridge.get_endpoint().port}, caller, false);
  EXPECT_THAT(loop.run_task(peer->punch_hole(punch)), fails_with(ErrorCode::kConnectionFailed, ""));
  EXPECT_TRUE(peer->get_last_contact_time(punch.endpoint.address));
  EXPECT_THAT(loop.run_task(peer->punch_hole(punch)), fails_with(ErrorCode::kBusy, "dial budget"));
}

TEST_F(PunchedPoolTest, TheResponderSendsNothingToAThirdParty) {
  const int listener = open_listening_socket({kLoopback, 0}).value();
  auto punch = target->punch_hole(make_punch(get_local_endpoint(listener), caller, false));
  punch.start();
  ASSERT_TRUE(wait_until([&] { return wait_for_socket(listener, Readiness::kReadable, 0); }));
  const int socket = accept_socket(listener).value().value().descriptor;
  run_for(100ms);
  EXPECT_FALSE(wait_for_socket(socket, Readiness::kReadable, 0));
  for (const int descriptor : {socket, listener}) platform::close_socket(descriptor);
}

}  // namespace
}  // namespace larkspur::transport
