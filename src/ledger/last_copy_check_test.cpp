#include "ledger/network_fixture.hpp"
#include "rpc/inspection_rpc.hpp"
#include "testing/support/known_bug.hpp"

namespace larkspur::ledger {
namespace {

TEST_F(NetworkTest, TheLastHolderOfAChunkIsRevokedOnlyByForce) {
  start_nodes(3);
  upload_file("clip", kMaxInspectionBatchSize + 1);
  // Its list then takes longer than one attempt of the request.
  hosts[2].host.link.latency = 1100ms;
  const auto revoke_with_retries = [&](const sim::NodeHost& node) {
    auto result = revoke_node(node.identity.id);
    for (int attempt = 0; attempt < 5 && !result && !result.error().is_answer; ++attempt)
      result = revoke_node(node.identity.id);
    return result;
  };
  EXPECT_THAT(revoke_node(hosts[2].identity.id), fails_with(ErrorCode::kTimeout));
  EXPECT_THAT(revoke_with_retries(hosts[2]), succeeds());
  const ChunkAddress last_address = hosts[0].get_replicas().rbegin()->first;
  ASSERT_THAT(world.run_task(hosts[0].get_process().store.remove_chunk(last_address)), succeeds());
  hosts[0].host.disk.capacity_bytes = hosts[0].get_process().store.get_usage().stored_bytes;
  EXPECT_THAT(revoke_with_retries(hosts[1]), fails_with(ErrorCode::kPermissionDenied));
  EXPECT_FALSE(get_summary(hosts[1].identity.id).is_revoked());

  wire::RevokeNodeRequest request;
  request.set_node_id(hosts[1].identity.id.to_bytes());
  request.set_is_forced(true);
  EXPECT_THAT(call(administrator, request), succeeds());
}

TEST_F(NetworkTest, ANodeThatDoesNotAnswerIsRevoked) {
  start_nodes(3);
  upload_file("clip", 1);
  ASSERT_EQ(get_status().census().reachable_node_count(), 3);
  hosts[2].host.is_online = false;
  EXPECT_THAT(revoke_node(hosts[2].identity.id), succeeds());
}

TEST_F(NetworkTest, ALastHolderThatIsBrieflyOfflineIsNotRevoked) {
  start_nodes(3);
  upload_file("clip", 1);
  ASSERT_EQ(get_status().census().reachable_node_count(), 3);
  const ChunkAddress address = hosts[2].get_replicas().begin()->first;
  hosts[2].host.is_online = false;
  for (const size_t index : {0, 1})
    ASSERT_THAT(world.run_task(hosts[index].get_process().store.remove_chunk(address)), succeeds());
  std::ignore = revoke_node(hosts[2].identity.id);
  hosts[2].host.is_online = true;
  EXPECT_KNOWN_BUG(!get_summary(hosts[2].identity.id).is_revoked());
}

}  // namespace
}  // namespace larkspur::ledger
