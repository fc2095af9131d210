#include "ledger/log/replica_service.hpp"

#include <spdlog/spdlog.h>

#include "common/core/async.hpp"
#include "ledger/log/log_prefix.hpp"
#include "ledger/log/replica_rules.hpp"

namespace larkspur::ledger_log {
namespace {

constexpr size_t kMaxQueuedSize = 8 * kMiB;
// What a queued request occupies besides its body.
constexpr size_t kRequestOverhead = kKiB;
// Longer than a restart of the ledger.
constexpr Duration kUseTimeout = 2min;

}  // namespace

ReplicaService::ReplicaService(Environment environment, const PublicKey& ledger_key,
                               LogStore& store, RpcServer& server)
    : environment_(environment),
      ledger_key_(ledger_key),
      store_(store),
      transaction_ended_(environment.loop),
      scope_(environment.loop) {
  server.add_method(this, &ReplicaService::handle_promise);
  server.add_method(this, &ReplicaService::handle_append);
  server.add_method(this, &ReplicaService::handle_read);
  server.add_method(this, &ReplicaService::handle_get_prefix);
}

bool ReplicaService::is_in_use() const {
  return append_time_ && environment_.loop.get_time() < *append_time_ + kUseTimeout;
}

Task<Result<wire::PromiseLogTermResponse>> ReplicaService::handle_promise(
    const wire::PromiseLogTermRequest& request, IncomingRequest& incoming) {
  CO_RETURN_IF_ERROR(check_caller(incoming));
  const auto promise = [term = request.term()](LogTable& table) {
    return promise_term(table, term);
  };
  CO_ASSIGN_OR_RETURN(auto response, co_await run_in_transaction(kMaxBatchSize, promise));
  set_volatile_state(request.term(), *response.mutable_state());
  co_return response;
}

Task<Result<wire::AppendLogResponse>> ReplicaService::handle_append(
    const wire::AppendLogRequest& request, IncomingRequest& incoming) {
  CO_RETURN_IF_ERROR(check_caller(incoming));
  if (!std::exchange(append_time_, environment_.loop.get_time())) scope_.spawn(scrub_entries());
  CO_ASSIGN_OR_RETURN(AppendBatch batch, AppendBatch::from_request(request));
  batch.is_admission = incarnation_ != 0 && request.admitted_incarnation() == incarnation_;
  const int64_t unix_time_s = to_unix_seconds(environment_.loop.get_unix_time());
  auto append = [batch = std::move(batch), unix_time_s](LogTable& table) {
    return append_batch(table, batch, unix_time_s);
  };
  CO_ASSIGN_OR_RETURN(auto response,
                      co_await run_in_transaction(incoming.body.size(), std::move(append)));
  if (response.is_accepted() && request.admitted_incarnation() == incarnation_) is_admitted_ = true;
  response.set_damaged_index(std::exchange(damaged_index_, 0));
  set_volatile_state(request.term(), *response.mutable_state());
  co_return response;
}

Task<Result<wire::ReadLogResponse>> ReplicaService::handle_read(const wire::ReadLogRequest& request,
                                                                IncomingRequest& incoming) {
  CO_RETURN_IF_ERROR(check_caller(incoming));
  const auto read = [term = request.term(), index = request.after_index()](LogTable& table) {
    return read_batch(table, term, index);
  };
  co_return co_await run_in_transaction(kMaxBatchSize, read);
}

Task<Result<wire::GetLogPrefixResponse>> ReplicaService::handle_get_prefix(
    const wire::GetLogPrefixRequest& request, IncomingRequest& incoming) {
  CO_RETURN_IF_ERROR(check_caller(incoming));
  const auto read = [index = request.index()](LogTable& table) {
    return read_prefix(table, index);
  };
  wire::GetLogPrefixResponse response;
  CO_ASSIGN_OR_RETURN(*response.mutable_prefix(), co_await run_in_transaction(0, read));
  co_return response;
}

Result<> ReplicaService::check_caller(const IncomingRequest& incoming) const {
  if (incoming.peer_key == ledger_key_) return {};
  return make_error(ErrorCode::kPermissionDenied, "only the ledger may use its log");
}

template <typename Function, typename Output>
Task<Output> ReplicaService::run_in_transaction(size_t request_size, Function function) {
  if (queued_size_ >= kMaxQueuedSize) co_return make_busy_error("the log's write queue is full");
  queued_size_ += request_size + kRequestOverhead;
  if (!next_transaction_) next_transaction_ = std::make_shared<Transaction>();
  const std::shared_ptr<Transaction> transaction = next_transaction_;
  const auto value = std::make_shared<typename Output::value_type>();
  transaction->bodies.push_back(bind_output(std::move(function), value));
  if (!std::exchange(is_running_, true)) scope_.spawn(run_transactions());
  while (!transaction->result) co_await transaction_ended_.wait();
  CO_RETURN_IF_ERROR(*transaction->result);
  co_return std::move(*value);
}

Task<> ReplicaService::run_transactions() {
  if (incarnation_ == 0) start_incarnation();
  while (const auto transaction = std::exchange(next_transaction_, nullptr)) {
    queued_size_ = 0;
    transaction->result = co_await store_.run_transaction(
        LogAccess::kWrite, [bodies = std::move(transaction->bodies)](LogTable& table) -> Result<> {
          for (const LogStore::Body& body : bodies) RETURN_IF_ERROR(body(table));
          return {};
        });
    if (!*transaction->result && is_admitted_)
      spdlog::warn("cannot store the ledger's log: {}", transaction->result->error().message);
    // A disk that has failed may return with older content.
    if (!*transaction->result) start_incarnation();
    transaction_ended_.notify_all();
  }
  is_running_ = false;
}

Task<> ReplicaService::scrub_entries() {
  for (Index index = 0;;) {
    co_await sleep_for(environment_.loop, kScrubInterval);
    if (!is_in_use() || damaged_index_ != 0) continue;
    const auto read = [index](LogTable& table) { return table.read_entries(index, kMaxBatchSize); };
    const auto batch = co_await run_in_transaction(kMaxBatchSize, read);
    if (!batch) continue;
    damaged_index_ = batch->damaged_index;
    if (damaged_index_ != 0)
      spdlog::warn("entry {} of the ledger's log is damaged; asking the ledger for it",
                   damaged_index_);
    index = batch->get_end_index();
    if (index == 0) co_await sleep_for(environment_.loop, kScrubPause);
  }
}

void ReplicaService::start_incarnation() {
  incarnation_ = environment_.random() | 1;
  is_admitted_ = false;
  writer_contact_time_ = environment_.loop.get_time();
}

void ReplicaService::set_volatile_state(Term request_term, wire::LogReplicaState& state) {
  const TimePoint now = environment_.loop.get_time();
  if (request_term == state.promised_term()) writer_contact_time_ = now;
  state.set_unix_time_s(to_unix_seconds(environment_.loop.get_unix_time()));
  state.set_incarnation(incarnation_);
  state.set_is_admitted(is_admitted_);
  state.set_writer_idle_ms((now - writer_contact_time_) / 1ms);
}

}  // namespace larkspur::ledger_log
