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

// A process that is still in its election holds each request for seconds before it refuses.
TEST_P(OwnDatabaseTest, StandbyThatLosesTheElectionWaitsForNoPausedReplica) {
  const auto third = start_writer(world.add_host(), {.is_standby = true});
  replicas[0].host.loop.set_paused(true);
  for (int index = 0; index < 10; ++index) {
    first = start_writer(host);
    world.run_for(20s);
    ASSERT_TRUE(first->is_writing());
    first = nullptr;
    world.run_for(kMaxTakeoverTime + 1s);
    EXPECT_EQ(std::set({standby->writer.get_state(), third->writer.get_state()}),
              std::set({WriterState::kFenced, WriterState::kWriting}));
  }
}

INSTANTIATE_TEST_SUITE_P(, OwnDatabaseTest, testing::Values(false));

// All replicas and the writer lose their disks, and a backup is served in a term that counts as a
// restore. The standby's database then has the only copy of a confirmed entry.
class LastCopyTest : public LogWriterTest {
 protected:
  LastCopyTest() {
    commit_entry();
    const sim::MemoryLog backup = get_outbox(other_host) = get_outbox(host);
    standby = start_writer(other_host, {.is_standby = true});
    confirmed = commit_entry();
    world.run_for(2s);
    EXPECT_EQ(has_position(get_outbox(other_host), confirmed), true);
    other_host.loop.set_paused(true);
    first = nullptr;
    for (size_t index = 0; index < replicas.size(); ++index) restart_with_log(index, {});
    get_outbox(host) = backup;
    first = start_writer(host);
    commit_entry();
    EXPECT_TRUE(has_forced_entry());
  }

  void resume_standby() {
    other_host.loop.set_paused(false);
    world.run_for(1min);
    EXPECT_EQ(has_position(get_outbox(other_host), confirmed), true);
  }

  std::unique_ptr<TestWriter> standby;
  LogPosition confirmed;
};

TEST_F(LastCopyTest, StandbyKeepsItBesideTheRestoredWriter) {
  const Term term = first->writer.get_term();
  resume_standby();
  EXPECT_EQ(standby->writer.get_state(), WriterState::kNoQuorum);
  EXPECT_TRUE(commit_entry(*standby).error().message.contains("may be the only copy"));
  EXPECT_EQ(commit_entry().term, term);
}

TEST_F(LastCopyTest, StandbyKeepsItAndLetsAnotherTakeOver) {
  const auto sibling = start_writer(host, {.is_standby = true});
  first = nullptr;
  resume_standby();
  EXPECT_TRUE(commit_entry(*sibling));
}

TEST_F(LastCopyTest, StandbyKeepsItWithoutAnyWriter) {
  first = nullptr;
  world.run_for(10s);
  resume_standby();
}

TEST_F(LastCopyTest, FencedProcessKeepsIt) {
  standby = nullptr;
  other_host.loop.set_paused(false);
  cut_links(other_host, {0, 1, 2});
  standby = start_writer(other_host);
  world.run_for(30s);
  cut_links(other_host, {});
  resume_standby();
  EXPECT_EQ(standby->writer.get_state(), WriterState::kFenced);
}

TEST_F(LogWriterTest, StandbyFollowsRestoreThatLacksNoneOfItsEntries) {
  commit_entry();
  const auto standby = start_writer(other_host, {.is_standby = true});
  world.run_for(2s);
  for (size_t index = 0; index < replicas.size(); ++index) restart_with_log(index, {});
  world.run_for(30s);
  const LogPosition confirmed = commit_entry();
  ASSERT_TRUE(has_forced_entry());
  first = nullptr;
  EXPECT_TRUE(commit_entry(*standby));
  EXPECT_EQ(has_position(get_outbox(other_host), confirmed), true);
}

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
