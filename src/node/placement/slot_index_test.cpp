// A SlotIndex whose slots are large enough to be updated in parts.
#include "node/placement/slot_index.hpp"

#include <gtest/gtest.h>

#include "node/placement/section_fixture.hpp"
#include "testing/support/known_bug.hpp"
#include "testing/world/world.hpp"

namespace larkspur::placement {
namespace {

class LargeSlotTest : public testing::Test {
 protected:
  LargeSlotTest() {
    for (size_t node = 0; node < section.records.size(); ++node)
      section.set_bands(node, {make_position_mask(node == 0 ? 64 : 32)});
    section.update_view();
  }

  const ViewPtr& get_view() const { return section.history.get_view(); }

  // Stores chunks in the first 16 slots. Of the addresses that are not in the own share, it takes
  // one in `surplus_period`.
  std::vector<ChunkEntry> store_chunks(size_t count, uint64_t surplus_period = 200) {
    std::vector<ChunkEntry> entries;
    SlotRanking ranking(*get_view());
    while (entries.size() < count) {
      const AddressRange slot = get_view()->get_slot_range(entries.size() * 16 / count);
      const Position position = slot.first | section.random() >> slot.prefix_length;
      if (section.random.generate_below(surplus_period) != 0 &&
          ranking.assign_address(position).find_duty(get_view()->own_id_prefix) == nullptr)
        continue;
      auto address = section.random.generate_id<ChunkAddress>();
      std::ranges::copy(encode_big_endian(position), address.bytes.begin());
      EXPECT_TRUE(
          world.run_task(store.put_chunk(address, {Payload::make_size_only("", kMiB), ""})));
      entries.push_back({address, kMiB});
    }
    return entries;
  }

  // Returns how many chunks the update has listed.
  uint64_t update_index(SlotIndex& updated) {
    host.disk.listed_chunk_count = 0;
    gaining_peers.clear();
    EXPECT_TRUE(world.run_task(updated.update_slots(get_view(), gaining_peers)));
    return host.disk.listed_chunk_count;
  }

  void expect_equal_to_new_index(const SlotIndex& actual) {
    SlotIndex expected(store);
    update_index(expected);
    ASSERT_EQ(actual.get_fingerprints(), expected.get_fingerprints());
    for (const auto& [peer, fingerprint] : expected.get_fingerprints())
      ASSERT_TRUE(std::ranges::equal(actual.summarize_lists(peer), expected.summarize_lists(peer)));
    for (size_t role = 0; role < kRoleCount; ++role)
      ASSERT_EQ(actual.get_byte_count(static_cast<Role>(role)),
                expected.get_byte_count(static_cast<Role>(role)));
  }

  void change_section(bool is_mass_absence) {
    // Half of the nodes leave at once, and return one by one with their bands syncing.
    for (size_t count = is_mass_absence ? section.records.size() / 2 : 0; count > 0; --count) {
      absent_records.push_back(section.records.back());
      section.records.pop_back();
    }
    if (absent_records.empty()) {
      section.change_random_node();
    } else {
      section.records.push_back(absent_records.back());
      absent_records.pop_back();
      for (const size_t node : {section.records.size() - 1, section.random.generate_below(8)}) {
        const Bands bands = section.records[node]->get_bands();
        section.set_bands(node, {bands.syncing_mask, bands.active_mask});
      }
      section.update_view(10s);
    }
  }

