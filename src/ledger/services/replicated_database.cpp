#include "ledger/services/replicated_database.hpp"

#include <atomic>

#include "common/core/async.hpp"
#include "ledger/accounting/outbox.hpp"
#include "ledger/services/disk_probe.hpp"

namespace larkspur::ledger {
namespace {

using accounting::Outbox;
using ledger_log::EntryKind;

// Less than half the timeout of a caller's attempt, so that it gets the reason.
constexpr Duration kLogTimeout = 4s;
// For replicas that were unreachable at the last attempt.
constexpr Duration kReconnectTimeout = 1s;
constexpr Duration kProbeInterval = 2s;

struct WriteOutcome {
  ledger_log::LogPosition position;
  bool has_new_entry = false;
};

struct RecoveryState {
  ledger_log::Term term = 0;
  bool needs_recovery = false;
};

Result<RecoveryState> get_recovery_state(sql::Connection& connection) {
  ASSIGN_OR_RETURN(const auto position, accounting::get_log_position(connection));
  ASSIGN_OR_RETURN(const bool needs_recovery, accounting::needs_recovery(connection));
  return RecoveryState{position.term, needs_recovery};
}

}  // namespace

// What the blocking threads use, which can outlive the ReplicatedDatabase.
struct ReplicatedDatabase::SharedState {
  // The writes that share the running transaction of the queue.
  struct Group {
    std::optional<ledger_log::Term> term{};  // Only its winner may write.
    EntryKind kind = EntryKind::kExpiring;
    std::vector<std::shared_ptr<WriteOutcome>> outcomes{};
  };

  SharedState(std::shared_ptr<sql::Database> source, const KeySeed& secret)
      : database(std::move(source)), codec(secret) {}

  Result<Outbox> open_outbox(sql::Connection& connection) {
    const std::scoped_lock lock(schema_mutex);
    if (!schema) {
      ASSIGN_OR_RETURN(schema, accounting::load_logged_schema(connection));
    }
    return Outbox(connection, *schema, codec, unix_time_s);
  }

  Result<> run_group(sql::Connection& connection, const sql::TransactionBody& run_jobs) {
    ASSIGN_OR_RETURN(Outbox outbox, open_outbox(connection));
    group = {};
    ASSIGN_OR_RETURN(group.term, outbox.begin_write());
    RETURN_IF_ERROR(run_jobs(connection));
    if (group.outcomes.empty()) return {};
    ASSIGN_OR_RETURN(const bool has_new_entry, outbox.log_changes(group.kind));
    ASSIGN_OR_RETURN(const auto position, accounting::get_log_position(connection));
    for (const auto& outcome : group.outcomes) *outcome = {position, has_new_entry};
    return {};
  }

