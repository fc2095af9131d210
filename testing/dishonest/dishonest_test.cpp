#include "testing/dishonest/dishonest_fixture.hpp"

namespace larkspur::sim {
namespace {

class OneDishonestNodeTest
    : public DishonestTest,
      public testing::WithParamInterface<std::pair<const std::string, Behavior>> {};

TEST_P(OneDishonestNodeTest, FailsNoTransferMovesNoPriceAndEvictsNoHonestNode) {
  constexpr size_t kHonestCount = 9;
  add_nodes(kHonestCount, {GetParam().second});
  const auto process = cluster.start_client(user);
  const TimePoint start_time = world.get_time();
  const Chunks chunks = upload(*process, {"file", 1000});
  const Duration upload_duration = world.get_time() - start_time;
  EXPECT_TRUE(download(chunks));
  fmt::print("upload {:.1f} s, download {:.1f} s, {} variants, {:.3f} times the bytes\n",
             to_seconds(upload_duration),
             to_seconds(world.get_time() - start_time - upload_duration), variants.size(),
             static_cast<double>(process->context.transport.get_statistics().sent_payload_bytes) /
                 (1000 * kMiB));
  expect_honest_prices_paid_once(chunks);

  world.run_for(2min);
  EXPECT_EQ(cluster.nodes.back().host.disk.put_count == 0,
            GetParam().second == Behavior::kReceiptWithoutStoring);
  for (size_t index = 0; index < kHonestCount; ++index) {
    const Membership& membership = cluster.nodes[index].get_node()->get_membership();
    for (size_t peer_index = 0; peer_index < kHonestCount; ++peer_index) {
      EXPECT_TRUE(peer_index == index ||
                  membership.find_peer(cluster.nodes[peer_index].identity.id));
    }
  }
  for (const UploadedChunk& chunk : chunks) {
    for (const NodeHost* holder : cluster.rank_holders(chunk.address)) {
      ASSERT_TRUE(holder == &cluster.nodes.back() || holder->has_chunk(chunk.address));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Behaviors, OneDishonestNodeTest,
                         testing::ValuesIn(dishonest::get_behaviors_by_name()),
                         [](const auto& test) {
                           std::string name = test.param.first;
                           std::ranges::replace(name, '-', '_');
                           return name;
                         });

TEST_F(DishonestTest, TwoExtremeQuotersAndAMissingQuoteMoveNoPrice) {
  add_nodes(6, {Behavior::kExtremeQuotes, Behavior::kExtremeQuotes, Behavior::kRefusedQuotes});
  expect_honest_prices_paid_once(upload(*cluster.start_client(user), {"file", 500},
                                        make_save_options({.max_price = {{1000}}})));
}

TEST_F(DishonestTest, AnUploadCompletesWhileFivePercentOfTheNodesRefuseQuotes) {
  expect_upload_despite_refusals(20, 1500);
}

TEST_F(DishonestTest, AnUploadCompletesWhileOneOfSixNodesRefusesQuotes) {
  for (const uint64_t percent : {10, 10, 55, 65, 75}) cluster.register_node().set_fullness(percent);
  add_nodes(0, {Behavior::kRefusedQuotes});
  const Chunks chunks = upload(*cluster.start_client(user), {"file", 200});
  EXPECT_EQ(chunks.size(), 200);
  EXPECT_GT(std::ranges::max_element(variants, {}, &VariantChoices::value_type::second)->second,
            15);
}

}  // namespace
}  // namespace larkspur::sim
