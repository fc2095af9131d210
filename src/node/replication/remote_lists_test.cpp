#include "node/replication/remote_lists.hpp"

#include "node/replication/need_queue.hpp"
#include "node/replication/test_network.hpp"

namespace larkspur::replication {
namespace {

TEST(RemoteLists, AnEarlierRoundDoesNotFinishALaterVersionOfItsList) {
  TestNetwork network(5);
  const placement::SlotIndex index(network.nodes[0].get_process().store);
  RemoteLists lists(index);
  const auto is_usable = [](uint64_t) { return true; };
  const auto start_reading = [&](uint32_t chunk_count) {
    lists.replace_lists(1, std::array{placement::ListSummary{.chunk_count = chunk_count}});
    return lists.start_round(Urgency::kRepair, is_usable);
  };
  const ListingRound earlier_round = start_reading(1);
  const ListingRound failed_round = start_reading(2);
  lists.finish_listing(earlier_round, 1, RemoteLists::State::kRead);
  lists.finish_listing(failed_round, 1, RemoteLists::State::kUnread);
  EXPECT_EQ(lists.find_urgency(is_usable), Urgency::kRepair);
}

// Lists are read only while the queue has room, which inherited chunks can take for hours.
TEST(RemoteLists, AResumptionIsReadAlthoughRepairFillsTheQueue) {
  TestNetwork network(5);
  const placement::SlotIndex index(network.nodes[0].get_process().store);
  RemoteLists lists(index);
  lists.start_catch_up(Urgency::kResumption);
  for (const uint64_t peer : {1, 2})
    lists.replace_lists(peer, std::array{placement::ListSummary{.chunk_count = 1}});
  lists.add_to_catch_up(2);
  NeedQueue queue(0);
  while (queue.has_room(Urgency::kRepair))
    queue.add_need(
        {.entry = {network.make_chunk().address}, .sources = {1, 2, 3, 4, 5}, .is_member = true});
  EXPECT_TRUE(queue.has_room(lists.find_urgency([](uint64_t) { return true; }).value()));
}

TEST(RemoteLists, ARoundTakesNoMoreFromItsOnlyPeerThanOneListingReturns) {
  TestNetwork network(5);
  const placement::SlotIndex index(network.nodes[0].get_process().store);
  RemoteLists lists(index);
  constexpr uint32_t kChunkCount = 100;
  std::array<placement::ListSummary, 200> summaries;
  for (uint32_t slot = 0; slot < summaries.size(); ++slot) {
    summaries.at(slot) = {placement::ListKey::from_slot(slot, {}), kChunkCount};
  }
  lists.replace_lists(1, summaries);
  const ListingRound round = lists.start_round(Urgency::kRepair, [](uint64_t) { return true; });
  EXPECT_LT(round.keys_by_peer.at(1).size() * kChunkCount, kMaxListedAddressCount);
}

// Starting again would never get past the chunks that the node declines.
TEST(RemoteLists, ALongListIsContinuedAndItsStartIsReadAgainOnlyAfterAChange) {
  TestNetwork network(5);
  const placement::SlotIndex index(network.nodes[0].get_process().store);
  RemoteLists lists(index);
  const auto is_usable = [](uint64_t) { return true; };
  const auto read_part = [&](RemoteLists::State state, Position last_position) {
    const ListingRound round = lists.start_round(Urgency::kRepair, is_usable);
    lists.finish_listing(round, 1, state, last_position);
    return round.first_positions_by_peer.at(1);
  };
  using enum RemoteLists::State;
  lists.replace_lists(1, std::array{placement::ListSummary{.chunk_count = 10'000}});
  EXPECT_EQ(read_part(kUnread, 100), 0);
  EXPECT_EQ(read_part(kUnread, 200), 100);
  lists.replace_lists(1, std::array{placement::ListSummary{.chunk_count = 10'001}});
  EXPECT_EQ(read_part(kRead, 300), 200);
  EXPECT_EQ(read_part(kUnread, 150), 0);
  EXPECT_EQ(read_part(kRead, 300), 150);
  EXPECT_EQ(lists.find_urgency(is_usable), std::nullopt);
}

}  // namespace
}  // namespace larkspur::replication
