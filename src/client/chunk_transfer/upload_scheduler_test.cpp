#include "client/chunk_transfer/upload_scheduler.hpp"

#include "common/core/async.hpp"
#include "testing/cluster/cluster_fixture.hpp"

namespace larkspur::sim {
namespace {

using chunk_transfer::UploadScheduler;

class UploadSchedulerTest : public ClusterTest {
 protected:
  using Chunk = std::optional<UploadScheduler::LeasePtr>;

  void SetUp() override {
    cluster.add_nodes(3);
    for (const NodeHost& node : cluster.nodes) records.push_back(node.get_record());
  }

  void report_credit(size_t node_index, uint64_t chunk_count, uint64_t bytes_per_second = kMiB) {
    scheduler.add_report(records[node_index], {chunk_count * kMaxChunkSize, bytes_per_second});
    world.run_for(1ms);
  }

  Chunk& add_chunk(const std::vector<size_t>& holder_indexes) {
    UploadScheduler::Request request{.address = {},
                                     .byte_count = kMaxChunkSize,
                                     .holders = {},
                                     .may_use_outsider = [](const NodeRecord&) { return true; }};
    for (const size_t index : holder_indexes) request.holders.push_back({records[index]});
    Chunk& chunk = chunks.emplace_back();
    tasks.spawn(store_result(scheduler.acquire_lease(request), chunk, assigned));
    world.run_for(1ms);
    return chunk;
  }

  size_t count_leases(size_t node_index) const {
    return std::ranges::count_if(chunks, [&](const Chunk& chunk) {
      return chunk && (*chunk)->get_record() == records[node_index];
    });
  }

  Process process{world, user.host, user.account_key.public_key, std::nullopt};
  chunk_transfer::QueueProbe probe{process.context};
  chunk_transfer::TransferWindow window{process.context, {}, probe, Direction::kUpload};
  UploadScheduler scheduler{process.context, window};
  std::vector<RecordPtr> records;
  std::deque<Chunk> chunks;
  Condition assigned{user.host.loop};
  TaskScope tasks{user.host.loop};
};

TEST_F(UploadSchedulerTest, ChunksWithoutCreditLeaveTheLinkToLaterChunks) {
  report_credit(0, 2);
  while (chunks.size() < 3 * window.get_limit()) add_chunk({0});
  EXPECT_EQ(count_leases(0), 2);
  EXPECT_EQ(window.get_transfer_count(), 2);
  EXPECT_TRUE(add_chunk({1}));
}

TEST_F(UploadSchedulerTest, NewCreditGoesToTheOldestChunk) {
  report_credit(0, 1);
  for (int index = 0; index < 3; ++index) add_chunk({0});
  report_credit(0, 1);
  EXPECT_EQ(count_leases(0), 1) << "the report can be older than the running offer";
  chunks[0].value()->record_handover();
  report_credit(0, 1);
  EXPECT_TRUE(chunks[1]);
  EXPECT_FALSE(chunks[2]);
}

TEST_F(UploadSchedulerTest, ANodeWithoutCreditGetsOneProbe) {
  report_credit(0, 0);
  EXPECT_FALSE(add_chunk({0}).value()->has_credit());
  EXPECT_FALSE(add_chunk({0}));
}

TEST_F(UploadSchedulerTest, AFastOutsiderCoordinatesOnlyForSlowHolders) {
  report_credit(0, 3, kMiB / 2);
  report_credit(1, 10, 10 * kMiB);
  report_credit(2, 10, 50 * kMiB);
  EXPECT_EQ(add_chunk({0}).value()->get_record(), records[2]);
  EXPECT_EQ(add_chunk({1}).value()->get_record(), records[1]);
}

TEST_F(UploadSchedulerTest, FalseClaimsAttractEightChunksAndOneAfterATimeout) {
  report_credit(0, 1000, 1000 * kMiB);
  for (int index = 0; index < 20; ++index) {
    if (const Chunk& chunk = add_chunk({0, 1})) (*chunk)->record_handover();
  }
  EXPECT_EQ(count_leases(0), 8);
  for (Chunk& chunk : chunks) {
    if (!chunk || (*chunk)->get_record() != records[0]) continue;
    (*chunk)->record_error({.code = ErrorCode::kTimeout});
    chunk.reset();
  }
  report_credit(0, 1000, 1000 * kMiB);
  EXPECT_GE(count_leases(1), 2);
  EXPECT_LE(count_leases(0), 1);
}

}  // namespace
}  // namespace larkspur::sim
