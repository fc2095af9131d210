#include "ledger/accounting/node_contacts.hpp"
#include "ledger/services/network_fixture.hpp"

namespace larkspur::ledger {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Three nodes run. The other registered ones are modelled: they are rows, as a census leaves them.
class AlertTest : public NetworkTest {
 protected:
  static constexpr size_t kStormNodeCount = 1500;

  AlertTest() : NetworkTest(24h) {
    change_database(&sql::Connection::execute, "UPDATE nodes SET has_departed = 1", sql::Row());
    ledger_options.alerts = {.deliver_alert = std::bind_front(&AlertTest::deliver_alert, this),
                             .min_absence = 1min};
    start_nodes(3);
    start_ledger();
    run_census();
  }

  Task<Result<>> deliver_alert(NodeAlert alert) {
    attempted_ids.push_back(alert.id);
    co_await sleep_for(ledger_host.loop, delivery_duration);
    events[NodeId::from_bytes(alert.node.node_id()).value()].push_back(get_alert_name(alert.kind));
    co_return {};
  }

  // Adds nodes that have answered the last census, and will answer no other.
  void add_modelled_nodes(size_t node_count) {
    const int64_t unix_time_s = to_unix_seconds(ledger_host.loop.get_unix_time());
    std::vector<sql::Row> rows;
    while (rows.size() < node_count) {
      const auto id = world.get_random().generate_id<NodeId>();
      rows.push_back(
          {id, id, AccountId{payer}.to_text(), "", 0, sql::Blob{}, "active", unix_time_s});
    }
    change_database(
        &sql::Connection::insert_rows,
        "INSERT INTO nodes (node_id, public_key, payout_account, invitation_id, "
        "registration_unix_time_s, installation_id, state, last_seen_unix_time_s) VALUES {}",
        rows);
  }

  void run_census() {
    EXPECT_THAT(call(administrator, wire::GetLedgerStatusRequest(), {.timeout = 1min}), succeeds());
    world.run_for(15s);
  }

  void exceed_min_absence() {
    run_census();
    world.run_for(1min);
    run_census();
  }

  void stop_ledger() {
    world.run_task(ledger->finish_alerts(5s));
    ledger.reset();
  }

  void set_recent_audits(const std::string& results) {
    change_database(&sql::Connection::execute,
                    "INSERT INTO earnings (node_id, recent_audits) VALUES ($1, $2) "
                    "ON CONFLICT (node_id) DO UPDATE SET recent_audits = excluded.recent_audits",
                    sql::Row{hosts.back().identity.id, results});
    run_census();
  }

  void expect_one_alert_each(size_t node_count) {
    EXPECT_EQ(events.size(), node_count);
    EXPECT_THAT(events, testing::Each(testing::Pair(testing::_, ElementsAre("absent"))));
    EXPECT_EQ(get_status().books().pending_alert_count(), 0);
  }

