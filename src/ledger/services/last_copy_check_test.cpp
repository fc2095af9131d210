#include "common/rpc/inspection_rpc.hpp"
#include "ledger/accounting/node_scan.hpp"
#include "ledger/services/network_fixture.hpp"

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
  // The censuses that follow a payment would add their own timeout.
  world.run_for(1min);
  hosts[2].host.is_online = false;
  EXPECT_THAT(revoke_node(hosts[2].identity.id), succeeds());
}

TEST_F(NetworkTest, ANodeThatDoesNotAnswerIsRevokedDuringCensus) {
  start_nodes(3);
  upload_file("clip", 1);
  ASSERT_EQ(get_status().census().reachable_node_count(), 3);
  hosts[2].host.is_online = false;
  wire::RevokeNodeRequest request;
  request.set_node_id(hosts[2].identity.id.to_bytes());
  // That census may still list the node, whose own timeout then follows the wait for the census.
  EXPECT_THAT(call(administrator, request, {.timeout = 20s}), succeeds());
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
  EXPECT_FALSE(get_summary(hosts[2].identity.id).is_revoked());
}

TEST_F(NetworkTest, AStoppedLastHolderIsNotRevokedAfterRestartOfLedger) {
  start_nodes(5);
  upload_file("clip", 1);
  get_status();
  const ChunkAddress address = hosts[4].get_replicas().begin()->first;
  hosts[4].kill_node();
  for (size_t index = 0; index < 4; ++index)
    ASSERT_THAT(world.run_task(hosts[index].get_process().store.remove_chunk(address)), succeeds());
  world.run_for(5min);
  start_ledger();
  EXPECT_THAT(revoke_node(hosts[4].identity.id), fails_with(ErrorCode::kPermissionDenied));
  hosts[4].start_node();
  world.run_for(11min);
  EXPECT_THAT(revoke_node(hosts[4].identity.id), succeeds());
}

TEST_F(NetworkTest, AnUnreadableCopyDoesNotAllowRevocation) {
  ledger_options.audit_interval = 1000h;
  start_ledger();
  start_nodes(3);
  upload_file("clip", 1);
  for (const size_t index : {0, 1}) {
    sim::Disk& disk = hosts[index].host.disk;
    disk.content.replicas.begin()->second.is_unreadable = true;
    disk.is_failing = true;
  }
  EXPECT_THAT(revoke_node(hosts[2].identity.id), fails_with(ErrorCode::kPermissionDenied));
}

TEST_F(NetworkTest, RevokedNodeCountsAsUnscannedBesideAbsentOnes) {
  start_nodes(5);
  get_status();
  ledger.reset();
  change_database(accounting::mark_restored);
  const auto revoke_host = [&](size_t index) {
    change_database(&sql::Connection::execute, "INSERT INTO sanctions VALUES ($1, $2, 0)",
                    sql::Row{index, hosts[index].identity.id});
  };
  const auto is_covered = [&] {
    bool result = false;
    change_database([&](sql::Connection& connection) {
      result = accounting::check_scan_coverage(connection, {}, 3).has_value();
      return Result<>();
    });
    return result;
  };
  for (const size_t index : {0, 1})
    change_database(accounting::mark_node_reconciled, hosts[index].identity.id, 1);
  revoke_host(2);
  EXPECT_FALSE(is_covered());
  revoke_host(3);
  revoke_host(4);
  EXPECT_TRUE(is_covered());
}

TEST_F(NetworkTest, UnscannedNodeIsNotRevokedAfterRestore) {
  start_nodes(5);
  get_status();
  hosts[4].kill_node();
  ledger.reset();
  change_database(accounting::mark_restored);
  start_ledger();
  world.run_for(5min);
  EXPECT_THAT(revoke_node(hosts[4].identity.id), fails_with(ErrorCode::kPermissionDenied));

  hosts[4].start_node();
  world.run_for(15min);
  hosts[4].kill_node();
  world.run_for(15min);
  EXPECT_THAT(revoke_node(hosts[4].identity.id), succeeds());
}

TEST_F(NetworkTest, NoHolderIsRevokedWhileAllNodesAreDown) {
  start_nodes(3);
  upload_file("clip", 1);
  get_status();
  for (sim::NodeHost& host : hosts) host.kill_node();
  world.run_for(11min);
  EXPECT_THAT(revoke_node(hosts[2].identity.id), fails_with(ErrorCode::kPermissionDenied));
}

}  // namespace
}  // namespace larkspur::ledger
