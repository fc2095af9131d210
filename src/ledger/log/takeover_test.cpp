#include "ledger/log/log_fixture.hpp"
#include "ledger/log/log_prefix.hpp"

namespace larkspur::ledger_log {
namespace {

constexpr Duration kMaxTakeoverTime = 8s;

// The parameter is whether the standby shares the writer's database.
class TakeoverTest : public LogWriterTest, public testing::WithParamInterface<bool> {
 protected:
  TakeoverTest() : LogWriterTest(5) {
    term = commit_entry().term;
    get_outbox(other_host) = get_outbox(host);
    standby = start_writer(standby_host, {.is_standby = true});
    confirmed = commit_entry();
  }

  void expect_takeover() {
    ASSERT_TRUE(world.run_until([&] { return standby->is_writing(); }, kMaxTakeoverTime));
    EXPECT_GT(commit_entry(*standby).value().term, term);
    EXPECT_EQ(has_position(get_outbox(standby_host), confirmed), true);
  }

  sim::Host& standby_host = GetParam() ? host : other_host;
  std::unique_ptr<TestWriter> standby;
  Term term = 0;
  LogPosition confirmed;
};

TEST_P(TakeoverTest, StandbyFollowsAndWritesNothing) {
  for (int index = 0; index < 100; ++index) {
    ASSERT_EQ(commit_entry().term, term);
    world.run_for(300ms);
  }
  world.run_for(1s);
  EXPECT_EQ(standby->writer.get_state(), WriterState::kFenced);
  EXPECT_TRUE(get_outbox(standby_host).get_entries() == replicas[0].get_log().get_entries());
  EXPECT_FALSE(world.run_task(standby->append_entry("payment")));
}

TEST_P(TakeoverTest, StandbyReplacesKilledWriter) {
  first = nullptr;
  expect_takeover();
}

TEST_P(TakeoverTest, StandbyReplacesWriterThatDiesWithTwoReplicas) {
  first = nullptr;
  for (const size_t index : {0, 1}) replicas[index].host.is_online = false;
  expect_takeover();
}

TEST_P(TakeoverTest, LaterProcessWithoutStandbyOptionEndsTheTerm) {
  standby = nullptr;
  standby = start_writer(standby_host);
  expect_takeover();
  EXPECT_FALSE(world.run_task(first->writer.confirm_read(confirmed, kTimeout)));
  EXPECT_FALSE(world.run_task(first->append_entry("payment")));
  standby = nullptr;
  EXPECT_LT(measure_commit(), kMaxTakeoverTime);
}

TEST_P(TakeoverTest, StandbyStartsNoTermThatCountsAsRestore) {
  first = nullptr;
  for (const size_t index : {0, 1, 2}) restart_with_log(index, {});
  world.run_for(1min);
  EXPECT_TRUE(commit_entry(*standby).error().message.contains("does not take over"));
  first = start_writer(host);
  commit_entry();
  EXPECT_TRUE(has_forced_entry());
  EXPECT_EQ(has_position(get_outbox(host), confirmed), true);
}

INSTANTIATE_TEST_SUITE_P(, TakeoverTest, testing::Bool());

using OwnDatabaseTest = TakeoverTest;

TEST_P(OwnDatabaseTest, PausedWriterConfirmsNothingWhenItReturns) {
  const LogPosition unconfirmed = world.run_task(first->append_entry("unconfirmed")).value();
  host.loop.set_paused(true);
  expect_takeover();
  host.loop.set_paused(false);
  EXPECT_FALSE(world.run_task(first->writer.confirm_read(confirmed, kTimeout)));
  EXPECT_FALSE(world.run_task(first->writer.wait_for_commit(unconfirmed, kTimeout)));
  EXPECT_TRUE(standby->is_writing());
  EXPECT_TRUE(get_outbox(host).get_entries() == get_outbox(other_host).get_entries());
}

TEST_P(OwnDatabaseTest, StandbyReplacesWriterThatReachesOnlyTheFastestMinority) {
  for (const size_t index : {2, 3, 4}) replicas[index].host.link.latency = 100ms;
  world.run_for(5s);
  cut_links(host, {2, 3, 4});
  expect_takeover();
}

TEST_P(OwnDatabaseTest, StandbyThatLosesTheWriterOnlyOnAMinorityTakesNothingOver) {
  cut_links(host, {0, 1});
  world.run_for(30s);
  EXPECT_EQ(commit_entry().term, term);
}

TEST_P(OwnDatabaseTest, ProcessThatStartsWhileCutOffPreemptsNoWriterLater) {
  cut_links(other_host, {0, 1, 2, 3, 4});
  standby = nullptr;
  standby = start_writer(other_host);
  world.run_for(30s);
  cut_links(other_host, {});
  world.run_for(1min);
  EXPECT_EQ(commit_entry().term, term);
}

TEST_P(OwnDatabaseTest, OneOfTwoStandbysTakesOver) {
  sim::Host& third_host = world.add_host();
  const auto third = start_writer(third_host, {.is_standby = true});
  world.run_for(10s);
  first = nullptr;
  world.run_for(kMaxTakeoverTime);
  ASSERT_NE(standby->is_writing(), third->is_writing());
  EXPECT_TRUE(commit_entry(standby->is_writing() ? *standby : *third));
}

INSTANTIATE_TEST_SUITE_P(, OwnDatabaseTest, testing::Values(false));

TEST_F(LogWriterTest, StandbyCreatesNoFirstSet) {
  first = nullptr;
  first = start_writer(host, {.is_standby = true});
  EXPECT_TRUE(commit_entry(*first).error().message.contains("does not choose the first replicas"));
  EXPECT_TRUE(replicas[0].get_log().get_entries().empty());
}

TEST_F(LogWriterTest, FollowerHidesNoRollbackFromTheWriterOfItsDatabase) {
  const auto standby = start_writer(host, {.is_standby = true});
  for (Duration delay = 0s; delay < 1s; delay += 100ms) {
    const LogPosition read = commit_entry();
    const sim::MemoryLog earlier = get_outbox(host);
    commit_entry();
    get_outbox(host) = earlier;
    world.run_for(delay);
    EXPECT_FALSE(world.run_task(first->writer.confirm_read(read, kTimeout)));
  }
}

}  // namespace
}  // namespace larkspur::ledger_log
