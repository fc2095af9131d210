#pragma once

#include <array>

#include "ledger_log/log_fixture.hpp"
#include "ledger_log/log_prefix.hpp"

namespace larkspur::ledger_log {

// Runs writers on two copies of the database under the faults that a seed selects. It requires that
// confirmed entries form one history, that no confirmed read is stale, and that the log recovers.
class LogModel {
 public:
  explicit LogModel(uint64_t seed) : world_({.seed = seed}), has_expiry_(seed % 4 == 0) {
    spdlog::set_level(spdlog::level::err);
    seed_hosts_.resize(seed % 3 == 0 ? 5 : 3);
  }

  // Returns false if the run has ended in the one state that needs the administrator.
  bool run_faults() {
    start_process(0);
    EXPECT_TRUE(world_.run_until([&] { return !confirmed_.empty(); }, 1min));
    for (int step = 0; step < kStepCount && !testing::Test::HasFailure(); ++step) {
      take_snapshots();
      apply_fault();
      world_.run_for(1ms * draw(draw(3) == 0 ? 6000 : 200));
    }
    return check_recovery();
  }

  size_t get_confirmed_count() const { return confirmed_.size(); }

 private:
  static constexpr int kStepCount = 60;
  static constexpr size_t kReplicaCount = 6;

  struct Process : TestWriter {
    using TestWriter::TestWriter;
    TaskScope clients{process.context.loop};
  };

  uint64_t draw(uint64_t bound) { return world_.get_random().generate_below(bound); }
  sim::Host& get_host(size_t process_index) const { return *hosts_[process_index / 2]; }

  void start_process(size_t index) {
    processes_[index] = nullptr;
    processes_[index] = std::make_unique<Process>(world_, get_host(index), seed_hosts_);
    processes_[index]->clients.spawn(run_client(*processes_[index]));
    processes_[index]->clients.spawn(run_client(*processes_[index]));
  }

  Task<> run_client(Process& process) {
    while (true) {
      co_await sleep_for(process.process.context.loop, 1ms * draw(draw(2) == 0 ? 1000 : 20));
      const Index min_index = confirmed_.empty() ? 0 : confirmed_.rbegin()->first;
      const EntryKind kind = draw(4) == 0 ? EntryKind::kPermanent : EntryKind::kExpiring;
      const bool is_old = has_expiry_ && draw(2) == 0;
      const bool is_read = draw(3) == 0;
      auto request = is_read ? process.read_position()
                             : process.commit_entry(world_.get_random().generate_bytes(8), kind,
                                                    is_old ? 2 * kRetentionPeriod : 0s);
      const auto position = co_await request;
      if (!position) continue;
      EXPECT_GE(position->index, min_index) << "an answer is stale";
      EXPECT_TRUE(confirmed_.emplace(position->index, *position).first->second == *position)
          << "two entries are confirmed at index " << position->index;
      if (!is_read && (!is_old || kind == EntryKind::kPermanent)) retained_.push_back(*position);
    }
  }

  static Task<> change_set(Process& process, Replica replica, bool is_addition) {
    auto change = is_addition ? process.writer.add_replica(replica, TestWriter::kTimeout)
                              : process.writer.remove_replica(replica.key, TestWriter::kTimeout);
    std::ignore = co_await change;
  }

  void take_snapshots() {
    for (size_t index = 0; index < kReplicaCount; ++index) {
      if (draw(4) == 0) replica_snapshots_[index] = replicas_[index].get_log();
    }
    for (size_t index = 0; index < hosts_.size(); ++index) {
      if (draw(3) == 0) outbox_snapshots_[index] = get_outbox(*hosts_[index]);
    }
    if (old_disk_index_ && replicas_[*old_disk_index_].is_admitted()) old_disk_index_.reset();
  }

  void apply_fault() {
    switch (draw(3)) {
      case 0:
        apply_replica_fault(draw(kReplicaCount));
        break;
      case 1:
        apply_writer_fault(draw(processes_.size()));
        break;
      default:
        apply_network_fault();
    }
  }

  void apply_replica_fault(size_t index) {
    sim::LogReplica& replica = replicas_[index];
    const uint64_t choice = draw(10);
    if (choice == 0) {
      for (sim::LogReplica& other : replicas_) other.start_replica();
      return;
    }
    replica.kill_replica();
    // The protocol tolerates one old or empty disk at a time among restarted replicas.
    if (choice < 6 && old_disk_index_.value_or(index) == index) {
      old_disk_index_ = index;
      replica.get_log() = choice == 1 ? sim::MemoryLog() : replica_snapshots_[index];
    }
    if (choice != 9) replica.start_replica();
  }

