#include "common/dht/peer_table.hpp"
#include "common/rpc/relay_rpc.hpp"
#include "tests/membership/fixture.hpp"

namespace larkspur::membership_sim {
namespace {

class SectionTest : public RouterFixture {
 protected:
  using RouterFixture::RouterFixture;

  bool has_depth(int depth) const {
    return std::ranges::all_of(network.members, [&](const Member& member) {
      return !member.running || member.get_router().get_known_range().prefix_length == depth;
    });
  }

  uint64_t count_dials() const {
    uint64_t dial_count = 0;
    for (const Member& member : network.members) {
      if (member.running)
        dial_count += member.running->process.transport.get_statistics().dial_count;
    }
    return dial_count;
  }

  int& section_depth = world.get_config().parameters.section_depth;
};

TEST_F(SectionTest, TableHasTheWholeSectionAndAFewPeersPerBucket) {
  section_depth = 2;
  start_network(220);
  ASSERT_TRUE(has_depth(2));
  const auto records = network.list_true_records();
  for (const Member& member : network.members) {
    const AddressRange section = member.get_router().get_known_range();
    const auto is_sibling = [&](const RecordPtr& node) { return get_section(*node) == section; };
    const auto peers = member.get_router().list_peers();
    const size_t sibling_count = std::ranges::count_if(peers, is_sibling);
    EXPECT_EQ(sibling_count + 1, std::ranges::count_if(records, is_sibling));
    EXPECT_EQ(peers.size() - sibling_count, 2 * dht::kBucketSize);
  }
}

TEST_F(SectionTest, FewNodesInManySectionsShareOneTable) {
  section_depth = 6;
  start_network(12);
  EXPECT_TRUE(has_depth(0));
  EXPECT_EQ(network.measure_lookup_accuracy(network.add_client(), 100), 1);
}

// With the second seed, a table narrows while a returning peer awaits its dial.
class ShrunkSectionTest : public testing::WithParamInterface<uint64_t>, public SectionTest {
 protected:
  ShrunkSectionTest() : SectionTest({.seed = GetParam()}) {}
};

TEST_P(ShrunkSectionTest, SiblingTakesOverAShrunkSectionAndReturnsIt) {
  section_depth = 1;
  start_network(100);
  ASSERT_TRUE(has_depth(1));
  for (const size_t survivor_count : {3, 0}) {
    std::vector<Member*> stopped;
    const AddressRange bootstrap_section = network.members[0].get_router().get_known_range();
    for (size_t index = 0; Member & member : network.members) {
      if (bootstrap_section.contains(member.identity.id.get_prefix()) || index++ < survivor_count)
        continue;
      stopped.emplace_back(&member)->running.reset();
    }
    EXPECT_TRUE(network.wait_until_converged(2min)) << survivor_count;
    EXPECT_TRUE(world.run_until([&] { return has_depth(0); }, 10s));
    for (Member* member : stopped) network.start_member(*member);
    EXPECT_TRUE(world.run_until([&] { return network.has_final_states() && has_depth(1); }, 1min));
    EXPECT_TRUE(network.wait_until_converged(30s));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ShrunkSectionTest, testing::Values(1, 601));

TEST_F(SectionTest, NodeThatAloneHasWidenedItsTableNarrowsItAgain) {
  section_depth = 1;
  start_network(100);
  const Member& member = network.members.front();
  std::vector<Member*> siblings;
  for (Member& other : network.members) {
    if (member.get_router().get_known_range().contains(other.identity.id.get_prefix()))
      siblings.push_back(&other);
  }
  // That is enough to keep a table of its own, but not to get one.
  for (; siblings.size() > 32; siblings.pop_back()) siblings.back()->running.reset();
  world.run_for(2min);
  ASSERT_TRUE(has_depth(1));
  const Member& hidden = *siblings.back();
  world.get_network().set_dial_filter([&](const sim::Host& source, const sim::Host& target) {
    return &source == &member.host && &target == &hidden.host;
  });
  // Otherwise a detour would keep it in the table.
  hidden.running->interceptor = [](const IncomingRequest& request) {
    return request.method == Rpc<wire::DeliverRequest>::kMethod
               ? std::optional(answer_with(make_error(ErrorCode::kUnavailable, "no detour")))
               : std::nullopt;
  };
  member.get_router().report_failure(hidden.identity.id);
  ASSERT_TRUE(world.run_until([&] { return !has_depth(1); }, 2min));
  world.get_network().set_dial_filter({});
  EXPECT_TRUE(world.run_until([&] { return has_depth(1); }, 2min));
}

TEST_F(SectionTest, ASectionWithoutADialableNodeSharesItsSiblingsTable) {
  section_depth = 1;
  world.get_config().parameters.allows_relayed_nodes = true;
  const auto section =
      AddressRange::from_prefix(network.start_new_member().identity.id.get_prefix(), 1);
  std::vector<Member*> last_dialable;
  for (int index = 0; index < 100; ++index) {
    Member& member = network.add_member();
    if (!section.contains(member.identity.id.get_prefix())) {
      if (last_dialable.size() < 3) {
        last_dialable.push_back(&member);
      } else {
        member.host.firewall = sim::Firewall::kDrop;
      }
    }
    network.start_member(member);
  }
  ASSERT_TRUE(world.run_until([&] { return network.has_final_states() && has_depth(1); }, 4min));
  for (Member* member : last_dialable) member->running.reset();
  world.run_for(3min);
  EXPECT_FALSE(world.run_until([&] { return !has_depth(0); }, 1min));
  EXPECT_EQ(network.measure_lookup_accuracy(network.add_client(), 100), 1);
}

TEST_F(SectionTest, TablesSplitOnlyAfterTheLastBandHasMoved) {
  start_network(100);
  section_depth = 1;
  for (const Member& member : network.members) {
    const uint64_t parent_mask = member.host.index == 7 ? 1 : 0;
    member.get_router().publish_positions(NodeState::kActive, {0xffff, 0, parent_mask, 1});
  }
  EXPECT_FALSE(world.run_until([&] { return !has_depth(0); }, 2min, 1s));
  network.start_new_member();
  EXPECT_TRUE(network.wait_until_converged(20s));
  network.members[7].get_router().publish_positions(NodeState::kActive, {0xffff, 0, 0, 1});
  EXPECT_TRUE(world.run_until([&] { return has_depth(1); }, 10s));
}

TEST_F(SectionTest, IdleDialsDoNotGrowWithTheSection) {
  constexpr size_t kNodeCount = 120;
  start_network(kNodeCount);
  world.run_for(1min);
  const uint64_t old_count = count_dials();
  world.run_for(2min);
  EXPECT_LT((count_dials() - old_count) / kNodeCount, 50);
}

TEST_F(SectionTest, JoinerPacesTheConnectionsInBothDirections) {
  start_network(200);
  const Member& joiner = network.start_new_member();
  world.run_for(5s);
  EXPECT_LT(joiner.get_router().list_peers().size(), 130);
  EXPECT_LT(network.count_holders(joiner), 135);
  EXPECT_TRUE(network.wait_until_converged(15s));
}

}  // namespace
}  // namespace larkspur::membership_sim
