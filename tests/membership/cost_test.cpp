// The requests and handshakes of a join and of an idle node, which dominate their CPU time.
#include "common/rpc/routing_rpc.hpp"
#include "tests/membership/fixture.hpp"

namespace larkspur::membership_sim {
namespace {

class CostTest : public RouterFixture {
 protected:
  uint64_t count_handshakes() const {
    uint64_t count = 0;
    for (const Member& member : network.members) {
      const TransportStatistics statistics = member.running->process.transport.get_statistics();
      count += statistics.dial_count - statistics.port_check_count;
    }
    return count;
  }
};

TEST_F(CostTest, JoinCostsEachSiblingOneHandshakeAndNoGossip) {
  constexpr size_t kNodeCount = 120;
  start_network(kNodeCount);
  world.run_for(2min);
  std::map<MethodId, size_t> request_counts;
  for (const Member& member : network.members) {
    member.running->interceptor = [&](const IncomingRequest& request) {
      ++request_counts[request.method];
      return std::nullopt;
    };
  }
  const uint64_t handshake_count = count_handshakes();
  network.start_new_member();
  world.run_for(8s);
  ASSERT_TRUE(network.wait_until_converged(0s));
  // The self-checks of that time add about half a handshake for each node.
  EXPECT_LT(count_handshakes() - handshake_count, 1.8 * kNodeCount);
  EXPECT_LT(request_counts[Rpc<wire::GossipRequest>::kMethod], 0.2 * kNodeCount);
  // Two admissions, the announcement, and the routine probes of that time.
  EXPECT_LT(request_counts[Rpc<wire::PingRequest>::kMethod], 6 * kNodeCount);
  EXPECT_LT(request_counts[Rpc<wire::ListSectionRequest>::kMethod], kNodeCount / 3);
}

TEST_F(CostTest, IdleNodeMakesLittleMoreThanTheHandshakesOfItsSelfCheck) {
  constexpr size_t kNodeCount = 100;
  world.get_config().parameters.section_depth = 1;
  start_network(kNodeCount);
  world.run_for(3min);
  const uint64_t handshake_count = count_handshakes();
  world.run_for(2min);
  // Four witnesses, and in so small a network a visit to a bootstrap node with its lookup.
  EXPECT_LT(count_handshakes() - handshake_count, 7 * kNodeCount);
}

}  // namespace
}  // namespace larkspur::membership_sim
