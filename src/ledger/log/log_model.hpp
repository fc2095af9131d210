#pragma once

#include <array>
#include <set>

#include "ledger/log/log_fixture.hpp"
#include "ledger/log/log_prefix.hpp"

namespace larkspur::ledger_log {

// Runs writers on two copies of the database under the faults that a seed selects. It requires that
// confirmed entries form one history, that no confirmed read is stale, and that the log recovers.
// Only a term that counts as a restore may separate two histories.
class LogModel {
 public:
  enum class Mode {
    kOrdinary,
    // Also sets of one, empty disks beside the old one, and forces with absent replicas.
    kSevere,
    // The same, and the log must recover in time with a round trip of 1.2 s on every link.
    kSevereWithSlowRecovery,
    // Also standbys, and nine listed hosts that leave and join the set within seconds. At the end a
    // process must replace the writer within 15 s.
    kAutomatic,
  };

  LogModel(uint64_t seed, Mode mode)
      : world_({.seed = seed}),
        has_expiry_(seed % 4 == 0),
        has_severe_faults_(mode == Mode::kSevere || mode == Mode::kSevereWithSlowRecovery),
        has_slow_recovery_(mode == Mode::kSevereWithSlowRecovery),
        is_automatic_(mode == Mode::kAutomatic) {
    spdlog::set_level(spdlog::level::err);
    if (!is_automatic_) seed_hosts_.resize(seed % 3 == 0 ? 5 : 3);
    if (has_severe_faults_ && seed % 5 == 0) seed_hosts_.resize(1);
  }

  // Returns false if a restore has lost a confirmed entry, or has excused an answer.
  bool run_faults() {
    start_process(0);
    EXPECT_TRUE(world_.run_until([&] { return !confirmed_.empty(); }, 1min));
    // A database without entries would start another log once all replicas are empty.
    if (has_severe_faults_) outbox_snapshots_.fill(get_outbox(*hosts_[1]) = get_outbox(*hosts_[0]));
    for (int step = 0; step < kStepCount && !testing::Test::HasFailure(); ++step) {
      take_snapshots();
      apply_fault();
      world_.run_for(1ms * draw(draw(3) == 0 ? (is_automatic_ ? 15000 : 6000) : 200));
    }
    for (sim::Host& host : world_.get_network().get_hosts()) {
      if (has_slow_recovery_) host.link.latency = 300ms;
    }
    return check_recovery();
  }

  bool has_severe_faults() const { return has_severe_faults_; }
  size_t get_confirmed_count() const { return confirmed_.size(); }
  size_t get_term_count() const { return restores_by_term_.size(); }

 private:
  static constexpr int kStepCount = 60;

  struct Process : TestWriter {
    Process(sim::World& world, sim::Host& host, std::vector<HostPort> seed_hosts,
            WriterOptions options)
        : TestWriter(world, host, std::move(seed_hosts), std::move(options)),
          outbox(get_outbox(host)) {}

    sim::MemoryLog& outbox;
    TaskScope clients{process.context.loop};
  };

  struct Answer {
    LogPosition position;
    std::set<Digest> restores;  // The entries of its history that count as one.
  };

  uint64_t draw(uint64_t bound) { return world_.get_random().generate_below(bound); }
  sim::Host& get_host(size_t process_index) const { return *hosts_[process_index / 2]; }

  // Only the first entry of a term can count as a restore.
  void record_restores(const sim::MemoryLog& outbox) {
    std::set<Digest> restores;
    for (const auto& [index, entry] : outbox.get_entries()) {
      if (entry.kind != EntryKind::kControl) continue;
      if (codec_.open_control(entry).value().is_forced) restores.insert(entry.hash);
      restores_by_term_[entry.term] = restores;
    }
  }

  void start_process(size_t index) {
    processes_[index] = nullptr;
    const Term forced_term = knows_force_[index / 2] ? forced_term_ : 0;
    WriterOptions options;
    if (is_automatic_)
      options = {.is_standby = index != 0, .removal_delay = 2s, .addition_delay = 5s};
    processes_[index] = std::make_unique<Process>(
        world_, get_host(index), forced_term == 0 ? seed_hosts_ : replicas_.get_addresses(),
        options);
    processes_[index]->forced_term = forced_term;
    processes_[index]->clients.spawn(run_client(*processes_[index]));
    processes_[index]->clients.spawn(run_client(*processes_[index]));
  }

