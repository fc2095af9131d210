#pragma once

#include <spdlog/spdlog.h>

#include "client/archive/reader.hpp"
#include "client/network_session/progress.hpp"
#include "client/network_session/retry_policy.hpp"
#include "client/network_session/session.hpp"
#include "common/core/async.hpp"
#include "common/core/utf8.hpp"
#include "common/rpc/catalog_rpc.hpp"
#include "common/rpc/ledger_rpc.hpp"

namespace larkspur {

struct JobOptions {
  // See Budget.
  std::optional<Amount> max_price{};
  std::optional<Amount> max_total{};
  std::optional<Duration> retry_duration{};  // See RetryPolicy.
  // A server's requests are independent, so `retry_duration` applies to each by itself.
  bool is_server = false;
  // If not empty, the home durably sums the payments of all jobs with it; see read_job_charge.
  std::string charge_key{};
  // Gets the job's warnings and notices for its user, without control characters.
  std::function<void(spdlog::level::level_enum, const std::string&)> on_message =
      [](spdlog::level::level_enum level, const std::string& text) { spdlog::log(level, text); };
};

// What Job::restore_chunk does.
enum class RestoreMode {
  kSingleAttempt,
  kRetry,         // As for any chunk of an upload.
  kCheckPayment,  // It sends nothing, and succeeds if the chunk is paid.
};

// Returns how long one attempt, which by default takes `duration`, may take.
Duration limit_attempt_duration(Duration duration, std::optional<Duration> retry_duration);

// The state of one piece of work, such as a command: its budget, progress, retries and
// cancellation. Any number of jobs run concurrently on one Session. A Job must outlive the Tasks
// that use it, and must not outlive its Session.
class Job final : public ChunkSource {
 public:
  Job(Session& session, JobOptions options);

  // For the job's owner.
  ProgressSnapshot sample_progress();
  bool is_delayed() const { return progress_.is_delayed() || get_status().delay_reason; }
  const std::shared_ptr<Budget>& get_budget() const { return budget_; }
  Duration get_elapsed_time() const { return get_loop().get_time() - start_time_; }
  // Makes the operations that spend money return promptly, with `reason` and with what they have
  // spent, and waits for that. Any other operation is cancelled by destroying its Task.
  Task<> cancel(Error reason);
  bool is_cancelled() const { return cancellation_reason_.has_value(); }

  // For the operations that it runs.
  Session& get_session() const { return session_; }
  const JobOptions& get_options() const { return options_; }
  EventLoop& get_loop() const { return session_.get_environment().loop; }
  Random& get_random() const { return session_.get_environment().random; }
  const NetworkConfig& get_network() const { return session_.get_network(); }
  Client& get_client() const { return session_.get_client(); }
  const Secret& get_secret() const { return session_.get_secrets().secret; }
  StateDatabase& get_state() const { return session_.get_state(); }
  ArchiveReader& get_reader() { return reader_; }
  RetryPolicy& get_retry_policy() { return retry_policy_; }
  Progress& get_progress() { return progress_; }
  std::string format_amount(Amount amount) const {
    return larkspur::format_amount(amount, get_network().parameters.currency);
  }

  template <typename... Arguments>
  void log_warning(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    options_.on_message(spdlog::level::warn,
                        escape_text(fmt::format(format, std::forward<Arguments>(arguments)...)));
  }
  template <typename... Arguments>
  void log_notice(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    options_.on_message(spdlog::level::info,
                        escape_text(fmt::format(format, std::forward<Arguments>(arguments)...)));
  }

  // Runs `task` until it ends or `cancel` is called. In that case it waits briefly for the answers
  // to the payments that were sent, so that the caller can report them.
  Task<Result<>> run_cancellable(Task<Result<>> task);
  // See RetryPolicy::enable_offline_wait.
  void enable_offline_wait();
  void set_restore_mode(RestoreMode mode) { restore_mode_ = mode; }
  RestoreMode get_restore_mode() const { return restore_mode_; }
  // Counts an answer to a call that did not go through call_ledger.
  void record_ledger_answer() {
    has_ledger_answered_ = true;
    retry_policy_.record_success();
  }
  // Applies Client::classify_outage to a failure, if the ledger has answered this job.
  Task<Result<>> classify_outage(Result<> result);

  template <typename Request>
  Task<Result<ResponseOf<Request>>> call_ledger(Request request) {
    return send_ledger_request(
        session_.get_ledger(),
        session_.has_secret() && session_.get_own_secrets().secret.rotated_key, std::move(request));
  }
  // Authenticates with `secret` instead of the session's, on a connection of its own.
  template <typename Request>
  Task<Result<ResponseOf<Request>>> call_ledger_as(Secret secret, Request request) {
    CO_ASSIGN_OR_RETURN(const auto transport,
                        session_.create_ledger_transport(secret.derive_account_key_pair()));
    LedgerClient ledger(session_.get_environment(), *transport, get_network());
    co_return co_await send_ledger_request(ledger, secret.rotated_key.has_value(),
                                           std::move(request));
  }

  Task<Result<Payload>> fetch_chunk(ChunkAddress address) override;
  Task<Result<Payload>> fetch_redundant_chunk(ChunkAddress address,
                                              const std::function<void()>& on_overdue) override;
  Task<Result<>> restore_chunk(ChunkAddress address, Payload chunk) override;
  FetchRank add_fetch_rank(const ChunkAddress& address, size_t rank) override {
    return get_client().add_fetch_rank(address, rank);
  }
  uint64_t get_read_ahead_bytes() const override { return get_client().get_read_ahead_bytes(); }

 private:
  static constexpr Duration kLedgerTimeout = 15s;

  template <typename Request>
  Task<Result<ResponseOf<Request>>> send_ledger_request(LedgerClient& ledger, bool is_rotated_key,
                                                        Request request) {
    if constexpr (requires { request.is_rotated_key(); })
      request.set_is_rotated_key(is_rotated_key);
    const auto delay = get_client().record_ledger_wait();
    const Duration timeout = limit_attempt_duration(kLedgerTimeout, options_.retry_duration);
    auto response = co_await retry_policy_.run_with_retries(
        retry_policy_.get_scope(RetryPolicy::Operation::kLedgerCall),
        [&] { return ledger.call(request, timeout); });
    has_ledger_answered_ |= response.has_value();
    co_return response;
  }

  Task<Result<>> wait_for_cancellation();
  Task<bool> probe_offline_state();
  ProgressStatus get_status() const;

  Session& session_;
  JobOptions options_;
  TimePoint start_time_;
  std::shared_ptr<Budget> budget_;
  bool has_ledger_answered_ = false;
  RestoreMode restore_mode_ = RestoreMode::kSingleAttempt;
  uint64_t finished_work_count_ = 0;  // Of the session, at the previous sample_progress.
  std::optional<Error> cancellation_reason_;
  size_t cancellable_count_ = 0;
  Condition cancellation_changed_;
  Progress progress_;
  RetryPolicy retry_policy_;
  ArchiveReader reader_;
};

}  // namespace larkspur
