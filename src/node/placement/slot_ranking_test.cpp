#include "node/placement/slot_ranking.hpp"

#include <gtest/gtest.h>

#include "node/placement/section_fixture.hpp"
#include "node/placement/slot_index.hpp"
#include "testing/world/world.hpp"

namespace larkspur::placement {
namespace {

TEST(SlotRanking, AnAddressPoolAndItsSubnetsExcludeEachOther) {
  for (const auto& addresses : {std::array{"11.5.0.2", "11.5.9.9", "11.6.0.2"},
                                std::array{"2001:db8:1::2", "2001:db8:9::9", "2001:db9:1::2"}}) {
    TestSection section(addresses.size());
    for (size_t index = 0; index < addresses.size(); ++index) {
      NodeRecord record = *section.records[index];
      record.endpoint.address = IpAddress::from_text(addresses.at(index)).value_or(IpAddress());
      record.route.has_address_pool = index == 0;
      section.records[index] = std::make_shared<const NodeRecord>(std::move(record));
    }
    SlotRanking ranking(*section.update_view());
    for (int step = 0; step < 50; ++step) {
      const Position target = section.random();
      const auto records = rank_nodes(section.records, target, 3, FailureDomain::kSubnet);
      EXPECT_EQ(records.size(), 2);
      EXPECT_EQ(std::ranges::count(records, section.records.back()), 1);
      EXPECT_TRUE(std::ranges::equal(records, ranking.rank_holders(target, Scope::kPresent, 3), {},
                                     {}, [](const auto& holder) { return holder.node->record; }));
    }
  }
}

TEST(SlotRanking, EqualsRankNodesForAnyWeightsAndDepths) {
  TestSection section(60);
  for (size_t step = 0; step < 300; ++step) {
    section.change_random_node();
    section.set_bands(1 + step % 20, {0x00ff, 0xff00, 0xf'ffff, 1});
    SlotRanking ranking(*section.update_view());
    for (const Position target : {section.random(), section.random()}) {
      std::vector<RecordPtr> records;
      for (const auto& holder : ranking.rank_holders(target, Scope::kPresent, 9))
        records.push_back(holder.node->record);
      ASSERT_EQ(records, rank_nodes(section.records, target, 9, FailureDomain::kSubnet,
                                    PositionSet::kActiveAndSyncing));
    }
  }
}

TEST(SlotRanking, AssignsAnAddressAlikeWhateverItAssignedBefore) {
  TestSection section(40);
  const auto describe_duty = [](const Duty& duty) {
    return std::tuple(duty.node, duty.reason, duty.is_member);
  };
  for (int step = 0; step < 100; ++step) {
    section.change_random_node();
    const SectionView& view = *section.history.get_view();
    SlotRanking ranking(view);
    Position target = section.random();
    for (int index = 0; index < 100; ++index) {
      target ^= section.random() >> (9 + section.random.generate_below(12));
      const Assignment expected = SlotRanking(view).assign_address(target);
      const Assignment& assignment = ranking.assign_address(target);
      ASSERT_EQ(assignment.reach, expected.reach);
      ASSERT_TRUE(
          std::ranges::equal(assignment.duties, expected.duties, {}, describe_duty, describe_duty));
    }
  }
}

TEST(SlotIndex, EqualsANewIndexAfterEachChangeAndReportsEveryPeerThatGains) {
  sim::World world({});
  sim::Host& host = world.add_host();
  sim::SimulatedStore store(host.loop, host.random, host.disk);
  TestSection section(60);
  SlotIndex index(store);
  const auto update_index = [&](SlotIndex& updated) {
    std::set<uint64_t> gaining_peers;
    EXPECT_TRUE(world.run_task(updated.update_slots(section.history.get_view(), gaining_peers)));
    return gaining_peers;
  };
  const auto count_chunks = [&](uint64_t peer) {
    size_t count = 0;
    for (const ListSummary& summary : index.summarize_lists(peer)) count += summary.chunk_count;
    return count;
  };
  section.update_view();
  for (int step = 0; step < 60; ++step) {
    for (int count = 0; count < 8; ++count) {
      ASSERT_TRUE(world.run_task(store.put_chunk(section.random.generate_id<ChunkAddress>(),
                                                 {Payload::make_size_only("", kMiB), ""})));
    }
    EXPECT_TRUE(update_index(index).empty() || step == 0);
    std::map<uint64_t, size_t> previous_counts;
    for (const auto& [peer, fingerprint] : index.get_fingerprints())
      previous_counts[peer] = count_chunks(peer);

    section.change_random_node();
    const std::set<uint64_t> gaining_peers = update_index(index);
    SlotIndex new_index(store);
    update_index(new_index);
    ASSERT_EQ(index.get_fingerprints(), new_index.get_fingerprints());
    for (size_t role = 0; role < kRoleCount; ++role) {
      ASSERT_EQ(index.get_byte_count(static_cast<Role>(role)),
                new_index.get_byte_count(static_cast<Role>(role)));
    }
    for (const auto& [peer, fingerprint] : index.get_fingerprints()) {
      ASSERT_TRUE(count_chunks(peer) <= previous_counts[peer] || gaining_peers.contains(peer));
    }
  }
}

}  // namespace
}  // namespace larkspur::placement
