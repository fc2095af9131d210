#include "common/core/async.hpp"
#include "ledger/log/log_fixture.hpp"
#include "ledger/log/log_prefix.hpp"

namespace larkspur::ledger_log {
namespace {

constexpr Duration kRemovalTime = 70s;
constexpr Duration kAdditionTime = 11min;

// Nine listed hosts with a round trip of 100 ms, under ten payments a second.
class SetPolicyTest : public LogWriterTest {
 protected:
  SetPolicyTest() : LogWriterTest(9) {
    for (sim::LogReplica& replica : replicas) replica.host.link.latency = 50ms - host.link.latency;
    commit_entry();
    payments.spawn(start_payments());
  }

  void TearDown() override { EXPECT_FALSE(has_forced_entry()); }

  Task<> start_payments() {
    while (true) {
      co_await sleep_for(host.loop, 100ms);
      payments.spawn(pay_until_confirmed());
    }
  }

  // Repeats a refused payment as a client does.
  Task<> pay_until_confirmed() {
    const TimePoint start_time = host.loop.get_time();
    while (!co_await first->commit_entry("payment")) co_await sleep_for(host.loop, 50ms);
    max_latency = std::max(max_latency, host.loop.get_time() - start_time);
  }

  std::set<size_t> list_members() const {
    std::set<size_t> indexes;
    for (const ReplicaStatus& member : first->writer.get_status().replicas) {
      indexes.insert(std::ranges::find(replicas, member.replica.key, &sim::LogReplica::key) -
                     replicas.begin());
    }
    return indexes;
  }

  void unlist_spare_hosts() {
    for (const HostPort& address : first->writer.get_status().spare_hosts)
      ASSERT_TRUE(world.run_task(first->writer.remove_spare_host(address, kTimeout)));
  }

  void expect_no_delay() {
    EXPECT_LT(measure_commit(), 1s);
    EXPECT_LT(max_latency, 1s);
    fmt::print("the slowest payment took {} ms\n", max_latency / 1ms);
  }