  Task<> run_client(Process& process) {
    while (true) {
      co_await sleep_for(process.process.context.loop, 1ms * draw(draw(2) == 0 ? 1000 : 20));
      const Answer newest = confirmed_.empty() ? Answer() : confirmed_.rbegin()->second;
      const EntryKind kind = draw(4) == 0 ? EntryKind::kPermanent : EntryKind::kExpiring;
      const bool is_old = has_expiry_ && draw(2) == 0;
      const bool is_read = draw(3) == 0;
      auto request = is_read ? process.read_position()
                             : process.commit_entry(world_.get_random().generate_bytes(8), kind,
                                                    is_old ? 2 * kRetentionPeriod : 0s);
      const auto position = co_await request;
      if (!position) continue;
      // The database can have gone back since the request.
      record_restores(process.outbox);
      // A later term than the entry's may have confirmed it.
      const Term term = process.writer.get_status().term;
      EXPECT_TRUE(restores_by_term_.contains(term));
      const Answer answer{*position, restores_by_term_[term]};
      forced_term_ = std::max(forced_term_, process.writer.get_status().forced_term);
      EXPECT_TRUE(position->index >= newest.position.index || answer.restores != newest.restores)
          << "an answer is stale";
      const Answer& first = confirmed_.emplace(position->index, answer).first->second;
      EXPECT_TRUE(first.position == *position || first.restores != answer.restores)
          << "two entries are confirmed at index " << position->index;
      has_anomaly_ |= position->index < newest.position.index || first.position != *position;
      if (!is_read && (!is_old || kind == EntryKind::kPermanent)) retained_.push_back(answer);
    }
  }

  Task<> force_set(Process& process) {
    const size_t first_index = draw(replicas_.size());
    ReplicaSet replicas;
    for (size_t count = 1 + draw(3); count > 0; --count)
      replicas.push_back(replicas_[(first_index + count) % replicas_.size()].get_replica());
    process.forced_term = forced_term_;
    std::ignore = co_await process.writer.force_replicas(std::move(replicas), TestWriter::kTimeout);
  }

  static Task<> change_set(Process& process, Replica replica, bool is_addition) {
    auto change = is_addition ? process.writer.add_replica(replica, TestWriter::kTimeout)
                              : process.writer.remove_replica(replica.key, TestWriter::kTimeout);
    std::ignore = co_await change;
  }

  void take_snapshots() {
    for (size_t index = 0; index < replicas_.size(); ++index) {
      if (draw(4) == 0) replica_snapshots_[index] = replicas_[index].get_log();
    }
    for (size_t index = 0; index < hosts_.size(); ++index) {
      if (draw(3) == 0) outbox_snapshots_[index] = get_outbox(*hosts_[index]);
    }
    if (old_disk_index_ && replicas_[*old_disk_index_].is_admitted()) old_disk_index_.reset();
  }

  void apply_fault() {
    if (draw(6) == 0 && !has_severe_faults_) damage_entry();
    if (draw(12) == 0 && !has_expiry_) {
      // Expiry tolerates one wrong clock.
      const int sign = static_cast<int>(draw(3)) - 1;
      world_.get_network().get_hosts()[wrong_clock_index_].loop.set_clock_offset(2 * sign *
                                                                                 kRetentionPeriod);
    }
    switch (draw(3)) {
      case 0:
        apply_replica_fault(draw(replicas_.size()));
        break;
      case 1:
        apply_writer_fault(draw(processes_.size()));
        break;
      default:
        apply_network_fault();
    }
  }

  // Damages one copy of an entry that all members of the first set have.
  void damage_entry() {
    const size_t holder_index = draw(replicas_.size() + hosts_.size());
    sim::MemoryLog& log = holder_index < replicas_.size()
                              ? replicas_[holder_index].get_log()
                              : get_outbox(*hosts_[holder_index - replicas_.size()]);
    const LogEntry entry = log.find_last_entry(1 + draw(confirmed_.rbegin()->first)).value();
    for (size_t index = 0; index < seed_hosts_.size(); ++index) {
      if (has_position(replicas_[index].get_log(), entry.get_position()) == false) return;
    }
    // Once the other copies have expired, nothing can replace it.
    if (has_expiry_ && entry.kind == EntryKind::kExpiring) return;
    if (entry.index > 0 && damaged_indexes_.insert(entry.index).second)
      log.damage_entry(entry.index);
  }