  void apply_writer_fault(size_t index) {
    const uint64_t choice = draw(8);
    if (choice < 2) {
      start_process(index);
    } else if (choice == 2) {
      processes_[index] = nullptr;
    } else if (choice < 5) {
      // Entries that expire at once would hide a rollback under a running process.
      const bool is_restore = has_expiry_ || draw(3) == 0;
      if (is_restore) processes_[index] = nullptr;
      if (is_restore) processes_[index ^ 1] = nullptr;
      get_outbox(get_host(index)) = outbox_snapshots_[draw(3) == 0 ? draw(2) : index / 2];
      if (is_restore) start_process(index);
    } else {
      for (const auto& process : processes_) {
        if (!process || process->writer.get_state() != WriterState::kWriting) continue;
        const bool is_addition = process->writer.get_status().replicas.size() <= 3 + draw(2);
        process->clients.spawn(
            change_set(*process, replicas_[draw(kReplicaCount)].get_replica(), is_addition));
        if (!is_addition) break;
      }
    }
  }

  void apply_network_fault() {
    std::deque<sim::Host>& hosts = world_.get_network().get_hosts();
    const uint64_t choice = draw(8);
    if (choice < 3) {
      // One bit for each directed pair of the 8 hosts.
      const uint64_t first_mask = world_.get_random()();
      world_.get_network().set_partition([mask = first_mask & world_.get_random()()](
                                             const sim::Host& source, const sim::Host& target) {
        return (mask >> (source.index * 8 + target.index) & 1) != 0;
      });
    } else if (choice == 3) {
      hosts[draw(hosts.size())].loop.set_paused(true);
    } else if (choice == 4) {
      for (sim::Host& host : hosts) host.link.latency = 5ms + 1ms * draw(draw(3) == 0 ? 300 : 10);
    } else {
      heal_network();
    }
  }

  void heal_network() {
    world_.get_network().set_partition({});
    for (sim::Host& host : world_.get_network().get_hosts()) host.loop.set_paused(false);
    for (sim::LogReplica& replica : replicas_) {
      if (!replica.is_running()) replica.start_replica();
    }
  }

  bool check_recovery() {
    heal_network();
    const size_t index = draw(processes_.size());
    for (size_t other = 0; other < processes_.size(); ++other) {
      if (other / 2 != index / 2) processes_[other] = nullptr;
      if (processes_[other]) processes_[other]->clients.cancel_all();
    }
    if (!processes_[index]) start_process(index);
    processes_[index]->clients.cancel_all();
    world_.run_for(40s);
    const auto last = world_.run_task(processes_[index]->commit_entry("last"));
    if (!last) {
      // Only one process on the database runs the elections.
      std::string messages = last.error().message;
      if (const auto& other = processes_[index ^ 1])
        messages += world_.run_task(other->commit_entry("last")).error().message;
      EXPECT_TRUE(messages.contains("two histories")) << messages;
      return false;
    }
    world_.run_for(2s);
    retained_.push_back(*last);
    std::vector<sim::MemoryLog*> logs = {&get_outbox(get_host(index))};
    for (const ReplicaStatus& status : processes_[index]->writer.get_status().replicas) {
      EXPECT_TRUE(status.is_admitted) << status.error;
      logs.push_back(
          &std::ranges::find(replicas_, status.replica.key, &sim::LogReplica::key)->get_log());
    }
    for (sim::MemoryLog* log : logs) {
      const auto is_lost = [&](const LogPosition& item) {
        return has_position(*log, item) == false;
      };
      EXPECT_EQ(std::ranges::count_if(retained_, is_lost), 0);
    }
    return true;
  }

  sim::World world_;
  bool has_expiry_;
  sim::LogReplicas replicas_{world_, kReplicaCount};
  std::vector<HostPort> seed_hosts_ = replicas_.get_addresses();
  std::array<sim::Host*, 2> hosts_ = {&world_.add_host(), &world_.add_host()};
  std::array<sim::MemoryLog, kReplicaCount> replica_snapshots_;
  std::array<sim::MemoryLog, 2> outbox_snapshots_;
  std::optional<size_t> old_disk_index_;
  std::map<Index, LogPosition> confirmed_;
  std::vector<LogPosition> retained_;
  std::array<std::unique_ptr<Process>, 4> processes_;
};

inline void run_log_model(uint64_t first_seed, uint64_t seed_count) {
  uint64_t confirmed_count = 0;
  uint64_t undecided_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    LogModel model(seed);
    if (!model.run_faults()) ++undecided_count;
    ASSERT_FALSE(testing::Test::HasFailure()) << "seed " << seed;
    confirmed_count += model.get_confirmed_count();
  }
  fmt::print("{} confirmed entries, {} undecided runs\n", confirmed_count, undecided_count);
  EXPECT_GT(confirmed_count, 50 * seed_count);
  EXPECT_LE(undecided_count, seed_count / 100);
}

}  // namespace larkspur::ledger_log
