#include <ranges>

#include "core/async.hpp"
#include "tests/membership/fixture.hpp"

namespace larkspur::membership_sim {
namespace {

// The parameter is section_depth.
class KeptConnectionTest : public RouterFixture, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    world.get_config().parameters.allows_relayed_nodes = true;
    world.get_config().parameters.section_depth = GetParam();
    start_network(100);
    world.run_for(4min);
  }
};

TEST_P(KeptConnectionTest, IdleNodeStaysConnectedToItsSiblingsExceptItsWitnesses) {
  const Member& member = network.members.back();
  size_t sibling_count = 0;
  size_t connected_count = 0;
  for (const RecordPtr& peer : member.get_router().list_peers()) {
    if (!member.get_router().get_sibling_range().contains(peer->id.get_prefix())) continue;
    ++sibling_count;
    connected_count += member.running->process.transport.is_connected(peer->key) ? 1 : 0;
  }
  if (GetParam() > 0) {
    EXPECT_EQ(connected_count, sibling_count);
  } else {
    EXPECT_NEAR(sibling_count - connected_count, 45, 15);
  }
}

TEST_P(KeptConnectionTest, NewStatefulNatIsNoticedWithinAMinute) {
  for (size_t index = 95; index < 100; ++index)
    network.members[index].host.firewall = sim::Firewall::kStatefulNat;
  const auto count_relayed_members = [&] {
    return std::ranges::count_if(network.members, [](const Member& member) {
      return member.get_router().get_own_record()->is_relayed();
    });
  };
  world.run_for(1min);
  EXPECT_EQ(count_relayed_members(), 5);
  EXPECT_FALSE(world.run_until([&] { return count_relayed_members() != 5; }, 5min, 1s));
}

TEST_P(KeptConnectionTest, NodeWhoseDialWasDroppedIsNoWitnessForTwoMinutes) {
  const Member& member = network.members.back();
  Transport& transport = member.get_router().get_context().transport;
  world.get_network().set_dial_filter(
      [&](const sim::Host& source, const sim::Host&) { return &source == &member.host; });
  std::vector<Task<Result<Reply<wire::ListSectionResponse>>>> calls;
  for (const Member& other : network.members | std::views::take(network.members.size() - 1)) {
    calls.push_back(call_rpc(transport, get_destination(*other.get_router().get_own_record()),
                             wire::ListSectionRequest(), {.timeout = 1s}));
  }
  world.run_task(gather(member.host.loop, std::move(calls)));
  world.get_network().set_dial_filter({});
  int witness_count = 0;
  for (const Member& server : network.members) {
    server.running->interceptor = [&](const IncomingRequest& request) {
      witness_count +=
          request.method == Rpc<wire::CheckReachabilityRequest>::kMethod &&
          request.peer_key == member.identity.key_pair.public_key &&
          !parse_message<wire::CheckReachabilityRequest>(request.body)->witness_record().empty();
      return std::nullopt;
    };
  }
  world.run_for(115s);
  EXPECT_EQ(witness_count, 0);
  world.run_for(1min);
  EXPECT_GT(witness_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Depths, KeptConnectionTest, testing::Values(0, 1));

}  // namespace
}  // namespace larkspur::membership_sim