  Duration delivery_duration = 100ms;
  std::vector<std::string> attempted_ids;
  std::map<NodeId, std::vector<std::string_view>> events;
};

TEST_F(AlertTest, StormGivesOneAlertPerNodeAcrossRestartsAndARestore) {
  add_modelled_nodes(kStormNodeCount);
  const auto backup = copy_database(*database);
  exceed_min_absence();
  stop_ledger();
  EXPECT_THAT(events.size(), testing::AllOf(testing::Gt(0), testing::Lt(kStormNodeCount)));
  start_ledger();
  ASSERT_TRUE(world.run_until([&] { return events.size() == kStormNodeCount; }, 10min));
  world.run_for(5s);
  start_ledger();
  exceed_min_absence();
  serve_database(backup);
  exceed_min_absence();
  exceed_min_absence();
  expect_one_alert_each(kStormNodeCount);
  EXPECT_EQ(attempted_ids.size(), kStormNodeCount);
}

TEST_F(AlertTest, StandbyOnTheDatabaseRepeatsNoAlert) {
  sim::Process process(world, world.add_host(), world.get_ledger_key_pair().public_key);
  ledger_options.is_standby = true;
  const Ledger second(process.context, world.get_ledger_key_pair(), database, ledger_options);
  world.run_for(10s);
  add_modelled_nodes(100);
  exceed_min_absence();
  world.run_for(3min);
  expect_one_alert_each(100);
  stop_ledger();
  world.run_for(1h);
  EXPECT_EQ(attempted_ids.size(), 100);
}

TEST_F(AlertTest, CrashLosesNoAlertAndRepeatsOnlyTheRunningOnes) {
  delivery_duration = 20s;
  add_modelled_nodes(20);
  exceed_min_absence();
  start_ledger();
  world.run_for(5min);
  expect_one_alert_each(20);
  EXPECT_EQ(attempted_ids.size(), 24);
  EXPECT_EQ(std::set(attempted_ids.begin(), attempted_ids.end()).size(), 20);
}

TEST_F(AlertTest, HungDeliveriesDelayNoPaymentAndAreRepeated) {
  const auto measure_upload = [&](const std::string& name) {
    const TimePoint start_time = user.host.loop.get_time();
    upload_file(name, 4);
    return user.host.loop.get_time() - start_time;
  };
  const Duration usual_duration = measure_upload("first");
  delivery_duration = 24h;
  add_modelled_nodes(20);
  exceed_min_absence();
  ASSERT_THAT(attempted_ids, testing::Not(IsEmpty()));
  EXPECT_LT(measure_upload("second"), usual_duration + 200ms);
  EXPECT_EQ(get_status().books().pending_alert_count(), 20);
  delivery_duration = 100ms;
  world.run_for(5min);
  expect_one_alert_each(20);
}

TEST_F(AlertTest, EachLongAbsenceIsOneEventAndAShortOneIsNone) {
  sim::NodeHost& node = hosts.back();
  node.kill_node();
  run_census();
  for (const size_t expected_count : {0, 1}) {
    node.start_node();
    world.run_for(10s);
    exceed_min_absence();
    EXPECT_EQ(attempted_ids.size(), expected_count);
    node.kill_node();
    exceed_min_absence();
  }
  EXPECT_THAT(events[node.identity.id], ElementsAre("absent", "absent"));
}

TEST_F(AlertTest, DisconnectedLedgerRaisesNoAlert) {
  set_ledger_isolated(true);
  exceed_min_absence();
  exceed_min_absence();
  set_ledger_isolated(false);
  world.run_for(1min);
  exceed_min_absence();
  EXPECT_THAT(events, IsEmpty());
}

TEST_F(AlertTest, FailedAuditsAreOneEventUntilTenHavePassed) {
  set_recent_audits("FFP");
  EXPECT_THAT(events, IsEmpty());
  for (const char* results : {"FFF", "PPPFFF", "FFFPPPFFF"}) set_recent_audits(results);
  EXPECT_THAT(events[hosts.back().identity.id], ElementsAre("failing_audits"));
  for (const char* results : {"PPPPPPPPPP", "FFF"}) set_recent_audits(results);
  EXPECT_EQ(attempted_ids.size(), 2);
}

TEST_F(AlertTest, OutdatedNodeGetsOneAlertForEachHigherRelease) {
  for (const uint32_t major_number : {10, 10, 11, 10}) {
    ledger_options.alerts.min_release = {major_number, 0, 0};
    start_ledger();
    run_census();
    run_census();
  }
  EXPECT_EQ(events.size(), hosts.size());
  EXPECT_THAT(events[hosts.back().identity.id], ElementsAre("outdated", "outdated"));
}

TEST_F(LedgerTest, NodeChangesItsContactEightTimesAndThenDaily) {
  const auto try_change = [&](const std::string& contact, Duration time) {
    accounting::ContactMap changed;
    change_database([&](sql::Connection& connection) -> Result<> {
      ASSIGN_OR_RETURN(changed, accounting::select_changed_contacts(
                                    connection, {{nodes[0].id, contact}}, time / 1s));
      return accounting::store_contacts(connection, changed, time / 1s);
    });
    return !changed.empty();
  };
  EXPECT_FALSE(try_change("", 1h));
  for (int index = 0; index < 10; ++index)
    EXPECT_EQ(try_change(std::to_string(index), 1h), index < 8);
  EXPECT_FALSE(try_change("7", 25h));
  EXPECT_TRUE(try_change("", 25h));
}

TEST(ReleaseNumberTest, AcceptsOnlyThreeNumbers) {
  EXPECT_LT(parse_release_number("0.9.1").value(), parse_release_number("0.10.0").value());
  for (const char* text : {"", "0.4", "0.4.0.1", "0.4.x", "0\"4.0", "0.4.99999999999"})
    EXPECT_THAT(parse_release_number(text), fails_with(ErrorCode::kInvalidArgument)) << text;
}

}  // namespace
}  // namespace larkspur::ledger