  const std::shared_ptr<sql::Database> database;
  const ledger_log::EntryCodec codec;
  std::atomic<int64_t> unix_time_s = 0;  // When the last transaction was requested.
  std::mutex schema_mutex;
  std::optional<sql::Schema> schema;
  Group group;
};

ReplicatedDatabase::ReplicatedDatabase(NetworkContext context, const KeySeed& secret,
                                       std::shared_ptr<sql::Database> database,
                                       ledger_log::WriterOptions options)
    : loop_(context.loop),
      state_(std::make_shared<SharedState>(std::move(database), secret)),
      queue_(loop_, state_->database, std::bind_front(&SharedState::run_group, state_)),
      writer_(context, context.transport, secret, *this, add_prefetch(std::move(options))) {
  probes_.spawn(probe_database(context.network));
  if (state_->database->is_shared_file())
    probes_.spawn(probe_disk(loop_, context.network, queue_, writer_));
}

Task<Result<ledger_log::Term>> ReplicatedDatabase::wait_until_recovered() {
  CO_RETURN_IF_ERROR(co_await wait_for_writer());
  CO_ASSIGN_OR_RETURN(const RecoveryState state, co_await queue_.read(get_recovery_state));
  if (!state.needs_recovery) co_return state.term;
  // A request must not own this, since it may take hours.
  if (recovery_.get_task_count() == 0) recovery_.spawn(finish_recovery());
  if (!co_await recovery_ended_.wait_for(kLogTimeout))
    co_return make_error(ErrorCode::kUnavailable, "the ledger is recomputing its balances");
  CO_RETURN_IF_ERROR(recovery_result_);
  co_return state.term;
}

uint64_t ReplicatedDatabase::get_generation() const { return state_->database->get_generation(); }

Task<> ReplicatedDatabase::finish_recovery() {
  const auto finish = [term = writer_.get_term()](Outbox& outbox) {
    return outbox.finish_recovery(term);
  };
  recovery_result_ = co_await run_on_outbox(sql::Access::kWrite, sql::kScanTimeout, finish);
  recovery_ended_.notify_all();
}

Task<> ReplicatedDatabase::probe_database(const NetworkConfig& network) {
  while (true) {
    co_await sleep_for(loop_, kProbeInterval);
    // A recovery holds the write lock outside the queue.
    if (network.ledger_endpoints.size() < 2 || !has_quorum() || recovery_.get_task_count() > 0)
      continue;
    const Result<> result = co_await queue_.write([](sql::Connection&) { return Result<>(); });
    if (!result && result.error().code != ErrorCode::kBusy && recovery_.get_task_count() == 0)
      writer_.end_term(result.error().message);
  }
}

ledger_log::WriterOptions ReplicatedDatabase::add_prefetch(ledger_log::WriterOptions options) {
  options.prefetch_entries = std::bind_front(&ReplicatedDatabase::prefetch_entries, this);
  return options;
}

Task<> ReplicatedDatabase::prefetch_entries(std::vector<ledger_log::LogEntry> entries) {
  std::vector<std::vector<ledger_log::LogEntry>> slices(sql::TransactionQueue::kReaderCount);
  for (size_t index = 0; index < entries.size(); ++index)
    slices[index % slices.size()].push_back(std::move(entries[index]));
  std::vector<Task<Result<>>> reads;
  reads.reserve(slices.size());
  for (auto& slice : slices) {
    reads.push_back(queue_.read(
        [state = state_, slice = std::move(slice)](sql::Connection& connection) -> Result<> {
          ASSIGN_OR_RETURN(Outbox outbox, state->open_outbox(connection));
          return outbox.prefetch_payments(slice);
        }));
  }
  // The replay reports any error.
  co_await gather(loop_, std::move(reads));
}

Task<Result<>> ReplicatedDatabase::confirm_reads(ledger_log::Term term) {
  CO_ASSIGN_OR_RETURN(const auto position, co_await queue_.read(accounting::get_log_position));
  if (position.term != term)
    co_return make_error(ErrorCode::kUnavailable, "the ledger's log has left term {}", term);
  if (term == 0 && !has_replica_set()) co_return {};
  co_return co_await writer_.confirm_read(position, kLogTimeout);
}

Task<Result<>> ReplicatedDatabase::wait_for_quorum() {
  return writer_.wait_until_writable(kLogTimeout);
}

Task<Result<>> ReplicatedDatabase::wait_for_writer() {
  CO_RETURN_IF_ERROR(co_await writer_.wait_for_recovery(kLogTimeout));
  if (!has_replica_set()) co_return {};
  // A follower refuses at once, so that the caller turns to the writer.
  const bool is_follower = writer_.get_state() == ledger_log::WriterState::kFenced;
  co_return co_await writer_.wait_until_writable(is_follower ? 0s : kReconnectTimeout);
}

Task<Result<>> ReplicatedDatabase::run_write(EntryKind kind, sql::TransactionBody body) {
  CO_RETURN_IF_ERROR(co_await wait_for_writer());
  state_->unix_time_s = to_unix_seconds(loop_.get_unix_time());
  const auto outcome = std::make_shared<WriteOutcome>();
  auto run_job = [state = state_, kind, outcome, term = writer_.get_term(),
                  body = std::move(body)](sql::Connection& connection) -> Result<> {
    if (state->group.term != term)
      return make_error(ErrorCode::kUnavailable, "the ledger's log has left term {}", term);
    RETURN_IF_ERROR(body(connection));
    if (kind == EntryKind::kPermanent) state->group.kind = kind;
    state->group.outcomes.push_back(outcome);
    return {};
  };
  CO_RETURN_IF_ERROR(co_await queue_.write(std::move(run_job)));
  if (outcome->position.term == 0 && !has_replica_set()) co_return {};
  if (outcome->has_new_entry)
    co_return co_await writer_.wait_for_commit(outcome->position, kLogTimeout);
  co_return co_await writer_.confirm_read(outcome->position, kLogTimeout);
}

Task<Result<>> ReplicatedDatabase::run_transaction(ledger_log::LogAccess access, Body body) {
  if (access == ledger_log::LogAccess::kRead)
    return run_on_outbox(sql::Access::kRead, sql::kStatementTimeout, std::move(body));
  return run_on_outbox(sql::Access::kWrite, sql::kStatementTimeout,
                       [body = std::move(body)](Outbox& outbox) -> Result<> {
                         RETURN_IF_ERROR(outbox.begin_write());
                         return body(outbox);
                       });
}

Task<Result<>> ReplicatedDatabase::run_on_outbox(sql::Access access, Duration timeout,
                                                 OutboxBody body) {
  state_->unix_time_s = to_unix_seconds(loop_.get_unix_time());
  return run_offloaded(loop_, WorkKind::kBlockingIo,
                       [state = state_, access, timeout, body = std::move(body)] {
                         const auto run_body = [&](sql::Connection& connection) -> Result<> {
                           ASSIGN_OR_RETURN(Outbox outbox, state->open_outbox(connection));
                           return body(outbox);
                         };
                         return state->database->run_transaction(access, run_body, timeout);
                       });
}

}  // namespace larkspur::ledger
