#pragma once

#include "ledger/services/ledger_fixture.hpp"

namespace larkspur::ledger {

// Two ledger processes, each on any copy of the database or both on one, under random faults.
class TwoCopiesTest : public LedgerTest {
 protected:
  struct LedgerHost {
    sim::Host& host;
    std::shared_ptr<Database> database;
    std::optional<sim::Process> process{};
    std::optional<Ledger> ledger{};
  };

  explicit TwoCopiesTest(uint64_t seed)
      : LedgerTest(
            {.seed = seed,
             .parameters = {.failure_domain = FailureDomain::kNode, .epoch_duration = 1000h}},
            seed % 2 == 0 ? 3 : 5) {
    ledger.reset();
    ledger_options.audit_interval = 1000h;
    start_copy(copies.emplace_back(world.add_host(), database));
    copies.emplace_back(world.add_host(), snapshot_database(*database));
    backups.push_back(copy_database(*database));
    old_disks.resize(replicas.size());
  }

  void TearDown() override {
    for (LedgerHost& copy : copies) EXPECT_THAT(sim::check_accounts(*copy.database), succeeds());
  }

  int64_t draw_below(int64_t limit) {
    return static_cast<int64_t>(world.get_random().generate_below(limit));
  }
  auto& draw_element(auto& elements) { return elements[draw_below(std::ssize(elements))]; }

  static void kill_copy(LedgerHost& copy) {
    copy.ledger.reset();
    copy.process.reset();
  }

  void start_copy(LedgerHost& copy) {
    kill_copy(copy);
    const KeyPair& key_pair = world.get_ledger_key_pair();
    copy.process.emplace(world, copy.host, key_pair.public_key);
    copy.ledger.emplace(copy.process->context, key_pair, copy.database, ledger_options);
  }

  // Cuts each link between a ledger and a replica with probability 1/2, possibly in one direction.
  void partition_network() {
    std::set<std::pair<const sim::Host*, const sim::Host*>> cut_links;
    for (const LedgerHost& copy : copies) {
      for (const sim::LogReplica& replica : replicas) {
        const int64_t choice = draw_below(8);
        if (choice < 3) cut_links.emplace(&copy.host, &replica.host);
        if (choice > 0 && choice < 4) cut_links.emplace(&replica.host, &copy.host);
      }
    }
    world.get_network().set_partition(
        [cut_links](const sim::Host& source, const sim::Host& target) {
          return cut_links.contains({&source, &target});
        });
  }

  void inject_fault() {
    LedgerHost& copy = draw_element(copies);
    const size_t replica_index = draw_below(std::ssize(replicas));
    sim::LogReplica& replica = replicas[replica_index];
    const int64_t percentile = draw_below(100);
    if (percentile < 25) {
      partition_network();
    } else if (percentile < 30) {
      kill_copy(copy);
    } else if (percentile < 45) {
      if (percentile < 35) copy.database = draw_element(copies).database;
      start_copy(copy);
    } else if (percentile < 55) {
      copy.database = snapshot_database(*draw_element(backups));
      start_copy(copy);
    } else if (percentile < 62) {
      overwrite_database(*copy.database, *draw_element(backups));
    } else if (percentile < 70) {
      backups.push_back(copy_database(*copy.database));
      old_disks[replica_index] = replica.host.disk.content;
    } else if (percentile < 78) {
      replica.kill_replica();
      restarted_indexes.insert(replica_index);
    } else if (percentile < 88 || 2 * (damaged_disk_count + 1) >= replicas.size()) {
      restarted_indexes.insert(replica_index);
      replica.start_replica();
    } else {
      ++damaged_disk_count;
      replica.kill_replica();
      replica.host.disk.content = percentile < 96 ? old_disks[replica_index] : sim::DiskContent();
      restarted_indexes.insert(replica_index);
      if (replica.get_log().get_entries().empty() || replica.get_log().is_incomplete() == true)
        empty_indexes.insert(replica_index);
      replica.start_replica();
    }
  }

