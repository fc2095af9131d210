#include "common/core/async.hpp"
#include "ledger/log/log_fixture.hpp"
#include "ledger/log/log_prefix.hpp"

namespace larkspur::ledger_log {
namespace {

constexpr Duration kExpiredAge = kRetentionPeriod + 1h;

class FiveReplicasTest : public LogWriterTest {
 protected:
  FiveReplicasTest() : LogWriterTest(5) {}
};

TEST_F(LogWriterTest, CreatesFirstSetOnceAllSeedsAnswer) {
  replicas[2].kill_replica();
  EXPECT_EQ(world.run_task(first->writer.wait_for_recovery(kTimeout)), WriterState::kNoReplicaSet);
  const LogPosition invitation = world.run_task(first->append_entry("invitation")).value();
  EXPECT_TRUE(commit_entry(*first).error().message.contains(replicas.get_addresses()[2].to_text()));
  replicas[2].start_replica();
  EXPECT_TRUE(world.run_task(first->writer.wait_for_commit(invitation, kTimeout)));
  EXPECT_FALSE(has_forced_entry());
  expect_equal_logs();
}

TEST_F(LogWriterTest, PartOfSnapshotOnReplicaReplacesNoDatabase) {
  replicas[2].kill_replica();
  for (int index = 0; index < 3; ++index) ASSERT_TRUE(world.run_task(first->append_entry("part")));
  first = nullptr;
  restart_with_log(0, std::exchange(get_outbox(host), {}));
  first = start_writer(host);
  const LogPosition snapshot = world.run_task(first->append_entry("snapshot")).value();
  replicas[2].start_replica();
  commit_entry();
  EXPECT_EQ(has_position(get_outbox(host), snapshot), true);
  expect_equal_logs();
}

TEST(FirstSetTest, ProcessesThatStartTogetherReportNoLoss) {
  for (Duration delay = 0s; delay < 300ms; delay += 5ms) {
    sim::World world({});
    const sim::LogReplicas replicas(world);
    sim::Host& host = world.add_host();
    TestWriter first(world, host, replicas.get_addresses());
    world.run_for(delay);
    TestWriter second(world, host, replicas.get_addresses());
    for (int index = 0; index < 100; ++index)
      std::ignore = world.run_task(first.append_entry("registration"));
    ASSERT_TRUE(world.run_until([&] { return first.is_writing() || second.is_writing(); }, 20s));
    world.run_for(1s);
    ASSERT_NE(first.is_writing(), second.is_writing()) << delay / 1ms;
    ASSERT_TRUE(world.run_task((first.is_writing() ? first : second).commit_entry("payment")));
    for (const auto& [index, entry] : get_outbox(host).get_entries())
      ASSERT_FALSE(first.codec.open_control(entry).value_or(Control()).is_forced) << delay / 1ms;
  }
}

TEST_F(LogWriterTest, KilledPausedOrSlowReplicaDelaysNoCommit) {
  commit_entry();
  const auto expect_fast_commits = [&] {
    for (int index = 0; index < 500; ++index) ASSERT_LT(measure_commit(), 60ms);
  };
  replicas[0].kill_replica();
  expect_fast_commits();
  replicas[0].start_replica();
  expect_fast_commits();
  replicas[1].host.loop.set_paused(true);
  expect_fast_commits();
  replicas[1].host.loop.set_paused(false);
  expect_fast_commits();
  replicas[2].host.link.latency = 1600ms;
  expect_fast_commits();
  first = nullptr;
  first = start_writer(host);
  EXPECT_LT(measure_commit(), 1s);
}

TEST_F(LogWriterTest, ConcurrentCommitsTakeOneRoundTrip) {
  constexpr Duration kRoundTrip = 200ms;
  for (sim::LogReplica& replica : replicas)
    replica.host.link.latency = kRoundTrip / 2 - host.link.latency;
  commit_entry();
  std::vector<Task<Duration>> commits;
  for (Duration delay = 0s; delay < 3s; delay += Duration(1s) / 1260)
    commits.push_back(commit_after(delay));
  EXPECT_LT(std::ranges::max(world.run_task(gather(host.loop, std::move(commits)))),
            kRoundTrip + 50ms);
}

TEST_F(LogWriterTest, ErrorWithoutMajorityNamesTheReplicas) {
  commit_entry();
  replicas[0].kill_replica();
  replicas[2].host.loop.set_paused(true);
  const Error error = commit_entry(*first).error();
  EXPECT_EQ(error.code, ErrorCode::kUnavailable);
  for (size_t index = 0; index < 3; ++index)
    EXPECT_EQ(error.message.contains(replicas.get_addresses()[index].to_text()), index != 1);
  EXPECT_EQ(first->writer.get_state(), WriterState::kNoQuorum);
  replicas[2].host.loop.set_paused(false);
  EXPECT_TRUE(commit_entry(*first));
}

TEST_F(LogWriterTest, CopyIsFencedUntilTheLaterOneStops) {
  commit_entry();
  get_outbox(other_host) = get_outbox(host);
  const LogPosition before = commit_entry();
  auto copy = start_writer(other_host);
  const LogPosition after = commit_entry(*copy).value();
  EXPECT_EQ(has_position(get_outbox(other_host), before), true);
  const LogPosition unconfirmed = world.run_task(first->append_entry("unconfirmed")).value();
  EXPECT_FALSE(world.run_task(first->writer.confirm_read(before, kTimeout)));
  EXPECT_TRUE(commit_entry(*first).error().message.contains("another ledger process"));
  EXPECT_EQ(first->writer.get_state(), WriterState::kFenced);

  copy = nullptr;
  EXPECT_TRUE(commit_entry(*first));
  EXPECT_EQ(has_position(get_outbox(host), after), true);
  EXPECT_EQ(has_position(get_outbox(host), unconfirmed), false);
  EXPECT_FALSE(world.run_task(first->writer.wait_for_commit(unconfirmed, kTimeout)));
}

TEST_F(LogWriterTest, RollbackUnderRunningProcessIsReplayed) {
  const LogPosition old_position = commit_entry();
  const sim::MemoryLog snapshot = get_outbox(host);
  const LogPosition lost = commit_entry();
  get_outbox(host) = snapshot;
  EXPECT_FALSE(world.run_task(first->writer.confirm_read(old_position, kTimeout)));
  EXPECT_TRUE(commit_entry(*first));
  EXPECT_EQ(has_position(get_outbox(host), lost), true);
}

TEST_F(LogWriterTest, ElectionComparesDivergedLogsInFewRoundTrips) {
  constexpr Duration kRoundTrip = 1200ms;
  for (int index = 0; index < 700; ++index) commit_entry();
  const sim::MemoryLog snapshot = get_outbox(host);
  for (int index = 0; index < 700; ++index) commit_entry();
  get_outbox(host) = snapshot;
  for (int index = 0; index < 700; ++index) {
    const LogEntry last = get_outbox(host).find_last_entry(kMaxIndex).value();
    ASSERT_TRUE(get_outbox(host).append_entry(
        first->codec.seal_entry(last, EntryKind::kExpiring, last.unix_time_s, "second")));
  }
  first = nullptr;
  for (sim::LogReplica& replica : replicas)
    replica.host.link.latency = kRoundTrip / 2 - host.link.latency;
  first = start_writer(host);
  const TimePoint start_time = world.get_time();
  ASSERT_TRUE(world.run_until([&] { return first->is_writing(); }, 2min));
  EXPECT_LT((world.get_time() - start_time) / kRoundTrip, 26);
}

// The database goes back under its writer and gets a longer history. The writer then reaches only
// replicas 3 and 4, which lack a confirmed entry.
class SecondHistoryTest : public FiveReplicasTest {
 protected:
  SecondHistoryTest() {
    commit_entry();
    world.run_for(1s);
    const sim::MemoryLog snapshot = get_outbox(host);
    cut_links(host, {3, 4});
    committed = commit_entry();
    get_outbox(host) = snapshot;
    for (int index = 0; index < 3; ++index) {
      const LogEntry last = get_outbox(host).find_last_entry(kMaxIndex).value();
      const LogEntry entry =
          first->codec.seal_entry(last, EntryKind::kExpiring, last.unix_time_s, "second");
      EXPECT_TRUE(get_outbox(host).append_entry(entry));
      unconfirmed.push_back(entry.get_position());
    }
    cut_links(host, {0, 1, 2});
    EXPECT_FALSE(world.run_task(first->writer.wait_for_commit(unconfirmed.back(), kTimeout)));
  }

