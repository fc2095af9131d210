#include "client/coordinator_pool.hpp"

#include "testing/cluster/cluster_fixture.hpp"

namespace larkspur::sim {
namespace {

using CoordinatorPoolTest = ClusterTest;

TEST_F(CoordinatorPoolTest, AClaimedRateCountsUpToEightTimesTheNextHighest) {
  constexpr uint32_t kHonestKibPerSecond = 4096;
  cluster.add_nodes(5);
  const auto process = cluster.start_client(user);
  client::CoordinatorPool pool(process->context);
  std::vector<RecordPtr> records;
  for (const NodeHost& node : cluster.nodes) {
    records.push_back(node.get_record());
    pool.set_send_rate(records.back()->id, kHonestKibPerSecond);
  }
  client::GroupView view({}, process->context.get_parameters(), {});
  view.set_candidates(records);
  ASSERT_EQ(view.list_members().size(), 5);
  pool.set_send_rate(view.list_members().front()->id, 1000 * kHonestKibPerSecond);

  const auto choices = pool.list_transfer_choices(view);
  ASSERT_EQ(choices.size(), 5);
  EXPECT_EQ(choices.back().service_duration, 1s);
  EXPECT_EQ(choices.front().service_duration, 125ms);
}

}  // namespace
}  // namespace larkspur::sim