  // Ends all faults, and returns a copy that writes to all replicas.
  LedgerHost& heal_faults() {
    world.get_network().set_partition([](const sim::Host&, const sim::Host&) { return false; });
    for (sim::LogReplica& replica : replicas) {
      if (!replica.is_running()) replica.start_replica();
    }
    if (!copies[0].ledger && !copies[1].ledger) start_copy(draw_element(copies));
    // Longer than the timeout of a call, and the wait of a fenced process.
    world.run_for(20s);
    for (LedgerHost& copy : copies) {
      if (!copy.ledger) continue;
      const wire::LogStatus log =
          world.run_task(send_request(copy, administrator, wire::ListReplicasRequest()))
              .value()
              .log();
      if (log.state() != "writing") continue;
      EXPECT_TRUE(std::ranges::all_of(log.replicas(), &wire::ReplicaSummary::is_admitted));
      damaged_disk_count = 0;
      finish_restore(copy);
      return copy;
    }
    ADD_FAILURE() << "no copy writes although no fault remains";
    return copies[0];
  }

  // An election cannot exclude a loss if the empty disks and one more restarted replica are a
  // majority.
  bool may_count_as_restore() const {
    return 2 * std::min(empty_indexes.size() + 1, restarted_indexes.size()) > replicas.size();
  }

  // Nothing has been lost, so this changes no balance.
  void finish_restore(LedgerHost& copy) {
    const bool may_be_restored = may_count_as_restore();
    restarted_indexes.clear();
    empty_indexes.clear();
    database = copy.database;
    if (query_integer("SELECT COUNT(*) FROM books WHERE restore_state <> 'none'") == 0) return;
    EXPECT_TRUE(may_be_restored);
    wire::RecoverPaymentsRequest recovery;
    recovery.set_ignores_absent_nodes(true);
    EXPECT_THAT(world.run_task(send_request(copy, administrator, recovery, {.timeout = 1h})),
                succeeds());
    wire::FinishRestoreRequest request;
    change_database([&](sql::Connection& connection) {
      auto row = connection.find_row("SELECT reference FROM payouts ORDER BY number DESC");
      if (row && *row) request.set_last_payout_reference((*row)->front().get_text());
      return row;
    });
    EXPECT_THAT(world.run_task(send_request(copy, administrator, request)), succeeds());
  }

  template <typename Request>
  Task<Result<ResponseOf<Request>>> send_request(LedgerHost& copy, PublicKey caller,
                                                 Request request, CallOptions options = {}) {
    sim::Process process(world, caller_host, caller, std::nullopt);
    CO_ASSIGN_OR_RETURN(
        auto reply,
        co_await call_rpc(process.transport, {sim::get_endpoint(copy.host), {}}, request, options));
    co_return std::move(reply.body);
  }

  // Runs `task`, in one of `period` cases with faults before it or at any of its steps.
  template <typename T>
  T run_with_faults(int64_t period, Task<T> task) {
    Timer timer(caller_host.loop);
    if (draw_below(period) == 0) {
      for (int64_t count = draw_below(3); count > 0; --count) inject_fault();
      timer.schedule(draw_below(300) * 1ms, [this] { inject_fault(); });
    }
    return world.run_task(std::move(task));
  }

  // Repeats `request` at random copies until one gives a final answer.
  template <typename Request>
  Result<ResponseOf<Request>> call_until_answered(const PublicKey& caller, const Request& request) {
    const size_t first_index = draw_below(2);
    for (size_t attempt = 0; attempt < 4; ++attempt) {
      auto response =
          run_with_faults(12, send_request(copies[(first_index + attempt) % 2], caller, request));
      if (!response && may_count_as_restore() &&
          response.error().message.contains("payouts are frozen"))
        break;
      if (response || (response.error().is_answer && !is_temporary(response.error().code)))
        return response;
    }
    return world.run_task(send_request(heal_faults(), caller, request));
  }

  std::deque<LedgerHost> copies;
  std::vector<std::shared_ptr<Database>> backups;
  std::vector<sim::DiskContent> old_disks;
  // Since all replicas have last caught up. No protocol survives the loss of a majority's disks.
  size_t damaged_disk_count = 0;
  std::set<size_t> restarted_indexes;
  std::set<size_t> empty_indexes;
};

}  // namespace larkspur::ledger
