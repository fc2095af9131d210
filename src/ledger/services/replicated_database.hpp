#pragma once

#include "common/rpc/network_context.hpp"
#include "ledger/log/log_writer.hpp"
#include "ledger/sql/transaction_queue.hpp"

namespace larkspur::accounting {
class Outbox;
}

namespace larkspur::ledger {

// The ledger's database together with its replicated log. Each write transaction adds the rows that
// it changes to the outbox, which the LogWriter sends to the replicas.
//
// A body is as for sql::TransactionQueue. Without a majority, a Task fails with kUnavailable.
class ReplicatedDatabase final : private ledger_log::LogStore {
 public:
  // Those of the queue, and some with which the log does not wait behind it.
  static constexpr size_t kThreadCount = sql::TransactionQueue::kThreadCount + 3;

  ReplicatedDatabase(NetworkContext context, const KeySeed& secret,
                     std::shared_ptr<sql::Database> database, ledger_log::WriterOptions options);

  // What a read or scan returns may be old, or not replicated yet, until confirm_reads succeeds.
  // The queue's own writes need no majority, and are only for columns that are not logged.
  sql::TransactionQueue& get_queue() { return queue_; }
  ledger_log::LogWriter& get_writer() { return writer_; }
  bool has_replica_set() const {
    return writer_.get_state() != ledger_log::WriterState::kNoReplicaSet;
  }
  uint64_t get_generation() const;  // That of sql::Database.
  bool has_quorum() const { return writer_.get_state() == ledger_log::WriterState::kWriting; }

  // Succeeds only after a majority has all that `body` has changed or read. Before the first
  // replica set exists, it succeeds after the local commit.
  template <typename Body, typename Output = std::invoke_result_t<Body&, sql::Connection&>>
  Task<Output> write(ledger_log::EntryKind kind, Body body) {
    const auto output = std::make_shared<std::optional<Output>>();
    CO_RETURN_IF_ERROR(co_await run_write(kind, sql::bind_output(std::move(body), output)));
    co_return std::move(**output);
  }

  // Waits until the database has replayed the log. Returns the term, or 0 before the first set.
  Task<Result<ledger_log::Term>> wait_until_recovered();
  // Succeeds if all reads since wait_until_recovered returned `term` were current and replicated.
  Task<Result<>> confirm_reads(ledger_log::Term term);
  Task<Result<>> wait_for_quorum();

 private:
  struct SharedState;
  using OutboxBody = std::function<Result<>(accounting::Outbox&)>;

  Task<Result<>> run_transaction(ledger_log::LogAccess access, Body body) override;
  Task<Result<>> run_on_outbox(sql::Access access, Duration timeout, OutboxBody body);
  Task<Result<>> run_write(ledger_log::EntryKind kind, sql::TransactionBody body);
  Task<Result<>> wait_for_writer();
  Task<> finish_recovery();
  // Ends the term whenever the database accepts no commit, if another process could take over.
  Task<> probe_database(const NetworkConfig& network);
  Task<> prefetch_entries(std::vector<ledger_log::LogEntry> entries);
  ledger_log::WriterOptions add_prefetch(ledger_log::WriterOptions options);

  EventLoop& loop_;
  std::shared_ptr<SharedState> state_;
  sql::TransactionQueue queue_;
  ledger_log::LogWriter writer_;
  Result<> recovery_result_;
  Condition recovery_ended_{loop_};
  TaskScope recovery_{loop_};
  TaskScope probes_{loop_};
};

}  // namespace larkspur::ledger