  std::vector<RecordPtr> absent_records;
  sim::World world{{}};
  sim::Host& host = world.add_host();
  sim::SimulatedStore store{host.loop, host.random, host.disk};
  TestSection section{470};
  SlotIndex index{store};
  std::set<uint64_t> gaining_peers;
};

TEST_F(LargeSlotTest, ListsUnderATenthOfTheChunksWhenOneSiblingFailsOrReturns) {
  store_chunks(8000);
  update_index(index);
  uint64_t listed_count = 0;
  for (size_t node = 1; node <= 40; ++node) {
    const RecordPtr record = std::exchange(section.records[node], section.records.back());
    section.records.pop_back();
    section.update_view();
    listed_count += update_index(index);
    section.records.push_back(record);
    section.update_view();
    listed_count += update_index(index);
  }
  EXPECT_GT(listed_count, 0);
  EXPECT_LT(listed_count / 80, 800);
  expect_equal_to_new_index(index);
}

TEST_F(LargeSlotTest, ListsUnderHalfOfTheChunksAtAStartWhileManySiblingsAreAbsent) {
  constexpr size_t kChunkCount = 2000;
  store_chunks(kChunkCount);
  update_index(index);
  SlotIndex restored(store);
  restored.restore_snapshot(index.take_snapshot());
  section.records.resize(section.records.size() * 7 / 10);
  section.update_view();
  const uint64_t listed_count = update_index(restored);
  expect_equal_to_new_index(restored);
  EXPECT_KNOWN_BUG(listed_count < kChunkCount / 2) << "listed_count is " << listed_count;
}

TEST_F(LargeSlotTest, ListsNothingForChunksThatItIsToldOf) {
  store_chunks(2000);
  update_index(index);
  for (const ChunkEntry& entry : store_chunks(50)) index.add_stored_chunk(entry);
  EXPECT_EQ(update_index(index), 0);
  expect_equal_to_new_index(index);
}

TEST_F(LargeSlotTest, ListsNothingAfterARestartOfTheOwnNode) {
  store_chunks(2000);
  update_index(index);
  EXPECT_EQ(index.count_unsaved_chunks(), 2000);
  SlotIndex restored(store);
  restored.restore_snapshot(
      decode_snapshot(encode_snapshot(index.take_snapshot()), section.parameters).value());
  const auto nodes = section.history.list_remembered_nodes(section.time);
  section.history = {};
  section.history.restore_nodes(nodes);
  for (const Bands& bands : {Bands{.syncing_mask = UINT64_MAX}, Bands{UINT64_MAX}}) {
    section.set_bands(0, bands);
    section.update_view();
    EXPECT_EQ(update_index(restored), 0);
    expect_equal_to_new_index(restored);
  }
  EXPECT_EQ(restored.count_unsaved_chunks(), 0);
}

TEST_F(LargeSlotTest, ListsASlotOnlyIfItGainsOver256Chunks) {
  store_chunks(2000);
  update_index(index);
  for (const size_t count_per_slot : {256, 257}) {
    for (const ChunkEntry& entry : store_chunks(16 * count_per_slot)) index.add_stored_chunk(entry);
    EXPECT_EQ(update_index(index) == 0, count_per_slot == 256);
    expect_equal_to_new_index(index);
  }
}

TEST_F(LargeSlotTest, ListsTheSlotsThatExceedTheSizeOfASnapshot) {
  while (section.records.size() < 800) section.add_node({make_position_mask(32)});
  section.update_view();
  store_chunks(2000);
  update_index(index);
  SlotSnapshot snapshot = index.take_snapshot();
  SlotSummary large = snapshot.slots.begin()->second;
  large.lists.clear();
  for (const SectionNode& node : get_view()->nodes) {
    for (uint8_t kind = 0; kind < 4; ++kind)
      large.lists.push_back(
          {node.id_prefix, {ListKey::from_slot(0, ListKind{kind}), UINT32_MAX, UINT64_MAX, 1}});
  }
  for (uint32_t number = 16; number < 1024; ++number) snapshot.slots[number] = large;
  const std::string bytes = encode_snapshot(snapshot);
  EXPECT_LE(bytes.size(), kMaxSnapshotSize);
  EXPECT_GT(bytes.size(), kMaxSnapshotSize - kMiB);
  SlotSnapshot decoded = decode_snapshot(bytes, section.parameters).value();
  EXPECT_LT(decoded.slots.size(), snapshot.slots.size());
  SlotIndex restored(store);
  // Half of the stored slots are omitted too, and the store lacks slot 16.
  std::erase_if(decoded.slots,
                [](const auto& entry) { return entry.first < 8 || entry.first > 16; });
  restored.restore_snapshot(std::move(decoded));
  update_index(restored);
  expect_equal_to_new_index(restored);
}

TEST_F(LargeSlotTest, ListsNothingWhenTheOwnNodeWithdraws) {
  store_chunks(2000);
  update_index(index);
  section.set_bands(0, {});
  section.update_view();
  EXPECT_EQ(update_index(index), 0);
  EXPECT_EQ(index.get_byte_count(Role::kDistant), 2000 * kMiB);
}

TEST_F(LargeSlotTest, RejectsASnapshotOfOtherParameters) {
  update_index(index);
  ++section.parameters.standby_count;
  EXPECT_FALSE(decode_snapshot(encode_snapshot(index.take_snapshot()), section.parameters));
}

TEST_F(LargeSlotTest, RejectsASnapshotFromBeforeAnExtraStandby) {
  update_index(index);
  ++section.parameters.extra_standby_count;
  EXPECT_FALSE(decode_snapshot(encode_snapshot(index.take_snapshot()), section.parameters));
}

TEST_F(LargeSlotTest, EqualsANewIndexWithPartTimeNodesAndExtraStandbys) {
  section.records.resize(40);
  section.update_view(kMaxAbsence);
  section.update_view(kMaxAbsence);
  store_chunks(1500, 4);
  update_index(index);
  for (int step = 0; step < 120 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    if (step % 40 == 0) {
      const std::vector<RecordPtr> records = section.records;
      section.parameters.extra_standby_count = step / 40;
      section.records.resize(records.size() / 2);
      section.update_view();
      section.records = records;
      section.update_view(kMinPartTimeAbsence);
      ASSERT_GT(std::ranges::count(get_view()->nodes, true, &SectionNode::is_part_time), 10);
    }
    section.change_random_node();
    index.restore_snapshot(
        decode_snapshot(encode_snapshot(index.take_snapshot()), section.parameters)
            .value_or(index.take_snapshot()));
    update_index(index);
    expect_equal_to_new_index(index);
  }
}

TEST_F(LargeSlotTest, EqualsANewIndexAfterAnyChangesFailuresFalseHintsAndRestarts) {
  Random& random = section.random;
  section.records.resize(60);
  section.update_view(kMaxAbsence);
  section.update_view(kMaxAbsence);
  std::vector<ChunkEntry> entries = store_chunks(1500, 4);
  std::string snapshot;
  for (int step = 0; step < 400 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    for (const ChunkEntry& entry : store_chunks(8, 4)) {
      if (random.generate_below(8) != 0) index.add_stored_chunk(entry);
      if (random.generate_below(8) == 0) index.announce_address(entry.address);
    }
    index.add_stored_chunk(entries[random.generate_below(entries.size())]);
    ASSERT_TRUE(
        world.run_task(store.remove_chunk(entries[random.generate_below(entries.size())].address)));
    change_section(/*is_mass_absence=*/step % 50 == 10);
    if (step % 11 == 5) {
      host.disk.has_unreadable_index = true;
      std::ignore = world.run_task(index.update_slots(get_view(), gaining_peers));
      host.disk.has_unreadable_index = false;
      continue;
    }
    if (step % 7 == 6)
      index.restore_snapshot(decode_snapshot(snapshot, section.parameters).value());
    if (step % 4 == 2) snapshot = encode_snapshot(index.take_snapshot());
    update_index(index);
    expect_equal_to_new_index(index);
  }
}

TEST_F(LargeSlotTest, ReportsEveryPeerThatGains) {
  store_chunks(2000);
  update_index(index);
  const auto count_chunks = [&] {
    std::map<uint64_t, size_t> counts;
    for (const auto& [peer, fingerprint] : index.get_fingerprints()) {
      for (const ListSummary& list : index.summarize_lists(peer)) counts[peer] += list.chunk_count;
    }
    return counts;
  };
  for (int step = 0; step < 200; ++step) {
    auto previous_counts = count_chunks();
    section.change_random_node();
    update_index(index);
    for (const auto& [peer, count] : count_chunks())
      ASSERT_TRUE(count <= previous_counts[peer] || gaining_peers.contains(peer));
  }
}

}  // namespace
}  // namespace larkspur::placement
