#include "ledger/log/log_writer.hpp"

#include <spdlog/spdlog.h>

#include <set>

#include "common/core/async.hpp"
#include "common/core/backoff.hpp"
#include "common/core/scope_exit.hpp"
#include "common/core/semaphore.hpp"
#include "ledger/log/election.hpp"
#include "ledger/log/set_policy.hpp"
#include "ledger/log/term_replicator.hpp"

namespace larkspur::ledger_log {
namespace {

constexpr Duration kExpiryInterval = 10min;
constexpr size_t kExpiryBatchSize = 256;
constexpr Duration kReportInterval = 5s;
// Of one attempt at an automatic change. The next one resumes a copy.
constexpr Duration kChangeTimeout = 30s;

}  // namespace

class LogWriter::Driver {
 public:
  Driver(Environment environment, Transport& transport, const KeySeed& ledger_seed,
         LogStore& outbox, WriterOptions options)
      : context_(environment, transport, ledger_seed, outbox, std::move(options)),
        election_mutex_(environment.loop, 1),
        change_mutex_(environment.loop, 1),
        learner_mutex_(environment.loop, 1),
        scope_(environment.loop) {
    scope_.spawn(run_terms());
    scope_.spawn(expire_periodically());
    scope_.spawn(report_periodically());
    const auto get_writer_status = std::bind_front(&Driver::get_status, this);
    scope_.spawn(remove_silent_replicas(
        context_.loop, context_.options.removal_delay, get_writer_status, [this](Replica replica) {
          return change_set(std::bind_front(demote_member, replica), kChangeTimeout);
        }));
    scope_.spawn(add_answering_hosts(
        context_.loop, context_.options.addition_delay, get_writer_status,
        std::bind_front(&Driver::identify_replica, this), [this](Replica replica) {
          return add_replica(replica, promote_spare_host, kChangeTimeout);
        }));
  }

  template <typename Predicate>
  Task<Result<>> wait_for(Duration timeout, Predicate predicate) {
    if (co_await wait_until(context_.loop, context_.progress, timeout, predicate)) co_return {};
    co_return make_error(ErrorCode::kUnavailable, "the ledger cannot write its log: {}{}",
                         describe_state(), describe_replicas());
  }

  Task<Result<>> wait_for_commit(LogPosition position, Duration timeout) {
    CO_RETURN_IF_ERROR(co_await wait_for(timeout, [&] {
      if (!replicator_) return false;
      replicator_->request_entries(position.index);
      const bool is_earlier = position.term < replicator_->get_term();
      return position.term <= replicator_->get_term() &&
             get_commit_index() >= (is_earlier ? 1 : position.index);
    }));
    bool is_committed = false;
    if (const LogEntry* entry = replicator_->find_cached_entry(position.index)) {
      is_committed = entry->get_position() == position;
    } else {
      const auto is_ancestor =
          [position, committed = make_prefix(*replicator_->find_cached_entry(get_commit_index()))](
              LogTable& table) -> Result<bool> {
        ASSIGN_OR_RETURN(const bool has_committed, has_prefix(table, committed));
        if (!has_committed || position.index > committed.index()) return false;
        return has_position(table, position);
      };
      CO_ASSIGN_OR_RETURN(is_committed,
                          co_await query_store(context_.outbox, LogAccess::kRead, is_ancestor));
    }
    if (is_committed) co_return {};
    co_return make_error(ErrorCode::kUnavailable, "the ledger's database has lost log entry {}",
                         position.index);
  }

  Task<Result<>> confirm_read(LogPosition position, Duration timeout) {
    const TimePoint deadline = context_.loop.get_time() + timeout;
    std::optional<uint64_t> round;
    CO_RETURN_IF_ERROR(co_await wait_for(timeout, [&] {
      if (!replicator_ || replicator_->get_term() < position.term) return false;
      if (replicator_->get_term() > position.term) return true;
      if (!round) round = replicator_->request_round();
      return replicator_->get_tracker().get_confirmed_round() >= *round;
    }));
    if (replicator_->get_term() != position.term) {
      co_return make_error(ErrorCode::kUnavailable, "the ledger's log has left term {}",
                           position.term);
    }
    co_return co_await wait_for_commit(position, deadline - context_.loop.get_time());
  }

  Task<Result<Replica>> identify_replica(HostPort address) {
    return context_.client.identify_replica(std::move(address), CallOptions().timeout);
  }

  // Copies the log to `replica` if `edit` makes that a member, and then applies `edit`.
  Task<Result<>> add_replica(Replica replica, Result<> (*edit)(const Replica&, Control&),
                             Duration timeout) {
    const Semaphore::Permit lock = co_await learner_mutex_.acquire();
    CO_RETURN_IF_ERROR(co_await confirm_set(timeout));
    const ScopeExit remove_learner([this] {
      if (replicator_) replicator_->set_learner(std::nullopt);
    });
    const auto has_caught_up = [&] {
      if (get_state() != WriterState::kWriting) return false;
      if (has_replica(get_replicas(), replica.key) || get_replicas().size() >= kMaxReplicaCount)
        return true;
      replicator_->set_learner(replica);
      return replicator_->has_learner_caught_up();
    };
    if (!co_await wait_until(context_.loop, context_.progress, timeout, has_caught_up)) {
      const ReplicaStatus status = context_.client.get_status(replica);
      co_return make_error(ErrorCode::kUnavailable,
                           "{} has copied the log up to entry {} of {}{}{}",
                           replica.address.to_text(), status.last_index, get_commit_index(),
                           status.error.empty() ? "" : ": ", status.error);
    }
    co_return co_await change_set(std::bind_front(edit, replica), timeout);
  }