  using Members = std::set<size_t>;
  Duration max_latency = 0s;
  TaskScope payments{host.loop};
};

TEST_F(SetPolicyTest, ThreeOfSevenDieAtOnceAndSpareHostsReplaceThem) {
  ASSERT_EQ(list_members(), Members({0, 1, 2, 3, 4, 5, 6}));
  for (const size_t index : {0, 2, 4}) replicas[index].host.is_online = false;
  world.run_for(59s);
  EXPECT_EQ(list_members().size(), 7);
  world.run_for(20s);
  EXPECT_EQ(list_members(), Members({1, 3, 5, 6}));
  world.run_for(kAdditionTime);
  EXPECT_EQ(list_members(), Members({1, 3, 5, 6, 7, 8}));
  EXPECT_EQ(first->writer.get_status().spare_hosts.size(), 3);
  expect_no_delay();
}

TEST_F(SetPolicyTest, AllButTwoDieMinutesApartAndReturn) {
  unlist_spare_hosts();
  for (size_t index = 0; index < 5; ++index) {
    replicas[index].kill_replica();
    world.run_for(2min);
  }
  EXPECT_EQ(list_members(), Members({4, 5, 6}));
  for (size_t index = 0; index < 5; ++index)
    restart_with_log(index, index % 2 == 0 ? sim::MemoryLog() : replicas[index].get_log());
  world.run_for(9min + 50s);
  EXPECT_EQ(list_members(), Members({4, 5, 6}));
  world.run_for(2min);
  EXPECT_EQ(list_members(), Members({0, 1, 2, 3, 4, 5, 6}));
  EXPECT_TRUE(
      std::ranges::all_of(first->writer.get_status().replicas, &ReplicaStatus::is_admitted));
  expect_no_delay();
}

TEST_F(SetPolicyTest, FlappingHostDelaysNoPayment) {
  unlist_spare_hosts();
  const Term term = first->writer.get_term();
  for (const Duration outage : {Duration(3s), Duration(30s), kRemovalTime, kRemovalTime}) {
    for (const Duration uptime : {Duration(20s), Duration(5min), kAdditionTime}) {
      replicas[0].host.loop.set_paused(true);
      world.run_for(outage);
      replicas[0].host.loop.set_paused(false);
      world.run_for(uptime);
    }
  }
  EXPECT_EQ(first->writer.get_term(), term + 4);
  expect_no_delay();
}

TEST_F(SetPolicyTest, MemberThatFreezesDuringChangeDelaysNoPayment) {
  // Member 0 answers first, so it is in the first quorum of each round.
  replicas[0].host.link.latency -= 5ms;
  const auto add_spare_host = [](LogWriter& writer, Replica replica) -> Task<> {
    EXPECT_TRUE(co_await writer.add_replica(std::move(replica), kTimeout));
  };
  for (Duration delay = 0s; delay < 800ms; delay += 40ms) {
    unlist_spare_hosts();
    world.run_for(2s);
    payments.spawn(add_spare_host(first->writer, replicas[8].get_replica()));
    world.run_for(delay);
    replicas[0].host.loop.set_paused(true);
    world.run_for(12s);
    replicas[0].host.loop.set_paused(false);
    world.run_for(2s);
  }
  expect_no_delay();
}

TEST_F(SetPolicyTest, OutageOfTheWriterRemovesNoReplica) {
  const Term term = first->writer.get_term();
  payments.cancel_all();
  cut_links(host, {0, 1, 2, 3, 4, 5, 6});
  world.run_for(5min);
  cut_links(host, {0, 1, 2});
  world.run_for(30s);
  cut_links(host, {});
  world.run_for(20s);
  host.loop.set_paused(true);
  world.run_for(5min);
  host.loop.set_paused(false);
  world.run_for(2min);
  EXPECT_EQ(commit_entry().term, term);
}

TEST_F(SetPolicyTest, HostThatTheAdministratorRemovesNeverReturns) {
  unlist_spare_hosts();
  ASSERT_TRUE(world.run_task(first->writer.remove_replica(replicas[0].key, kTimeout)));
  world.run_for(2 * kAdditionTime);
  EXPECT_EQ(list_members(), Members({1, 2, 3, 4, 5, 6}));
}

TEST_F(SetPolicyTest, HostThatIsAddedToAFullSetBecomesSpare) {
  unlist_spare_hosts();
  ASSERT_TRUE(world.run_task(first->writer.add_replica(replicas[8].get_replica(), kTimeout)));
  world.run_for(kAdditionTime);
  replicas[0].kill_replica();
  world.run_for(kRemovalTime + 20s);
  EXPECT_EQ(list_members(), Members({1, 2, 3, 4, 5, 6, 8}));
}

TEST_F(SetPolicyTest, SpareHostWithFailingDiskBlocksNoOther) {
  replicas[0].host.disk.is_failing = true;
  replicas[7].host.disk.is_failing = true;
  world.run_for(kAdditionTime + 1min);
  EXPECT_EQ(list_members(), Members({1, 2, 3, 4, 5, 6, 8}));
  expect_no_delay();
}

TEST_F(SetPolicyTest, OldDatabaseFindsTheLogOnItsSpareHosts) {
  const sim::MemoryLog backup = get_outbox(host);
  world.run_for(kAdditionTime);
  for (size_t index = 0; index < 7; ++index) {
    replicas[index].kill_replica();
    world.run_for(2min);
  }
  payments.cancel_all();
  const LogPosition confirmed = commit_entry();
  first = nullptr;
  get_outbox(host) = backup;
  first = std::make_unique<TestWriter>(world, host, std::vector<HostPort>());
  commit_entry();
  EXPECT_EQ(has_position(get_outbox(host), confirmed), true);
}

}  // namespace
}  // namespace larkspur::ledger_log