  void apply_replica_fault(size_t index) {
    sim::LogReplica& replica = replicas_[index];
    const uint64_t choice = draw(10);
    if (choice == 0) {
      for (sim::LogReplica& other : replicas_) other.start_replica();
      return;
    }
    replica.kill_replica();
    // The protocol tolerates one old or empty disk at a time among restarted replicas. With further
    // empty ones it must notice that it cannot exclude a loss.
    if (has_severe_faults_ && (choice == 1 || choice == 6)) {
      replica.get_log() = {};
    } else if (choice < 6 && old_disk_index_.value_or(index) == index) {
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
      roll_back_database(index);
    } else if (choice == 5 && has_severe_faults_) {
      // Host 1 is an older copy, which learns of a force late.
      knows_force_[1] = draw(4) == 0;
      if (processes_[0] && processes_[0]->writer.get_state() != WriterState::kWriting)
        processes_[0]->clients.spawn(force_set(*processes_[0]));
    } else {
      for (const auto& process : processes_) {
        if (!process || process->writer.get_state() != WriterState::kWriting) continue;
        const bool is_addition = process->writer.get_status().replicas.size() <= 3 + draw(2);
        process->clients.spawn(
            change_set(*process, replicas_[draw(replicas_.size())].get_replica(), is_addition));
        if (!is_addition) break;
      }
    }
  }

  void roll_back_database(size_t index) {
    // Entries that expire at once would hide a rollback under a running process.
    const bool is_restore = has_expiry_ || draw(3) == 0;
    if (is_restore) processes_[index] = nullptr;
    if (is_restore) processes_[index ^ 1] = nullptr;
    record_restores(get_outbox(get_host(index)));
    get_outbox(get_host(index)) = outbox_snapshots_[draw(3) == 0 ? draw(2) : index / 2];
    if (is_restore) start_process(index);
    if (is_restore && draw(2) == 0) interrupt_replay(index);
  }

  // Restarts the process once it has changed the end of its outbox.
  void interrupt_replay(size_t index) {
    sim::MemoryLog& outbox = get_outbox(get_host(index));
    const auto last = outbox.find_last_entry(kMaxIndex);
    for (int step = 0; step < 200 && outbox.find_last_entry(kMaxIndex) == last; ++step)
      world_.run_for(2ms);
    start_process(index);
  }