  void expect_first_history() {
    cut_links(host, {});
    world.run_for(30s);
    ASSERT_TRUE(commit_entry(*first));
    EXPECT_EQ(has_position(get_outbox(host), committed), true);
    EXPECT_EQ(has_position(get_outbox(host), unconfirmed.front()), false);
    expect_equal_logs();
  }

  LogPosition committed;
  std::vector<LogPosition> unconfirmed;
};

TEST_F(SecondHistoryTest, ReachesNoReplica) {
  for (const sim::LogReplica& replica : replicas)
    EXPECT_EQ(has_position(replica.get_log(), unconfirmed.front()), false);
  expect_first_history();
  EXPECT_FALSE(has_forced_entry());
}

TEST_F(SecondHistoryTest, IsNotSentAfterRestartOfAllProcesses) {
  first = nullptr;
  for (sim::LogReplica& replica : replicas) replica.start_replica();
  first = start_writer(host);
  world.run_for(1min);
  expect_first_history();
  EXPECT_FALSE(has_forced_entry());
}

TEST_F(SecondHistoryTest, OutvotesNoConfirmedEntryOfWhichOneCopyRemains) {
  for (const size_t index : {0, 1}) restart_with_log(index, {});
  replicas[2].start_replica();
  expect_first_history();
  EXPECT_TRUE(has_forced_entry());
}

TEST_F(LogWriterTest, OldDiskFormsNoMajorityWithLaggingReplica) {
  commit_entry();
  world.run_for(1s);
  const sim::MemoryLog snapshot = get_outbox(host);
  cut_links(host, {2});
  const LogPosition committed = commit_entry();
  first = nullptr;
  get_outbox(host) = snapshot;
  restart_with_log(0, snapshot);
  cut_links(host, {1});
  first = start_writer(host);
  EXPECT_FALSE(commit_entry(*first));
  cut_links(host, {});
  EXPECT_TRUE(commit_entry(*first));
  EXPECT_EQ(has_position(get_outbox(host), committed), true);
  expect_equal_logs();
}

TEST_F(LogWriterTest, RestartOfAllReplicasNeedsNoAdministrator) {
  const LogPosition committed = commit_entry();
  for (sim::LogReplica& replica : replicas) replica.start_replica();
  EXPECT_LT(measure_commit(), 3s);
  first = nullptr;
  get_outbox(host) = {};
  for (sim::LogReplica& replica : replicas) replica.start_replica();
  first = start_writer(host);
  EXPECT_LT(measure_commit(), 3s);
  EXPECT_EQ(has_position(get_outbox(host), committed), true);
  EXPECT_FALSE(has_forced_entry());
  expect_equal_logs();
}

TEST_F(LogWriterTest, EmptyAndRestartedReplicaCountAsForced) {
  const LogPosition committed = commit_entry();
  first = nullptr;
  get_outbox(host) = {};
  for (sim::LogReplica& replica : replicas) replica.start_replica();
  restart_with_log(1, {});
  first = start_writer(host);
  EXPECT_LT(measure_commit(), 3s);
  EXPECT_EQ(has_position(get_outbox(host), committed), true);
  EXPECT_TRUE(has_forced_entry());
  expect_equal_logs();
}

TEST_F(LogWriterTest, DatabaseThatReplacesHistoryOfAnotherRestoreCountsAsForced) {
  const auto commit_on_empty_replicas = [&](sim::MemoryLog outbox) {
    first = nullptr;
    get_outbox(host) = std::move(outbox);
    for (const size_t index : {0, 1, 2}) restart_with_log(index, {});
    first = start_writer(host);
    return commit_entry();
  };
  commit_entry();
  const sim::MemoryLog older = get_outbox(host);
  commit_on_empty_replicas(get_outbox(host));
  const LogPosition newest = commit_on_empty_replicas(get_outbox(host));
  const sim::MemoryLog newer = get_outbox(host);
  ASSERT_LT(commit_on_empty_replicas(older).term, newest.term);
  world.run_for(5s);

  first = nullptr;
  get_outbox(host) = newer;
  first = start_writer(host);
  commit_entry();
  EXPECT_TRUE(has_forced_entry(newest.index));
  expect_equal_logs();
}

TEST_F(LogWriterTest, ReplicaThatRestartsDuringItsRefillStillCountsAsEmpty) {
  commit_entry();
  replicas[1].kill_replica();
  restart_with_log(0, {});
  world.run_for(10s);
  ASSERT_FALSE(replicas[0].get_log().get_entries().empty());
  ASSERT_FALSE(replicas[0].is_admitted());
  replicas[0].start_replica();
  replicas[1].start_replica();
  commit_entry();
  EXPECT_TRUE(has_forced_entry());
  expect_equal_logs();
  EXPECT_EQ(replicas[0].get_log().is_incomplete(), false);
}

TEST_F(LogWriterTest, SlowReplicaWithHigherPromiseCostsOneElection) {
  commit_entry();
  replicas[2].host.link.latency = 300ms;
  ASSERT_TRUE(replicas[2].get_log().set_term(1'000'000));
  world.run_for(1min);
  EXPECT_GT(commit_entry().term, 1'000'000);
}

TEST_F(LogWriterTest, RestartOfTheOnlyReplicaCountsAsForced) {
  commit_entry();
  for (const size_t index : {1, 2})
    ASSERT_TRUE(world.run_task(first->writer.remove_replica(replicas[index].key, kTimeout)));
  first = nullptr;
  first = start_writer(host);
  commit_entry();
  EXPECT_FALSE(has_forced_entry());
  replicas[0].start_replica();
  commit_entry();
  EXPECT_TRUE(has_forced_entry());
}

TEST_F(LogWriterTest, InterruptedUndoForForcedSetCountsAsForced) {
  commit_entry();
  get_outbox(other_host) = get_outbox(host);
  cut_links(host, {0, 1, 2});
  const sim::LogReplicas successors(world);
  ReplicaSet forced;
  for (const sim::LogReplica& replica : successors) forced.push_back(replica.get_replica());
  ASSERT_TRUE(world.run_task(first->writer.force_replicas(forced, kTimeout)));
  for (int index = 0; index < 10; ++index)
    ASSERT_TRUE(world.run_task(first->commit_entry(std::string(kMaxPlaintextSize, 'x'))));
  const Term forced_term = first->writer.get_status().forced_term;
  first = nullptr;
  auto copy = start_writer(other_host);
  const LogPosition dropped = commit_entry(*copy).value();
  copy = nullptr;
  // The dropped replicas' terms have outrun that of the force.
  ASSERT_TRUE(replicas[0].get_log().set_term(forced_term + 10));
  ASSERT_TRUE(replicas[1].get_log().set_term(forced_term + 10));
  copy = start_writer(other_host);
  ASSERT_GT(commit_entry(*copy).value().term, forced_term);

  const auto follow_forced_set = [&] {
    copy = nullptr;
    copy = std::make_unique<TestWriter>(world, other_host, successors.get_addresses());
    copy->forced_term = forced_term;
  };
  follow_forced_set();
  sim::MemoryLog& outbox = get_outbox(other_host);
  for (int step = 0; step < 60'000 && has_position(outbox, dropped) == true; ++step)
    world.run_for(1ms);
  ASSERT_EQ(outbox.is_incomplete(), true);
  follow_forced_set();
  ASSERT_TRUE(commit_entry(*copy));
  const LogEntry start = outbox.find_last_control_entry().value();
  const Index start_index = copy->codec.open_control(start).value().term_start_index;
  EXPECT_TRUE(copy->codec.open_control(outbox.get_entries().at(start_index)).value().is_forced);
}

TEST_F(LogWriterTest, ReplayTakesDamagedEntriesFromOtherReplicas) {
  commit_entry();
  const sim::MemoryLog backup = get_outbox(host);
  std::vector<LogPosition> positions(6);
  std::ranges::generate(positions, [&] { return commit_entry(); });
  world.run_for(10s);
  first = nullptr;
  for (size_t index = 0; index < 3; ++index) {
    replicas[index].get_log().damage_entry(positions[index].index);
    replicas[index].get_log().damage_entry(positions[(index + 1) % 3].index);
  }
  get_outbox(host) = backup;
  first = start_writer(host);
  commit_entry();
  EXPECT_FALSE(has_forced_entry());
  expect_equal_logs();
  world.run_for(kScrubPause + 1min);
  for (const sim::LogReplica& replica : replicas)
    EXPECT_TRUE(replica.get_log().get_damaged_indexes().empty());
}

TEST_F(LogWriterTest, DamagedOutboxEntryIsRepairedOrReported) {
  const LogPosition repairable = commit_entry();
  const LogPosition lost = commit_entry();
  commit_entry();
  world.run_for(10s);
  get_outbox(host).damage_entry(repairable.index);
  world.run_for(kScrubPause + 1min);
  EXPECT_TRUE(get_outbox(host).get_damaged_indexes().empty());

  first = nullptr;
  get_outbox(host).damage_entry(repairable.index);
  for (sim::MemoryLog* log : {&get_outbox(host), &replicas[1].get_log(), &replicas[2].get_log()})
    log->damage_entry(lost.index);
  restart_with_log(0, {});
  first = start_writer(host);
  world.run_for(10s);
  EXPECT_EQ(has_position(replicas[0].get_log(), repairable), true);
  EXPECT_TRUE(first->writer.get_status().replicas[0].error.contains("is damaged in the database"));
}

TEST_F(LogWriterTest, ClockThatIsAheadExpiresNothing) {
  const LogPosition payment = commit_entry();
  host.loop.set_clock_offset(2 * kRetentionPeriod);
  commit_entry();
  world.run_for(11min);
  EXPECT_EQ(has_position(get_outbox(host), payment), true);

  host.loop.set_clock_offset(0s);
  first = nullptr;
  first = start_writer(host);
  commit_entry();
  EXPECT_LE(get_outbox(host).find_last_control_entry().value().unix_time_s,
            to_unix_seconds(host.loop.get_unix_time()));
}

TEST_F(LogWriterTest, EmptyMajorityCountsAsForced) {
  commit_entry();
  restart_with_log(0, {});
  restart_with_log(1, {});
  EXPECT_TRUE(commit_entry(*first));
  EXPECT_TRUE(has_forced_entry());
  expect_equal_logs();
}

TEST_F(FiveReplicasTest, RestartedReplicasNeedOneMoreThanMajority) {
  commit_entry();
  world.run_for(1s);
  for (sim::LogReplica& replica : replicas) replica.kill_replica();
  for (size_t index = 0; index < 3; ++index) replicas[index].start_replica();
  EXPECT_FALSE(commit_entry(*first));
  replicas[3].start_replica();
  EXPECT_TRUE(commit_entry(*first));
}

TEST_F(LogWriterTest, EmptyReplicaCopiesLogBeyondTheWritersCache) {
  for (int index = 0; index < 40; ++index)
    ASSERT_TRUE(world.run_task(first->commit_entry(std::string(kMaxPlaintextSize, 'x'))));
  restart_with_log(0, {});
  expect_equal_logs();
}

TEST_F(LogWriterTest, ExpiresOnlyOldPaymentsAndReplaysAcrossTheGap) {
  const LogPosition old_payment = commit_entry(*first, EntryKind::kExpiring, kExpiredAge).value();
  const sim::MemoryLog backup = get_outbox(host);
  replicas[0].kill_replica();
  const LogPosition old_change = commit_entry(*first, EntryKind::kPermanent, kExpiredAge).value();
  const LogPosition expired = commit_entry(*first, EntryKind::kExpiring, kExpiredAge).value();
  const LogPosition recent = commit_entry(*first, EntryKind::kExpiring, 30 * 24h).value();
  commit_entry();
  world.run_for(11min);
  for (sim::MemoryLog* log : {&get_outbox(host), &replicas[1].get_log()}) {
    EXPECT_EQ(has_position(*log, old_payment), false);
    EXPECT_EQ(has_position(*log, expired), false);
  }
  first = nullptr;
  get_outbox(host) = backup;
  first = start_writer(host);
  replicas[0].start_replica();
  world.run_for(10s);
  EXPECT_TRUE(replicas[0].is_admitted());
  // The backup's own payment is not undone.
  EXPECT_EQ(has_position(get_outbox(host), old_payment), true);
  for (sim::MemoryLog* log : {&get_outbox(host), &replicas[0].get_log()}) {
    EXPECT_EQ(has_position(*log, old_change), true);
    EXPECT_EQ(has_position(*log, recent), true);
  }
}

TEST_F(LogWriterTest, OldBackupFollowsReplacementOfAllReplicas) {
  commit_entry();
  const sim::MemoryLog backup = get_outbox(host);
  const sim::LogReplicas successors(world);
  for (size_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(
        world.run_task(first->writer.add_replica(successors[index].get_replica(), kTimeout)));
    ASSERT_TRUE(world.run_task(first->writer.remove_replica(replicas[index].key, kTimeout)));
  }
  const LogPosition committed = commit_entry();
  first = nullptr;
  get_outbox(host) = backup;
  first = start_writer(host);
  commit_entry();
  EXPECT_EQ(has_position(get_outbox(host), committed), true);
  for (sim::LogReplica& replica : replicas) replica.kill_replica();
  EXPECT_TRUE(commit_entry(*first));
  EXPECT_FALSE(has_forced_entry());
}

TEST_F(LogWriterTest, ReplacesDeadReplicaButKeepsTheMajority) {
  commit_entry();
  replicas[0].kill_replica();
  EXPECT_FALSE(world.run_task(first->writer.remove_replica(replicas[1].key, kTimeout)));
  EXPECT_LT(measure_commit(), 1s);
  const sim::LogReplica successor(world);
  EXPECT_TRUE(world.run_task(first->writer.add_replica(successor.get_replica(), kTimeout)));
  EXPECT_TRUE(world.run_task(first->writer.remove_replica(replicas[0].key, kTimeout)));
  replicas[1].kill_replica();
  EXPECT_LT(measure_commit(), 1s);
}

TEST_F(LogWriterTest, ForcedSetContinuesTheSurvivorsLog) {
  commit_entry();
  const sim::MemoryLog backup = get_outbox(host);
  const LogPosition committed = commit_entry();
  world.run_for(1s);
  first = nullptr;
  get_outbox(host) = backup;
  replicas[0].kill_replica();
  replicas[1].host.is_online = false;
  first = start_writer(host);
  EXPECT_FALSE(commit_entry(*first));
  const sim::LogReplica successor(world);
  EXPECT_FALSE(world.run_task(first->writer.force_replicas({replicas[0].get_replica()}, kTimeout)));
  EXPECT_TRUE(world.run_task(first->writer.force_replicas({successor.get_replica()}, kTimeout)));
  EXPECT_TRUE(commit_entry(*first));
  EXPECT_EQ(has_position(successor.get_log(), committed), true);
  EXPECT_TRUE(has_forced_entry());
}

TEST_F(FiveReplicasTest, OldAndEmptyDiskFormNoQuorumWithLaggingReplicas) {
  commit_entry();
  world.run_for(1s);
  const sim::MemoryLog snapshot = get_outbox(host);
  cut_links(host, {3, 4});
  const LogPosition committed = commit_entry();
  first = nullptr;
  get_outbox(host) = snapshot;
  restart_with_log(0, snapshot);
  restart_with_log(1, {});
  cut_links(host, {2});
  first = start_writer(host);
  EXPECT_FALSE(commit_entry(*first));
  cut_links(host, {});
  EXPECT_TRUE(commit_entry(*first));
  EXPECT_EQ(has_position(get_outbox(host), committed), true);
}

TEST_F(LogWriterTest, ReplicasThatReturnAfterForceLeadToTheNewSet) {
  commit_entry();
  world.run_for(1s);
  const sim::MemoryLog backup = get_outbox(host);
  cut_links(host, {0, 1, 2});
  const sim::LogReplica successor(world);
  ASSERT_TRUE(world.run_task(first->writer.force_replicas({successor.get_replica()}, kTimeout)));
  first = nullptr;
  first = start_writer(host);
  cut_links(host, {});
  world.run_for(20s);
  const LogPosition committed = commit_entry();
  EXPECT_EQ(has_position(replicas[0].get_log(), committed), false);
  first = nullptr;
  get_outbox(host) = backup;
  first = start_writer(host);
  commit_entry();
  EXPECT_EQ(has_position(get_outbox(host), committed), true);
}

TEST_F(LogWriterTest, ErasedFormerReplicasDoNotHideTheLogOfTheSeeds) {
  commit_entry();
  const sim::MemoryLog backup = get_outbox(host);
  const sim::LogReplicas successors(world, 1);
  ASSERT_TRUE(world.run_task(first->writer.add_replica(successors[0].get_replica(), kTimeout)));
  for (size_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(world.run_task(first->writer.remove_replica(replicas[index].key, kTimeout)));
    restart_with_log(index, {});
  }
  const LogPosition committed = commit_entry();
  first = nullptr;
  get_outbox(host) = backup;
  first = std::make_unique<TestWriter>(world, host, successors.get_addresses());
  commit_entry();
  EXPECT_EQ(has_position(get_outbox(host), committed), true);
}

TEST_F(LogWriterTest, IgnoresAnotherLogOnTheSeeds) {
  const LogPosition committed = commit_entry();
  const sim::LogReplicas seeds(world);
  for (int index = 0; index < 3; ++index) {
    TestWriter abandoned(world, other_host, seeds.get_addresses());
    ASSERT_TRUE(commit_entry(abandoned));
  }
  cut_links(host, {0, 1});
  first = std::make_unique<TestWriter>(world, host, seeds.get_addresses());
  world.run_for(1min);
  EXPECT_FALSE(commit_entry(*first));
  cut_links(host, {});
  EXPECT_TRUE(commit_entry(*first));
  EXPECT_EQ(has_position(get_outbox(host), committed), true);
}

TEST_F(LogWriterTest, StatusShowsTheErrorOfAFailingDisk) {
  commit_entry();
  replicas[0].host.disk.is_failing = true;
  replicas[1].kill_replica();
  EXPECT_TRUE(commit_entry(*first).error().message.contains("cannot store the log"));
}

TEST_F(LogWriterTest, FindsMovedReplicaByKey) {
  commit_entry();
  world.get_network().assign_new_address(replicas[0].host);
  first->moved_replica = Destination{sim::get_endpoint(replicas[0].host), replicas[0].key};
  world.run_for(30s);
  replicas[1].kill_replica();
  EXPECT_LT(measure_commit(), 1s);
}

TEST_F(LogWriterTest, ReplicaWithImplausibleTermStopsNothing) {
  const Term term = commit_entry().term;
  ASSERT_TRUE(replicas[0].get_log().set_term(kMaxTerm));
  world.run_for(10s);
  EXPECT_EQ(commit_entry().term, term);
  first = nullptr;
  first = start_writer(host);
  EXPECT_EQ(commit_entry().term, term + 1);
}

TEST_F(LogWriterTest, ReplicaAnswersOnlyTheLedger) {
  sim::Process client(world, other_host, world.generate_key_pair().public_key);
  const auto expect_refusal = [&](const auto& request) {
    const Destination destination{sim::get_endpoint(replicas[0].host), replicas[0].key};
    EXPECT_EQ(world.run_task(call_rpc(client.transport, destination, request)).error().code,
              ErrorCode::kPermissionDenied);
  };
  expect_refusal(wire::PromiseLogTermRequest());
  expect_refusal(wire::AppendLogRequest());
  expect_refusal(wire::ReadLogRequest());
  expect_refusal(wire::GetLogPrefixRequest());
}

}  // namespace
}  // namespace larkspur::ledger_log
