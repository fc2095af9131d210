#include "common/protocol/sanctions.hpp"
#include "ledger/accounting/sanctions.hpp"
#include "ledger/services/suspension_fixture.hpp"

namespace larkspur::ledger {
namespace {

constexpr Duration kDay = 6min;

class SuspensionTest : public SuspensionFixture {
 protected:
  SuspensionTest() : SuspensionFixture(kDay) {}
};

TEST_F(SuspensionTest, CheatersAreSuspendedWithinThreeDaysAndEarnNoMore) {
  start_standby_dropper();
  start_dishonest_node(dishonest::Behavior::kReceiptWithoutStoring);
  const auto chunks = upload_file("clip", 120);
  start_dishonest_node(dishonest::Behavior::kEndlessBusy);
  world.run_for(2 * kDay);
  EXPECT_THAT(list_suspended_indexes(), testing::IsEmpty());
  // The first day has no audits, since the payments are younger than an epoch.
  world.run_for(2 * kDay);
  EXPECT_THAT(list_suspended_indexes(), testing::ElementsAre(10, 11, 12));
  EXPECT_EQ(get_summary(hosts[10].identity.id).state(), "suspended");

  const int64_t earned_amount = get_earnings(hosts[10]).earned_amount();
  const int64_t honest_amount = get_earnings(hosts[0]).earned_amount();
  world.run_for(3 * kDay);
  EXPECT_EQ(get_earnings(hosts[10]).earned_amount(), earned_amount);
  EXPECT_GT(get_earnings(hosts[0]).earned_amount(), honest_amount);
  EXPECT_EQ(count_sanctions(), 3);
  EXPECT_EQ(count_fewest_copies(chunks), 7);

  is_dropping = false;
  world.run_for(3 * kDay);
  EXPECT_THAT(list_suspended_indexes(), testing::ElementsAre(11, 12));
  EXPECT_GT(get_earnings(hosts[10]).earned_amount(), earned_amount);
}

// After a few nights most chunks have surplus copies.
TEST_F(SuspensionTest, SurplusCopiesNeitherExemptADropperNorSuspendAnHonestStandby) {
  start_standby_dropper();
  for (const sim::UploadedChunk& chunk : upload_file("clip", 120)) {
    const auto has_copy = [&](const sim::NodeHost& host) { return host.has_chunk(chunk.address); };
    const StoredChunk copy =
        std::ranges::find_if(hosts, has_copy)->get_replicas().at(chunk.address).chunk;
    for (size_t index = 0; index < 8; ++index)
      ASSERT_TRUE(world.run_task(hosts[index].get_process().store.put_chunk(chunk.address, copy)));
  }
  // Node 8 returns as the last standby of chunks that it need not refill.
  for (const size_t index : {8, 9}) hosts[index].kill_node();
  world.run_for(kDay / 2);
  hosts[8].start_node();
  world.run_for(5 * kDay);
  EXPECT_THAT(list_suspended_indexes(), testing::ElementsAre(10));
  EXPECT_EQ(get_earnings(hosts[8]).failed_audit_count(), 0);
}

TEST_F(SuspensionTest, NightsOffLongAbsenceAndLostDiskSuspendNobody) {
  upload_file("clip", 120);
  world.run_for(kDay);
  hosts[9].kill_node();
  for (int day = 0; day < 6; ++day) {
    for (size_t index = 1; index < 4; ++index) hosts[index].kill_node();
    world.run_for(kDay / 2);
    if (day == 1) hosts[1].host.disk.content.replicas.clear();
    if (day == 3) hosts[9].start_node();
    for (size_t index = 1; index < 4; ++index) hosts[index].start_node();
    world.run_for(kDay / 2);
  }
  EXPECT_GT(get_earnings(hosts[1]).passed_audit_count(), 0);
  EXPECT_EQ(count_sanctions(), 0);
}

TEST_F(SuspensionTest, LedgerThatSuspendsAllNodesEndangersNoChunk) {
  const auto chunks = upload_file("clip", 60);
  ledger_options.audit_interval = 100 * kDay;
  start_ledger();
  for (const sim::NodeHost& host : hosts) {
    change_database(accounting::append_sanction, host.identity.id, wire::SANCTION_KIND_SUSPENDED);
  }
  world.run_for(5min);
  const int suspended_count = get_suspension_limit(0);
  EXPECT_EQ(count_fewest_copies(chunks, suspended_count), 10 - suspended_count);
  for (const sim::UploadedChunk& chunk : upload_file("later", 20)) {
    for (int index = 0; index < suspended_count; ++index) {
      const auto is_signer = [&](const NodeStatement& receipt) {
        return receipt.signer->id == hosts[index].identity.id;
      };
      EXPECT_TRUE(std::ranges::none_of(chunk.saved.receipts, is_signer));
    }
  }

  // The suspended nodes are now the only sources.
  for (int index = suspended_count; index < 10; ++index) hosts[index].kill_node();
  for (int index = suspended_count; index < 10; ++index) {
    hosts[index].host.disk.content.replicas.clear();
    hosts[index].start_node();
  }
  world.run_for(10min);
  EXPECT_EQ(count_fewest_copies(chunks, suspended_count), 10 - suspended_count);
}

TEST_F(SuspensionTest, FloodOfReadersOnSlowLinkSuspendsNobody) {
  upload_file("clip", 120);
  sim::ClientProcess process(world, user, {}, {});
  sim::VariantChoices variants;
  const auto large =
      world.run_task(sim::upload_file(user.host.loop, process.client, {"large", 1, kMiB}, variants))
          .value()
          .front();
  sim::NodeHost& victim =
      *std::ranges::find_if(hosts, [&](const auto& host) { return host.has_chunk(large.address); });
  victim.host.link.up_bytes_per_second = 1e6 / 8;
  std::deque<sim::Process> readers;
  TaskScope flood(caller_host.loop);
  for (int index = 0; index < 64; ++index) {
    if (index % 4 == 0)
      readers.emplace_back(world, caller_host, world.generate_key_pair().public_key, std::nullopt);
    flood.spawn(fetch_forever(readers.back(), caller_host.loop,
                              {sim::get_endpoint(victim.host), {}}, large.address));
  }
  world.run_for(5 * kDay);
  const auto earnings = get_earnings(victim);
  EXPECT_GT(earnings.passed_audit_count(), 10 * earnings.failed_audit_count());
  EXPECT_EQ(count_sanctions(), 0);
}

TEST_F(SuspensionTest, SlowDiskOnDslWithNightsOffIsNotSuspended) {
  EXPECT_GT(run_slow_node(6, 10).passed_audit_count(), 10);
  EXPECT_EQ(count_sanctions(), 0);
}

TEST_F(SuspensionTest, NodeThatOnlyLedgerCannotReachIsNotSuspended) {
  upload_file("clip", 60);
  world.get_network().set_partition([&](const sim::Host& source, const sim::Host& target) {
    return &source == &ledger_host && &target == &hosts.back().host;
  });
  world.run_for(5 * kDay);
  EXPECT_GT(get_earnings(hosts.back()).failed_audit_count(), 0);
  EXPECT_EQ(count_sanctions(), 0);
}

TEST_F(SuspensionTest, SuspendedNodeReturnsAlthoughItIsTooFullForStandbyCopies) {
  start_nodes(1, [&](NetworkContext context, const NodeIdentity&) {
    return std::make_unique<DroppingTransport>(context.transport,
                                               [&](const ChunkAddress&) { return is_dropping; });
  });
  upload_file("clip", 150, kMiB);
  sim::NodeHost& node = hosts.back();
  const size_t copy_count = node.get_replicas().size();
  node.host.disk.capacity_bytes = node.get_process().store.get_usage().stored_bytes * 9 / 10;
  world.run_for(4 * kDay);
  ASSERT_LT(node.get_replicas().size(), copy_count * 9 / 10);
  ASSERT_THAT(list_suspended_indexes(), testing::ElementsAre(10));
  is_dropping = false;
  world.run_for(3 * kDay);
  EXPECT_THAT(list_suspended_indexes(), testing::IsEmpty());
}

}  // namespace
}  // namespace larkspur::ledger
