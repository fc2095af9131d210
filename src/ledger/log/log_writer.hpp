#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "common/core/environment.hpp"
#include "common/rpc/transport.hpp"
#include "ledger/log/log_store.hpp"

namespace larkspur::ledger_log {

// An even number tolerates no more failures than the odd one below it. `seed_count` is at least 1.
inline size_t get_first_set_size(size_t seed_count) {
  return (std::min(seed_count, kMaxReplicaCount) - 1) | 1;
}

struct WriterOptions {
  // Returns the bootstrap nodes, or the hosts that the administrator has named instead. They are
  // asked for a log if the outbox names no set or an unreachable one. If there is no log, the first
  // 7, 5, 3 or 1 of them become the first set, once all of those answer, and the rest spare hosts.
  std::function<std::vector<HostPort>()> list_seed_hosts{};
  // The hosts that are asked for a log after the seed hosts, but never become the first set.
  std::function<std::vector<HostPort>()> list_fallback_hosts = [] {
    return std::vector<HostPort>();
  };
  // Optional. Asks these nodes for a newer network file, which may change both lists of hosts.
  std::function<Task<>(std::vector<HostPort>)> update_hosts{};
  // The process starts as a follower, and as one it starts no term that counts as a restore.
  bool is_standby = false;
  // A member that fails for this long becomes a spare host, and one that answers for that long a
  // member. Neither affects safety, so the model shortens them.
  Duration removal_delay = 60s;
  Duration addition_delay = 10min;
  // For test networks: a set of one is assumed never to restart with an old disk.
  bool trusts_single_replica = false;
  // Optional. Returns the destination in the node's record, for a replica that has moved.
  std::function<std::optional<Destination>(const PublicKey&)> locate_node{};
  // Returns the highest term in which a set is known to have been forced. A log without that term
  // is superseded, so the seed hosts must then include the replicas of that set.
  std::function<Term()> get_forced_term = [] { return Term{0}; };
  // Optional. Reads ahead what the outbox needs to replay these entries.
  std::function<Task<>(std::vector<LogEntry>)> prefetch_entries{};
};

enum class WriterState {
  kNoReplicaSet,  // Neither the outbox nor a seed host that has answered has a set.
  kRecovering,    // It is winning a term, or replaying the log.
  kNoQuorum,
  kFenced,  // Another process is writing, and this one follows.
  kWriting,
};

struct ReplicaStatus {
  Replica replica;
  bool is_reachable = false;
  bool is_admitted = false;  // It has caught up since its start, and counts toward a majority.
  Index last_index = 0;
  std::string error{};  // Of the last call, if that failed.
};

struct WriterStatus {
  WriterState state = WriterState::kRecovering;
  bool is_standby = false;
  Term term = 0;  // The last one that this process has won.
  Index commit_index = 0;
  Term forced_term = 0;  // Of the log's last forced set. It is 0 unless the state is kWriting.
  std::vector<ReplicaStatus> replicas{};
  std::vector<HostPort> spare_hosts{};
};

// Replicates the outbox of one ledger process, from construction to destruction. It wins a term,
// makes the outbox equal to the newest log, and then sends the entries that this process adds to
// it. While another process writes, it replays that one's entries, and it wins another term once
// that one has stopped, or if the database goes back in time. It expires old entries, and keeps the
// set among the listed hosts that answer.
//
// Each wait fails with kUnavailable after `timeout`, with a message that gives the state and names
// the replicas that do not count. No Task may outlive the LogWriter.
class LogWriter {
 public:
  // `transport` has the ledger's key.
  LogWriter(Environment environment, Transport& transport, const KeySeed& ledger_seed,
            LogStore& outbox, WriterOptions options);
  ~LogWriter();

  // Waits until the state is not kRecovering, and returns it.
  Task<Result<WriterState>> wait_for_recovery(Duration timeout);
  // Waits until the outbox has every committed entry and accepts new ones. No round trip.
  Task<Result<>> wait_until_writable(Duration timeout);
  // Waits until a majority has the log up to `position`, which a finished transaction has written
  // or seen as the last one. Concurrent calls share requests. Fails early if it has been undone.
  Task<Result<>> wait_for_commit(LogPosition position, Duration timeout);
  // The same, and a majority confirms after this call that the outbox was neither fenced nor rolled
  // back. For an answer that has written no entry. Fails if the term has changed since `position`.
  Task<Result<>> confirm_read(LogPosition position, Duration timeout);

  // Returns the key of the node at `address`.
  Task<Result<Replica>> identify_replica(HostPort address);
  // These change the list of hosts. They succeed if it already is as requested, and refuse a set
  // without a reachable majority. An addition copies the log first, and a call after a timeout
  // resumes the copy. If the set is full, `replica` becomes a spare host.
  Task<Result<>> add_replica(Replica replica, Duration timeout);
  Task<Result<>> remove_replica(PublicKey key, Duration timeout);
  Task<Result<>> remove_spare_host(HostPort address, Duration timeout);
  // Replaces the set without its majority, and continues the newest log that is reachable. All of
  // `replicas` must answer. The control entry has `is_forced`.
  Task<Result<>> force_replicas(ReplicaSet replicas, Duration timeout);

  // Stops writing. The next election needs a commit to the outbox, so a follower can take over.
  void end_term(std::string_view reason);

  // Asks each replica, so that get_status() also shows a restart since the last heartbeat.
  Task<> refresh_status();
  WriterState get_state() const;
  // Returns the only term in which this process may add entries: the last that it has won, or 0.
  Term get_term() const;
  WriterStatus get_status() const;

 private:
  class Driver;
  std::unique_ptr<Driver> driver_;
};

}  // namespace larkspur::ledger_log