  void apply_network_fault() {
    std::deque<sim::Host>& hosts = world_.get_network().get_hosts();
    const uint64_t choice = draw(8);
    if (choice < 3) {
      // One bit for each directed pair of 8 hosts. Further hosts reuse the bits.
      const uint64_t first_mask = world_.get_random()();
      world_.get_network().set_partition([mask = first_mask & world_.get_random()()](
                                             const sim::Host& source, const sim::Host& target) {
        return (mask >> (source.index * 8 + target.index) % 64 & 1) != 0;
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

  // Returns the index of the only process that writes.
  std::optional<size_t> find_writer() const {
    const auto is_writing = [](const auto& process) { return process && process->is_writing(); };
    if (std::ranges::count_if(processes_, is_writing) != 1) return std::nullopt;
    return std::ranges::find_if(processes_, is_writing) - processes_.begin();
  }

  void check_takeover() {
    for (sim::Host& host : world_.get_network().get_hosts())
      host.link.latency = 5ms + 1ms * draw(50);
    for (size_t index = 0; index < processes_.size(); ++index) {
      if (!processes_[index]) start_process(index);
    }
    world_.run_for(40s);
    ASSERT_TRUE(world_.run_until([&] { return find_writer().has_value(); }, 5s)) << "none writes";
    processes_[*find_writer()] = nullptr;
    const size_t confirmed_count = confirmed_.size();
    EXPECT_TRUE(world_.run_until([&] { return confirmed_.size() > confirmed_count; }, 15s))
        << "no process takes over";
  }

  bool check_recovery() {
    heal_network();
    if (is_automatic_) check_takeover();
    size_t index = draw(processes_.size());
    for (size_t other = 0; other < processes_.size(); ++other) {
      if (other / 2 != index / 2) processes_[other] = nullptr;
      if (processes_[other]) processes_[other]->clients.cancel_all();
    }
    knows_force_ = {true, true};
    if (forced_term_ > 0) processes_[index ^ 1] = nullptr;
    if (!processes_[index] || forced_term_ > 0) start_process(index);
    processes_[index]->clients.cancel_all();
    world_.run_for(40s);
    // One of the two processes on this database writes.
    if (processes_[index ^ 1] && processes_[index ^ 1]->is_writing()) index ^= 1;
    auto last = world_.run_task(processes_[index]->commit_entry("last"));
    // Every copy of a forced log may have been erased.
    if (!last && last.error().message.contains("`replica force` has replaced")) {
      world_.run_task(force_set(*processes_[index]));
      last = world_.run_task(processes_[index]->commit_entry("last"));
    }
    EXPECT_TRUE(last) << last.error().message;
    if (!last) return false;
    world_.run_for(2s);
    const sim::MemoryLog& outbox = processes_[index]->outbox;
    record_restores(outbox);
    const std::set<Digest> restores = restores_by_term_[outbox.get_entries().rbegin()->second.term];
    retained_.push_back({*last, restores});
    std::vector<sim::MemoryLog*> logs = {&get_outbox(get_host(index))};
    for (const ReplicaStatus& status : processes_[index]->writer.get_status().replicas) {
      EXPECT_TRUE(status.is_admitted) << status.error;
      logs.push_back(
          &std::ranges::find(replicas_, status.replica.key, &sim::LogReplica::key)->get_log());
    }
    bool has_loss = false;
    for (sim::MemoryLog* log : logs) {
      for (const Answer& answer : retained_) {
        if (has_position(*log, answer.position) == true) continue;
        has_loss = true;
        if (!std::ranges::includes(answer.restores, restores)) continue;
        ADD_FAILURE() << "entry " << answer.position.index << " is lost without a later restore";
        return false;
      }
    }
    return !has_loss && !has_anomaly_;
  }

  sim::World world_;
  EntryCodec codec_{world_.get_ledger_key_pair().seed};
  bool has_expiry_;
  bool has_severe_faults_;
  bool has_slow_recovery_;
  bool is_automatic_;
  bool has_anomaly_ = false;  // A stale answer, or two entries at one index.
  sim::LogReplicas replicas_{world_, is_automatic_ ? 9U : 6U};
  std::vector<HostPort> seed_hosts_ = replicas_.get_addresses();
  std::array<sim::Host*, 2> hosts_ = {&world_.add_host(), &world_.add_host()};
  std::vector<sim::MemoryLog> replica_snapshots_{replicas_.size()};
  std::array<sim::MemoryLog, 2> outbox_snapshots_;
  std::optional<size_t> old_disk_index_;
  size_t wrong_clock_index_ = draw(replicas_.size() + hosts_.size());
  std::set<Index> damaged_indexes_;
  Term forced_term_ = 0;  // Of the last force that has confirmed anything.
  std::array<bool, 2> knows_force_ = {true, false};
  std::map<Index, Answer> confirmed_;
  std::vector<Answer> retained_;
  std::map<Term, std::set<Digest>> restores_by_term_;
  std::array<std::unique_ptr<Process>, 4> processes_;
};

inline void run_log_model(uint64_t first_seed, uint64_t seed_count, LogModel::Mode mode) {
  uint64_t confirmed_count = 0;
  uint64_t term_count = 0;
  uint64_t loss_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    LogModel model(seed, mode);
    if (!model.run_faults()) ++loss_count;
    ASSERT_FALSE(testing::Test::HasFailure()) << "seed " << seed;
    ASSERT_TRUE(loss_count == 0 || model.has_severe_faults()) << "loss in seed " << seed;
    confirmed_count += model.get_confirmed_count();
    term_count += model.get_term_count();
  }
  fmt::print("{} confirmed entries in {} terms, {} runs with a loss\n", confirmed_count, term_count,
             loss_count);
  EXPECT_GT(confirmed_count, 50 * seed_count);
}

}  // namespace larkspur::ledger_log
