#include "common/protocol/sanctions.hpp"
#include "ledger/accounting/sanctions.hpp"
#include "ledger/services/suspension_fixture.hpp"

// How suspensions combine with full disks and with nodes that leave.
namespace larkspur::ledger {
namespace {

constexpr Duration kDay = 3min;

class SuspensionEffectsTest : public SuspensionFixture {
 protected:
  SuspensionEffectsTest() : SuspensionFixture(kDay) {}

  void suspend_node(const sim::NodeHost& host) {
    change_database(accounting::append_sanction, host.identity.id, wire::SANCTION_KIND_SUSPENDED);
  }
};

TEST_F(SuspensionEffectsTest, NodeThatIsTooFullForStandbyCopiesIsNotSuspended) {
  sim::ClientProcess process(world, user, {}, {});
  sim::VariantChoices variants;
  ASSERT_THAT(world.run_task(
                  sim::upload_file(user.host.loop, process.client, {"clip", 190, kMiB}, variants)),
              succeeds());
  world.run_for(10s);
  sim::NodeHost& full = hosts[9];
  full.host.disk.capacity_bytes = full.get_replicas().size() * kMiB;
  world.run_for(8 * kDay);
  EXPECT_GT(get_earnings(full).failed_audit_count(), 0);
  EXPECT_EQ(count_sanctions(), 0);
}

TEST_F(SuspensionEffectsTest, DepartedNodeDoesNotUseUpTheLimitOfItsSection) {
  world.run_for(1min);
  suspend_node(hosts[8]);
  suspend_node(hosts[9]);
  hosts[9].kill_node();
  world.run_for(13 * kDay);
  EXPECT_THAT(list_suspended_indexes(), testing::ElementsAre(8, 9));
  world.run_for(2 * kDay);
  EXPECT_THAT(list_suspended_indexes(), testing::ElementsAre(8));
}

TEST_F(SuspensionEffectsTest, SuspendedNodesDoNotPreventLeaving) {
  upload_file("clip", 60);
  ledger_options.audit_interval = 100 * kDay;
  start_ledger();
  for (size_t index = 1; index <= get_suspension_limit(0); ++index) suspend_node(hosts[index]);
  world.run_for(5min);
  Replicator& leaver = hosts[9].get_replicator();
  leaver.start_leaving();
  EXPECT_TRUE(world.run_until([&] { return leaver.get_status().is_safe_to_switch_off; }, 5min));
}

}  // namespace
}  // namespace larkspur::ledger
