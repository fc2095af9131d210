// Groups of dialable nodes that cannot dial each other, as behind a router without hairpin NAT.
#include "tests/membership/fixture.hpp"

namespace larkspur::membership_sim {
namespace {

class HairpinTest : public RouterFixture {
 protected:
  // Starts the members one by one, and returns whether all are in all tables within 10 minutes.
  bool has_full_tables(size_t node_count, std::function<bool(size_t, size_t)> is_blocked) {
    world.get_config().parameters.allows_relayed_nodes = true;
    world.get_network().set_dial_filter([=](const sim::Host& source, const sim::Host& target) {
      return is_blocked(source.index, target.index);
    });
    while (network.members.size() < node_count) {
      network.start_new_member();
      world.run_for(5s);
    }
    const auto is_in_all_tables = [&](const Member& member) {
      return network.count_holders(member) == node_count - 1;
    };
    return world.run_until([&] { return std::ranges::all_of(network.members, is_in_all_tables); },
                           10min, 1s);
  }
};

TEST_F(HairpinTest, FourNodesOfTenBehindOneRouterAreInAllTables) {
  EXPECT_TRUE(has_full_tables(10, [](size_t source, size_t target) {
    return source >= 6 && target >= 6;
  })) << network.describe_members();
}

TEST_F(HairpinTest, TwoGroupsThatOnlyThreeNodesConnectAreInAllTables) {
  EXPECT_TRUE(has_full_tables(13, [](size_t source, size_t target) {
    return source >= 3 && target >= 3 && (source < 8) != (target < 8);
  })) << network.describe_members();
}

}  // namespace
}  // namespace larkspur::membership_sim
