#include "tests/membership/fixture.hpp"

namespace larkspur::membership_sim {
namespace {

// Applies one random fault. The bootstrap node keeps its address.
void inject_fault(RouterNetwork& network) {
  Random& random = network.world.get_random();
  Member& member = network.members[random.generate_below(network.members.size())];
  member.host.loop.set_paused(false);
  switch (random.generate_below(9)) {
    case 0:
      return RouterNetwork::power_off(member);
    case 1:
      return member.running.reset();
    case 2:
      member.running.reset();
      member.host.disk.content = {};
      member.host.loop.set_clock_offset(1h * (static_cast<int>(random.generate_below(11)) - 5));
      return network.start_member(member);
    case 3:
      return member.host.loop.set_paused(true);
    case 4:
      member.host.firewall = random() % 2 == 0 ? sim::Firewall::kDrop : sim::Firewall::kReject;
      return;
    case 5:
      if (member.host.index != 0) network.world.get_network().assign_new_address(member.host);
      return;
    case 6:
      return network.world.get_network().set_partition(
          [sides = random(), is_one_way = random() % 2 == 0](const sim::Host& source,
                                                             const sim::Host& target) {
            const uint64_t source_side = sides >> source.index % 64 & 1;
            const uint64_t target_side = sides >> target.index % 64 & 1;
            return is_one_way ? source_side < target_side : source_side != target_side;
          });
    case 7:
      return network.world.get_network().set_partition({});
    default:
      network.start_new_member();
  }
}

void remove_faults(RouterNetwork& network) {
  network.world.get_network().set_partition({});
  for (Member& member : network.members) {
    member.host.loop.set_paused(false);
    member.host.firewall = sim::Firewall::kOpen;
    if (!member.running) network.start_member(member);
  }
}

// With --gtest_shuffle --gtest_repeat=N, each repetition uses other seeds. The second parameter
// is relayed_nodes.
class RandomFaultTest : public testing::TestWithParam<std::tuple<int, bool>> {};

TEST_P(RandomFaultTest, NetworkConvergesAfterTheFaultsEnd) {
  spdlog::set_level(spdlog::level::err);
  const int base_seed =
      GTEST_FLAG_GET(shuffle) ? 100 * testing::UnitTest::GetInstance()->random_seed() : 0;
  const uint64_t seed = base_seed + std::get<int>(GetParam());
  SCOPED_TRACE(testing::Message() << "seed " << seed);
  RouterNetwork network({.seed = seed});
  network.world.get_config().parameters.allows_relayed_nodes = std::get<bool>(GetParam());
  Random& random = network.world.get_random();
  for (uint64_t count = 5 + random.generate_below(20); count > 0; --count) {
    network.start_new_member(
        sim::Firewall::kOpen,
        {.latency = 5ms + 1ms * random.generate_below(95), .loss_fraction = 0.005});
  }
  for (int fault = 0; fault < 25; ++fault) {
    network.world.run_for(1ms * random.generate_below(random() % 2 == 0 ? 2'000 : 60'000));
    inject_fault(network);
  }
  remove_faults(network);
  ASSERT_TRUE(network.wait_until_converged(180s)) << network.describe_members();
  network.world.run_for(60s);
  EXPECT_TRUE(network.wait_until_converged(0s));
  EXPECT_EQ(network.measure_lookup_accuracy(network.add_client(), 50), 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultTest,
                         testing::Combine(testing::Range(1, 11), testing::Bool()));

}  // namespace
}  // namespace larkspur::membership_sim
