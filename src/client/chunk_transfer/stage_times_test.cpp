#include "client/chunk_transfer/stage_times.hpp"

#include <gtest/gtest.h>

#include "client/chunk_transfer/throughput_fixture.hpp"

namespace larkspur::sim {
namespace {

using StageTimesTest = ThroughputTest;

TEST_F(StageTimesTest, PercentilesAreWithinFivePercent) {
  chunk_transfer::StageTimes times(user.host.loop);
  for (int index = 1; index <= 1000; ++index) times.add_duration(Stage::kSource, index * 1ms);
  const auto percentiles = times.compute_percentiles();
  ASSERT_EQ(percentiles.size(), 1);
  EXPECT_NEAR(to_seconds(percentiles.at(Stage::kSource).p50), 0.5, 0.025);
  EXPECT_NEAR(to_seconds(percentiles.at(Stage::kSource).p99), 0.99, 0.05);
}

TEST_F(StageTimesTest, ASlowLinkIsTheBottleneckOfBothDirections) {
  add_home_nodes(20);
  user.host.link = {25ms, 0.001, to_bytes_per_second(10), to_bytes_per_second(10)};
  const auto process = cluster.start_client(user);
  const Chunks chunks = upload(*process, {"file", 40});
  const TransferReport report = process->client.get_transfer_report(Direction::kUpload);
  EXPECT_EQ(report.bottleneck, Bottleneck::kLink);
  for (const Stage stage : {Stage::kQuote, Stage::kPayment, Stage::kTransfer, Stage::kForwarding})
    EXPECT_GT(report.stages.at(stage).p99, 0s) << get_stage_name(stage);
  EXPECT_GT(report.stages.at(Stage::kTransfer).p50, 800ms);
  ASSERT_TRUE(
      world.run_task(download_file(user.host.loop, process->client, list_addresses(chunks))));
  EXPECT_EQ(process->client.get_transfer_report(Direction::kDownload).bottleneck,
            Bottleneck::kLink);
}

}  // namespace
}  // namespace larkspur::sim