  // Starts a term with the set and the spare hosts that `edit` leaves, unless they are unchanged.
  Task<Result<>> change_set(std::function<Result<>(Control&)> edit, Duration timeout) {
    const Semaphore::Permit lock = co_await change_mutex_.acquire();
    CO_RETURN_IF_ERROR(co_await confirm_set(timeout));
    if (get_state() != WriterState::kWriting)
      co_return make_busy_error("the log's term has changed during the request");
    Control changed = get_control();
    CO_RETURN_IF_ERROR(edit(changed));
    if (changed.replicas == get_replicas() && changed.spare_hosts == get_control().spare_hosts)
      co_return {};
    co_return co_await run_election(elector_.change_set(term_, get_replicas(), std::move(changed)),
                                    timeout);
  }

  Task<Result<>> force_replicas(ReplicaSet replicas, Duration timeout) {
    std::set<PublicKey> keys;
    for (const Replica& replica : replicas) keys.insert(replica.key);
    if (keys.empty() || keys.size() > kMaxReplicaCount || keys.size() != replicas.size()) {
      co_return make_error(ErrorCode::kInvalidArgument, "a replica set has 1 to {} distinct nodes",
                           kMaxReplicaCount);
    }
    co_return co_await run_election(elector_.force_set(std::move(replicas)), timeout);
  }

  void end_term(std::string_view reason) {
    if (replicator_) replicator_->stop(reason);
  }

  Task<> refresh_status() { return context_.client.probe_replicas(get_replicas()); }

  WriterState get_state() const {
    if (!replicator_) return elector_.get_state();
    if (replicator_->is_stopped() || get_commit_index() == 0) return WriterState::kRecovering;
    return replicator_->get_tracker().has_majority() ? WriterState::kWriting
                                                     : WriterState::kNoQuorum;
  }

  Term get_term() const { return term_; }

  WriterStatus get_status() const {
    WriterStatus status{get_state(), context_.options.is_standby, term_, get_commit_index()};
    if (status.state == WriterState::kWriting) status.forced_term = get_control().drop_term;
    status.spare_hosts = get_control().spare_hosts;
    for (const Replica& replica : get_replicas())
      status.replicas.push_back(context_.client.get_status(replica));
    return status;
  }

 private:
  Task<> run_terms() {
    Backoff backoff(20ms, kHeartbeatInterval / 2);
    while (true) {
      const TimePoint start_time = context_.loop.get_time();
      while (is_replicating()) co_await context_.progress.wait();
      if (context_.loop.get_time() - start_time > kHeartbeatInterval) backoff.reset();
      const Result<> result = co_await enter_term();
      election_error_ = result ? "" : result.error().message;
      co_await sleep_for(context_.loop, backoff.take_delay(context_.random));
    }
  }

  Task<Result<>> enter_term() {
    const Semaphore::Permit lock = co_await election_mutex_.acquire();
    if (is_replicating()) co_return {};
    replicator_.reset();
    const Result<LogSummary> summary = co_await context_.summarize_outbox();
    if (!summary && summary.error().code == ErrorCode::kCorruptData) {
      co_await elector_.repair_control_entry();
      co_return make_error(ErrorCode::kCorruptData,
                           "{}; unless a bootstrap node has it intact, restore a backup",
                           summary.error().message);
    }
    CO_ASSIGN_OR_RETURN(const LogSummary outbox, co_await elector_.win_term());
    start_replicator(outbox);
    co_return {};
  }

  void start_replicator(const LogSummary& outbox) {
    spdlog::info("writing the log in term {} to {} replicas", outbox.term,
                 outbox.control.replicas.size());
    term_ = outbox.term;
    elector_.record_term(outbox);
    replicator_ = std::make_unique<TermReplicator>(context_, outbox);
    context_.progress.notify_all();
  }

  // Waits until get_replicas() is known to be the committed set.
  Task<Result<>> confirm_set(Duration timeout) {
    CO_RETURN_IF_ERROR(
        co_await wait_for(timeout, [this] { return get_state() == WriterState::kWriting; }));
    co_return co_await confirm_read(
        replicator_->find_cached_entry(get_commit_index())->get_position(), timeout);
  }

  Task<Result<>> run_election(Task<Result<LogSummary>> election, Duration timeout) {
    Semaphore::Permit lock = co_await election_mutex_.acquire();
    CO_ASSIGN_OR_RETURN(const LogSummary outbox, co_await election);
    start_replicator(outbox);
    lock = {};
    co_return co_await wait_for_commit(outbox.last.get_position(), timeout);
  }

