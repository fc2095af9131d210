#include "ledger/accounting/confirmations.hpp"
#include "ledger/accounting/sanctions.hpp"
#include "ledger/services/network_fixture.hpp"

namespace larkspur::ledger {
namespace {

using testing::ElementsAre;

constexpr int kChunkCount = 40;

class HealthTest : public NetworkTest {
 protected:
  HealthTest() {
    start_nodes(7);
    upload_file("clip", kChunkCount);
    world.run_for(30s);
  }

  std::vector<wire::ChunkAtRisk> list_at_risk(bool is_outage_only = false) {
    std::vector<wire::ChunkAtRisk> chunks;
    wire::ListAtRiskRequest request;
    request.set_min_copy_count(5);
    request.set_is_outage_only(is_outage_only);
    for (int first_byte = 0; first_byte < 256; ++first_byte) {
      request.set_first_byte(first_byte);
      request.set_awaits_census(first_byte == 0);
      const auto page = call(administrator, request, {.timeout = 5min}).value();
      chunks.insert(chunks.end(), page.items().begin(), page.items().end());
    }
    return chunks;
  }

  void erase_all_disks() {
    for (sim::NodeHost& host : hosts) host.kill_node();
    for (sim::NodeHost& host : hosts) {
      host.host.disk.content = {};
      host.start_node();
    }
    world.run_for(4min);
  }
};

TEST_F(HealthTest, LastCopyIsUnderReplicated) {
  EXPECT_THAT(list_at_risk(), testing::IsEmpty());
  const NodeId departed_id = hosts.back().identity.id;
  EXPECT_EQ(get_summary(departed_id).state(), "active");
  while (hosts.size() > 1) hosts.pop_back();
  world.run_for(4min);

  const auto status = get_status();
  EXPECT_THAT(status.census().copy_histogram(), ElementsAre(0, kChunkCount, 0, 0, 0, 0, 0, 0));
  EXPECT_GT(status.books().under_replicated_count(), 0);
  EXPECT_EQ(status.books().under_replicated_count(), status.books().sampled_chunk_count());
  const auto chunks = list_at_risk();
  ASSERT_EQ(chunks.size(), kChunkCount);
  EXPECT_EQ(list_at_risk(true).size(), kChunkCount);
  EXPECT_EQ(chunks.front().copy_count(), 1);
  EXPECT_EQ(chunks.front().payer(), AccountId{user.account_key.public_key}.to_text());
  EXPECT_EQ(get_summary(departed_id).state(), "offline");
  EXPECT_GT(get_summary(departed_id).last_seen_unix_time_s(), 0);
}

TEST_F(HealthTest, ChunkThatWasNeverSentIsNotMissingAndFailsNobody) {
  ASSERT_EQ(call(payer, make_batch(100)).value().balance(), kBalance - 100 * 300);
  world.run_for(3min);
  const auto status = get_status();
  EXPECT_GT(status.books().sampled_chunk_count(), 0);
  EXPECT_EQ(status.books().missing_count(), 0);
  EXPECT_EQ(status.census().unsent_count(), 100);
  EXPECT_THAT(status.census().copy_histogram(), ElementsAre(0, 0, 0, 0, 0, 0, 0, kChunkCount));
  EXPECT_EQ(get_earnings(hosts.front()).failed_audit_count(), 0);
}

TEST_F(HealthTest, NewProcessCountsCopiesOfLeavingNode) {
  hosts[0].get_replicator().start_leaving();
  while (hosts.size() > 3) hosts.pop_back();
  world.run_for(5min);
  start_ledger();
  EXPECT_THAT(get_status().census().copy_histogram(),
              ElementsAre(0, 0, 0, kChunkCount, 0, 0, 0, 0));
}

TEST_F(HealthTest, ChunkThatAllHoldersLostIsMissing) {
  erase_all_disks();
  const auto status = get_status();
  EXPECT_GT(status.books().missing_count(), 0);
  EXPECT_EQ(status.census().copy_histogram(0), kChunkCount);
}

TEST_F(HealthTest, SavedChunkThatNoCensusHasSeenIsMissing) {
  constexpr size_t kNewChunkCount = 3 * kMaxPaymentBatchSize;
  sim::ClientProcess process(world, user, {}, {});
  sim::VariantChoices variants;
  ASSERT_THAT(world.run_task(sim::upload_file(user.host.loop, process.client,
                                              {"new", kNewChunkCount, kKiB}, variants)),
              succeeds());
  world.run_task(process.client.report_saved_chunks(3s));
  erase_all_disks();
  EXPECT_EQ(get_status().census().copy_histogram(0), kChunkCount + kNewChunkCount);
}

// Like a client of release 0.2.0, upload_file does not call report_saved_chunks.
TEST_F(HealthTest, UnreportedChunkThatAllHoldersLostIsUndetermined) {
  upload_file("new", 1);
  erase_all_disks();
  const auto census = get_status().census();
  EXPECT_EQ(census.copy_histogram(0), kChunkCount);
  EXPECT_EQ(census.undetermined_count(), 1);
  EXPECT_EQ(census.unsent_count(), 0);
  EXPECT_EQ(std::ranges::count_if(list_at_risk(), &wire::ChunkAtRisk::is_undetermined), 1);
}

TEST_F(HealthTest, UnreportedChunkWhoseGroupHasDepartedIsUndetermined) {
  ASSERT_THAT(call(payer, make_batch(10)), succeeds());
  while (hosts.size() > 2) hosts.pop_back();
  world.run_for(4min);
  const auto census = get_status().census();
  EXPECT_EQ(census.undetermined_count(), 10);
  EXPECT_EQ(census.unsent_count(), 0);
}

TEST_F(HealthTest, OlderNodeCountsFromItsObservedFailure) {
  const NodeId id = hosts.back().identity.id;
  hosts.pop_back();
  // As after four days without a ledger.
  change_database(&sql::Connection::execute,
                  "UPDATE nodes SET version = '0.3.0', last_seen_unix_time_s = "
                  "last_seen_unix_time_s - 4 * 86400 WHERE node_id = $1",
                  sql::Row{id});
  world.run_for(4min);
  EXPECT_EQ(get_status().census().version_2_node_count(), 1);
  change_database(&sql::Connection::execute,
                  "UPDATE nodes SET failure_unix_time_s = last_seen_unix_time_s WHERE node_id = $1",
                  sql::Row{id});
  world.run_for(1s);
  EXPECT_EQ(get_status().census().version_2_node_count(), 0);
}

TEST_F(HealthTest, OutageOfAllNodesExcludesDowntimeOfLedger) {
  ledger.reset();
  world.run_for(10min);
  for (sim::NodeHost& host : hosts) host.kill_node();
  const int64_t stop_unix_time_s = to_unix_seconds(ledger_host.loop.get_unix_time());
  start_ledger();
  world.run_for(2min);
  EXPECT_EQ(get_summary(hosts[0].identity.id).outage_unix_time_s(), stop_unix_time_s);
  change_database(accounting::mark_restored);
  EXPECT_EQ(query_integer("SELECT MAX(outage_unix_time_s) FROM nodes"), 0);
}

TEST_F(HealthTest, OnlyItsPayerCanReportChunkAsSaved) {
  wire::PayRequest request = make_batch(1);
  ASSERT_THAT(call(payer, request), succeeds());
  request.add_saved_addresses(request.chunks(0).address());
  request.clear_chunks();
  ASSERT_THAT(call(user.account_key.public_key, request), succeeds());
  EXPECT_EQ(get_status().census().unsent_count(), 1);
  ASSERT_THAT(call(payer, request), succeeds());
  world.run_for(3min);
  EXPECT_EQ(get_status().census().copy_histogram(0), 1);
  EXPECT_EQ(get_earnings(hosts.front()).failed_audit_count(), 0);
}

TEST_F(HealthTest, PaymentOfVersion1IsUndeterminedUntilCopyIsSeen) {
  ASSERT_THAT(call(payer, make_batch(10)), succeeds());
  change_database(&sql::Connection::execute, "DELETE FROM unconfirmed_payments", sql::Row());
  change_database(accounting::mark_payments_undetermined);
  const auto census = get_status().census();
  EXPECT_EQ(census.undetermined_count(), 10);
  EXPECT_EQ(census.unsent_count() + census.copy_histogram(0), 0);
  EXPECT_EQ(std::ranges::count_if(list_at_risk(), &wire::ChunkAtRisk::is_undetermined), 10);
  erase_all_disks();
  EXPECT_EQ(get_status().census().copy_histogram(0), kChunkCount);
}

TEST_F(HealthTest, BusyNodeFailsAudits) {
  start_dishonest_node(dishonest::Behavior::kEndlessBusy);
  world.run_for(4min);
  EXPECT_GT(get_earnings(hosts.back()).failed_audit_count(), 0);
  EXPECT_THAT(get_summary(hosts.back().identity.id).recent_audits(), testing::StartsWith("FFF"));
}

TEST_F(HealthTest, IndexOfSuspendedNodeOrFailedDiskIsNoCopy) {
  hosts[2].host.disk.is_failing = true;
  upload_file("later", kChunkCount);
  const auto has_all_chunks = [](const auto& host) {
    return std::ssize(host.get_replicas()) == ptrdiff_t{2} * kChunkCount;
  };
  ASSERT_TRUE(
      world.run_until([&] { return std::ranges::count_if(hosts, has_all_chunks) == 6; }, 5min, 1s));
  change_database(accounting::append_sanction, hosts[1].identity.id, wire::SANCTION_KIND_SUSPENDED);
  world.run_for(6s);
  EXPECT_THAT(get_status().census().copy_histogram(),
              ElementsAre(0, 0, 0, 0, 0, 2 * kChunkCount, 0, 0));
}

}  // namespace
}  // namespace larkspur::ledger
