#pragma once

#include "common/core/environment.hpp"
#include "common/core/task_scope.hpp"
#include "ledger/log/log_rpc.hpp"
#include "ledger/log/log_store.hpp"

namespace larkspur::ledger_log {

// Makes a node a potential log replica. It is passive, answers only `ledger_key`, and does not use
// `store` before the ledger's first request. Requests that wait together share one transaction.
class ReplicaService {
 public:
  ReplicaService(Environment environment, const PublicKey& ledger_key, LogStore& store,
                 RpcServer& server);

  bool is_admitted() const { return is_admitted_; }
  // Returns whether the ledger has lately sent entries or a heartbeat.
  bool is_in_use() const;

 private:
  struct Transaction {
    std::vector<LogStore::Body> bodies;
    std::optional<Result<>> result;
  };

  Task<Result<wire::PromiseLogTermResponse>> handle_promise(
      const wire::PromiseLogTermRequest& request, IncomingRequest& incoming);
  Task<Result<wire::AppendLogResponse>> handle_append(const wire::AppendLogRequest& request,
                                                      IncomingRequest& incoming);
  Task<Result<wire::ReadLogResponse>> handle_read(const wire::ReadLogRequest& request,
                                                  IncomingRequest& incoming);
  Task<Result<wire::GetLogPrefixResponse>> handle_get_prefix(
      const wire::GetLogPrefixRequest& request, IncomingRequest& incoming);

  Result<> check_caller(const IncomingRequest& incoming) const;
  // Adds `function` to the next transaction, and returns its result once that is durable.
  template <typename Function, typename Output = std::invoke_result_t<Function&, LogTable&>>
  Task<Output> run_in_transaction(size_t request_size, Function function);
  Task<> run_transactions();
  Task<> scrub_entries();
  void start_incarnation();
  void set_volatile_state(Term request_term, wire::LogReplicaState& state);

  Environment environment_;
  PublicKey ledger_key_;
  LogStore& store_;
  uint64_t incarnation_ = 0;  // 0 before the first request.
  bool is_admitted_ = false;
  Index damaged_index_ = 0;  // Until the next response reports it.
  TimePoint writer_contact_time_;
  std::optional<TimePoint> append_time_;
  std::shared_ptr<Transaction> next_transaction_;
  size_t queued_size_ = 0;
  bool is_running_ = false;
  Condition transaction_ended_;
  TaskScope scope_;
};

}  // namespace larkspur::ledger_log
