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
  constexpr size_t kMaxFirstSetSize = 5;
  return (std::min(seed_count, kMaxFirstSetSize) - 1) | 1;
}

struct WriterOptions {
  // Returns the bootstrap nodes, or the hosts that the administrator has named instead. They are
  // asked for a log if the outbox names no set or an unreachable one. If there is no log, the first
  // 5, 3 or 1 of them become the first set, once all of those answer.
  std::function<std::vector<HostPort>()> list_seed_hosts;
  // The hosts that are asked for a log after the seed hosts, but never become the first set.
  std::function<std::vector<HostPort>()> list_fallback_hosts = [] {
    return std::vector<HostPort>();
  };
  // Optional. Asks these nodes for a newer network file, which may change both lists of hosts.
  std::function<Task<>(std::vector<HostPort>)> update_hosts{};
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
  kFenced,  // A process on another copy of the database is writing.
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
  Term term = 0;
  Index commit_index = 0;
  Term forced_term = 0;  // Of the log's last forced set. It is 0 unless the state is kWriting.
  std::vector<ReplicaStatus> replicas{};
};

// Replicates the outbox of one ledger process, from construction to destruction. It wins a term,
// makes the outbox equal to the newest log, and then sends the entries that any process adds to it.
// It adopts a term that another process on the same database wins. It wins another term if the
// database goes back in time, or once the copy that fenced it has stopped. It expires old entries.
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
  // Copies the log to `replica` and then adds it; a call after a timeout resumes the copy. Both
  // succeed if the set already is as requested, and refuse a set without a reachable majority.
  Task<Result<>> add_replica(Replica replica, Duration timeout);
  Task<Result<>> remove_replica(PublicKey key, Duration timeout);
  // Replaces the set without its majority, and continues the newest log that is reachable. All of
  // `replicas` must answer. The control entry has `is_forced`.
  Task<Result<>> force_replicas(ReplicaSet replicas, Duration timeout);

  // Asks each replica, so that get_status() also shows a restart since the last heartbeat.
  Task<> refresh_status();
  WriterState get_state() const;
  WriterStatus get_status() const;

 private:
  class Driver;
  std::unique_ptr<Driver> driver_;
};

}  // namespace larkspur::ledger_log
