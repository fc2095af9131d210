#include "client/network_session/job.hpp"

#include <atomic>

#include "common/core/scope_exit.hpp"

namespace larkspur {
namespace {

std::atomic<size_t> job_count = 0;

}  // namespace
namespace {

// Even with --retry-for 0, one attempt gets time for a connection and a request.
constexpr Duration kMinAttemptDuration = 3s;
constexpr Duration kSettlementTimeout = 3s;

}  // namespace

Duration limit_attempt_duration(Duration duration, std::optional<Duration> retry_duration) {
  return std::clamp(retry_duration.value_or(duration), kMinAttemptDuration, duration);
}

Job::Job(Session& session, JobOptions options)
    : session_(session),
      options_(std::move(options)),
      start_time_(get_loop().get_time()),
      budget_(std::make_shared<Budget>(Budget{
          .max_price = options_.max_price, .max_total = options_.max_total, .rank = job_count++})),
      cancellation_changed_(get_loop()),
      progress_(get_loop()),
      retry_policy_(get_loop(), get_random(), options_.retry_duration, options_.is_server),
      reader_(get_loop(), *this) {}

ProgressSnapshot Job::sample_progress() {
  ProgressStatus status = get_status();
  const std::optional<Bottleneck> bottleneck = get_client().get_present_bottleneck();
  // The pending chunks then await the user's own limit, and neither the link nor the nodes.
  if (bottleneck == Bottleneck::kBwlimit && status.stall_reason) {
    const Error reason{ErrorCode::kBusy, "the transfers have reached the bandwidth limit"};
    if (status.delay_reason && status.delay_reason->message == status.stall_reason->message)
      status.delay_reason = reason;
    status.stall_reason = reason;
  }
  const WorkCountingLoop& work = session_.get_work_counts();
  // Without such work there is no reason, so that a hang still shows as one.
  if (!status.stall_reason && work.get_started_count() > finished_work_count_) {
    status.stall_reason = {ErrorCode::kBusy,
                           "this machine is reading, writing or hashing local data"};
  }
  finished_work_count_ = work.get_finished_count();
  ProgressSnapshot snapshot = progress_.take_snapshot(status);
  snapshot.bottleneck = bottleneck;
  return snapshot;
}

Task<> Job::cancel(Error reason) {
  cancellation_reason_ = std::move(reason);
  budget_->is_cancelled = true;
  cancellation_changed_.notify_all();
  while (cancellable_count_ > 0) co_await cancellation_changed_.wait();
}

Task<Result<>> Job::wait_for_cancellation() {
  while (!cancellation_reason_) co_await cancellation_changed_.wait();
  co_return std::unexpected(*cancellation_reason_);
}

Task<Result<>> Job::run_cancellable(Task<Result<>> task) {
  ++cancellable_count_;
  const ScopeExit finish([this] {
    --cancellable_count_;
    cancellation_changed_.notify_all();
  });
  const Result<> result = co_await race(get_loop(), wait_for_cancellation(), std::move(task));
  if (is_cancelled()) co_await get_client().settle_payments(*budget_, kSettlementTimeout);
  co_return result;
}

void Job::enable_offline_wait() {
  retry_policy_.enable_offline_wait([this] { return probe_offline_state(); });
}

Task<Result<>> Job::classify_outage(Result<> result) {
  if (result || !has_ledger_answered_) co_return result;
  co_return std::unexpected(co_await get_client().classify_outage(result.error()));
}

// Only authenticated answers count, because a captive portal sends bytes too. A refusal is one: a
// ledger that cannot reach its log replicas refuses every request.
Task<bool> Job::probe_offline_state() {
  const auto beacon = co_await session_.get_ledger().call(wire::GetBeaconRequest(), kLedgerTimeout);
  if (beacon || beacon.error().is_answer) co_return false;
  co_return !co_await get_client().connect_to_nodes();
}

ProgressStatus Job::get_status() const {
  std::optional<Error> reason = retry_policy_.get_offline_reason();
  if (!reason) reason = get_client().get_delay_reason();
  return {budget_->paid_amount, reason ? reason : retry_policy_.get_delay_reason(),
          get_client().describe_pending_chunks()};
}

Task<Result<Payload>> Job::fetch_chunk(ChunkAddress address) {
  return fetch_redundant_chunk(address, [] {});
}

Task<Result<Payload>> Job::fetch_redundant_chunk(ChunkAddress address,
                                                 const std::function<void()>& on_overdue) {
  RetryPolicy::FetchLimits limits{.overdue_delay = ClientOptions().read_retry_budget,
                                  .on_overdue = on_overdue};
  if (options_.retry_duration && options_.is_server) {
    limits.overdue_delay = kMinAttemptDuration;
    limits.timeout = std::max(*options_.retry_duration, kMinAttemptDuration);
  }
  return retry_policy_.run_fetch(std::bind_front(&Client::fetch_chunk, &get_client(), address),
                                 std::move(limits));
}

Task<Result<>> Job::restore_chunk(ChunkAddress address, Payload chunk) {
  if (restore_mode_ == RestoreMode::kCheckPayment) {
    CO_ASSIGN_OR_RETURN(const PaymentStatus status, co_await retry_policy_.run_with_retries([&] {
      return get_client().find_payment(address, chunk, {});
    }));
    if (status.is_paid) co_return {};
    co_return make_error(ErrorCode::kNotFound, "chunk {} has no payment", address.to_hex());
  }
  const auto save_chunk = [&] { return get_client().save_paid_chunk(address, chunk); };
  Task<Result<SavedChunk>> save =
      restore_mode_ == RestoreMode::kRetry
          ? retry_policy_.run_with_retries(retry_policy_.get_scope(RetryPolicy::Operation::kSave),
                                           save_chunk)
          : save_chunk();
  CO_RETURN_IF_ERROR(co_await save);
  co_return {};
}

}  // namespace larkspur