  Task<> expire_periodically() {
    while (true) {
      co_await sleep_for(context_.loop, kExpiryInterval);
      // This host's clock also gives the entries their times.
      const int64_t unix_time_s = std::min(context_.get_unix_seconds(),
                                           context_.client.get_median_unix_seconds(get_replicas()));
      const auto expire = [unix_time_s](LogTable& table) {
        return expire_entries(table, unix_time_s, kExpiryBatchSize);
      };
      while ((get_state() == WriterState::kWriting || get_state() == WriterState::kFenced) &&
             co_await query_store(context_.outbox, LogAccess::kWrite, expire) == kExpiryBatchSize) {
      }
    }
  }

  // Logs each problem that two consecutive checks have seen, once.
  Task<> report_periodically() {
    std::string previous;
    std::string reported;
    while (true) {
      co_await sleep_for(context_.loop, kReportInterval);
      const bool is_writing = get_state() == WriterState::kWriting;
      const std::string problem = (is_writing ? "" : describe_state()) + describe_replicas();
      if (std::exchange(previous, problem) != problem || problem == reported) continue;
      reported = problem;
      if (problem.empty()) {
        spdlog::info("all log replicas count again");
      } else if (context_.options.is_standby && get_state() == WriterState::kFenced) {
        spdlog::info("standing by for the log: {}", problem);
      } else {
        spdlog::warn("{}{}",
                     is_writing ? "the log has a majority" : "cannot write the log: ", problem);
      }
    }
  }

  std::string describe_state() const {
    if (replicator_) return "it needs a majority of its replicas";
    return election_error_.empty() ? "it is recovering from its replicas" : election_error_;
  }

  std::string describe_replicas() const {
    std::string text;
    for (const ReplicaStatus& status : get_status().replicas) {
      if (status.is_admitted) continue;
      const char* const problem =
          status.error.empty() ? "has restarted, and needs a majority of the others to catch up"
                               : "cannot store the log";
      text += fmt::format("; replica {} {}", status.replica.address.to_text(),
                          status.is_reachable ? problem : "does not answer");
    }
    return text;
  }

  bool is_replicating() const { return replicator_ && !replicator_->is_stopped(); }
  Index get_commit_index() const {
    return replicator_ ? replicator_->get_tracker().get_commit_index() : 0;
  }
  const Control& get_control() const {
    return replicator_ ? replicator_->get_control() : elector_.get_control();
  }
  const ReplicaSet& get_replicas() const { return get_control().replicas; }

  WriterContext context_;
  Elector elector_{context_};
  Term term_ = 0;
  std::string election_error_;
  std::unique_ptr<TermReplicator> replicator_;
  Semaphore election_mutex_;
  Semaphore change_mutex_;
  Semaphore learner_mutex_;
  TaskScope scope_;
};

LogWriter::LogWriter(Environment environment, Transport& transport, const KeySeed& ledger_seed,
                     LogStore& outbox, WriterOptions options)
    : driver_(std::make_unique<Driver>(environment, transport, ledger_seed, outbox,
                                       std::move(options))) {}

LogWriter::~LogWriter() = default;

Task<Result<WriterState>> LogWriter::wait_for_recovery(Duration timeout) {
  CO_RETURN_IF_ERROR(co_await driver_->wait_for(
      timeout, [this] { return get_state() != WriterState::kRecovering; }));
  co_return get_state();
}

Task<Result<>> LogWriter::wait_until_writable(Duration timeout) {
  return driver_->wait_for(timeout, [this] { return get_state() == WriterState::kWriting; });
}

Task<Result<>> LogWriter::wait_for_commit(LogPosition position, Duration timeout) {
  return driver_->wait_for_commit(position, timeout);
}

Task<Result<>> LogWriter::confirm_read(LogPosition position, Duration timeout) {
  return driver_->confirm_read(position, timeout);
}

Task<Result<Replica>> LogWriter::identify_replica(HostPort address) {
  return driver_->identify_replica(std::move(address));
}

Task<Result<>> LogWriter::add_replica(Replica replica, Duration timeout) {
  return driver_->add_replica(std::move(replica), list_replica, timeout);
}

Task<Result<>> LogWriter::remove_replica(PublicKey key, Duration timeout) {
  return driver_->change_set(std::bind_front(unlist_replica, key), timeout);
}

Task<Result<>> LogWriter::remove_spare_host(HostPort address, Duration timeout) {
  return driver_->change_set(std::bind_front(unlist_spare_host, std::move(address)), timeout);
}

Task<Result<>> LogWriter::force_replicas(ReplicaSet replicas, Duration timeout) {
  return driver_->force_replicas(std::move(replicas), timeout);
}

void LogWriter::end_term(std::string_view reason) { driver_->end_term(reason); }

Task<> LogWriter::refresh_status() { return driver_->refresh_status(); }

WriterState LogWriter::get_state() const { return driver_->get_state(); }

Term LogWriter::get_term() const { return driver_->get_term(); }

WriterStatus LogWriter::get_status() const { return driver_->get_status(); }

}  // namespace larkspur::ledger_log
