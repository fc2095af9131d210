// The parts of repair that do no I/O.
#include <gtest/gtest.h>

#include "node/replication/need_queue.hpp"

namespace larkspur::replication {
namespace {

class CatchUpTest : public testing::Test {
 protected:
  static constexpr uint64_t kPeerCount = 100;

  void compare_all_but(uint64_t failed_count) {
    for (uint64_t peer = 0; peer < kPeerCount; ++peer) {
      catch_up.await_peer(peer, {});
      catch_up.record_comparison(peer, peer >= failed_count, {});
    }
  }
  BandMask get_pending_mask(Duration time) const {
    placement::SectionView view{.own_id_prefix = kPeerCount};
    for (uint64_t peer = 0; peer <= kPeerCount; ++peer)
      view.nodes.push_back({.id_prefix = peer, .record = std::make_shared<const NodeRecord>()});
    return catch_up.compute_pending_mask(TimePoint(time), remainder, view);
  }

  CatchUp catch_up{TimePoint()};
  CatchUp::Remainder remainder;
};

TEST_F(CatchUpTest, TwoSilentPeersCostTwoSeconds) {
  compare_all_but(2);
  EXPECT_NE(get_pending_mask(1s), 0);
  EXPECT_EQ(get_pending_mask(2s), 0);
}

TEST_F(CatchUpTest, PeersThatRecoverOneByOneDoNotRestartTheTimeout) {
  compare_all_but(20);
  catch_up.record_comparison(0, true, TimePoint(15s));
  EXPECT_NE(get_pending_mask(19s), 0);
  EXPECT_EQ(get_pending_mask(20s), 0);
}

TEST_F(CatchUpTest, ASilentMajorityIsNeverSkipped) {
  compare_all_but(50);
  EXPECT_NE(get_pending_mask(4min), 0);
  EXPECT_NE(get_pending_mask(24h), 0);
}

TEST_F(CatchUpTest, ChunksDelayOnlyTheirBandsAndNotIfTheirOnlySourceHasFailed) {
  compare_all_but(0);
  remainder = {.masks_by_peer = {{7, 0b001}, {8, 0b010}}, .corroborated_mask = 0b100};
  catch_up.record_failure(7);
  EXPECT_EQ(get_pending_mask(1min), 0b110);
}

TEST(NeedQueue, OrdersEndangeredChunksThenMembersThenStandbys) {
  NeedQueue queue(0);
  const auto add_need = [&](uint8_t number, decltype(Need::sources) sources, bool is_member) {
    queue.add_need({.entry = {{{number}}}, .sources = std::move(sources), .is_member = is_member});
  };
  add_need(1, {1, 2, 3}, false);
  add_need(2, {1}, true);
  add_need(2, {2, 3, 4, 5, 6}, true);
  add_need(3, {1, 2, 3, 4}, true);
  add_need(4, {1, 2}, false);
  std::vector<int> numbers;
  for (const auto& [need, source_hash] : queue.get_needs())
    numbers.push_back(need->entry.address.bytes[0]);
  EXPECT_EQ(numbers, (std::vector{4, 3, 2, 1}));
}

TEST(NeedQueue, OrdersAResumptionThenMembersThenNextMembersThenANewBandsStandbys) {
  NeedQueue queue(0);
  const decltype(Need::sources) sources = {1, 2, 3, 4, 5};
  queue.add_need({.entry = {{{1}}}, .sources = sources, .catch_up_mask = 1});
  queue.add_need({.entry = {{{2}}}, .sources = sources, .is_next_member = true});
  queue.add_need({.entry = {{{3}}}, .sources = {1, 2, 3}, .is_member = true});
  queue.add_need({.entry = {{{4}}},
                  .sources = sources,
                  .catch_up_mask = 1,
                  .is_resumption = true,
                  .is_member = true});
  queue.add_need({.entry = {{{5}}}, .sources = {1, 2}});
  std::vector<int> numbers;
  for (const auto& [need, source_hash] : queue.get_needs())
    numbers.push_back(need->entry.address.bytes[0]);
  EXPECT_EQ(numbers, (std::vector{5, 4, 3, 2, 1}));
}

TEST(NeedQueue, ARepeatedListingDoesNotExtendTheWaitForAForward) {
  NeedQueue queue(0);
  queue.add_need({.sources = {1, 2}, .forward_deadline = TimePoint(30s)});
  queue.add_need({.sources = {3}, .forward_deadline = TimePoint(40s)});
  EXPECT_EQ(queue.get_needs().begin()->need->forward_deadline, TimePoint(30s));
}

TEST(NeedQueue, NodesThatLackTheSameChunksStartWithDifferentOnes) {
  std::set<ChunkAddress> first_addresses;
  for (uint64_t id_prefix = 0; id_prefix < 4; ++id_prefix) {
    NeedQueue queue(id_prefix);
    for (Need need{.sources = {8, 9}}; need.entry.address.bytes[7] < 4;
         ++need.entry.address.bytes[7])
      queue.add_need(need);
    first_addresses.insert(queue.get_needs().begin()->need->entry.address);
  }
  EXPECT_EQ(first_addresses.size(), 4);
}

}  // namespace
}  // namespace larkspur::replication
