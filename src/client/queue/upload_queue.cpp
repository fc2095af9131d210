#include "client/queue/upload_queue.hpp"

#include "client/queue/copy_drives.hpp"

namespace larkspur {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kSettlementRetryDelay = 30s;
constexpr Duration kAcknowledgementTimeout = 5s;
constexpr Duration kAcknowledgementInterval = 50ms;
// These settings count the calls of wait_for_queue, and those that the queue has answered.
constexpr const char* kRequestCount = "request_count";
constexpr const char* kAcknowledgedCount = "acknowledged_count";
constexpr size_t kMaxCopyingCount = 2;
constexpr size_t kMaxFinishingCount = 4;
// Each keeps some threads blocked.
constexpr size_t kMaxStalledCount = 12;

// Covers what a repeated `queue add` changes.
std::string serialize_settings(const QueuedJob& job) {
  QueuedJob settings;
  *settings.mutable_options() = job.options();
  *settings.mutable_copy_drives() = job.copy_drives();
  return settings.SerializeAsString();
}

}  // namespace

UploadQueue::UploadQueue(EventLoop& loop, Account& account, QueueStore& store,
                         JobDecorator decorate)
    : loop_(loop), context_{account, store, std::move(decorate), [this] { request_step(); }} {}

void UploadQueue::request_step() {
  is_step_requested_ = true;
  step_requested_.notify_all();
}

void UploadQueue::request_stop() {
  is_stopping_ = true;
  request_step();
}

Task<Result<>> UploadQueue::store_charges(Job& job) {
  CO_ASSIGN_OR_RETURN(auto amounts, co_await list_job_charges(job.get_state()));
  co_return co_await context_.store.call_offloaded(loop_, &QueueStore::raise_paid_amounts,
                                                   std::move(amounts));
}

Task<> UploadQueue::settle_payments(std::unique_ptr<Job> job, std::vector<JobPayment> payments) {
  // The first call needs no ledger.
  while (!co_await store_charges(*job) || !co_await settle_job_payments(*job, payments) ||
         !co_await store_charges(*job)) {
    co_await sleep_for(loop_, kSettlementRetryDelay);
  }
}

// No run has started yet, so none of these payments awaits its answer.
Task<> UploadQueue::start_settlements(TaskScope& settlements) {
  const auto jobs = co_await context_.store.call_offloaded(loop_, &QueueStore::list_jobs,
                                                           QueueStore::kMaxUnfinishedJobCount);
  std::set<std::string> teams;
  for (const QueuedJob& job : jobs.value_or(std::vector<QueuedJob>()))
    teams.insert(job.options().team());
  for (const std::string& team : teams) {
    const Result<Account*> account = context_.account.open_team(team);
    if (!account) continue;
    std::unique_ptr<Job> job = (*account)->create_job();
    if (auto payments = co_await list_job_payments(job->get_state()))
      settlements.spawn(settle_payments(std::move(job), *std::move(payments)));
  }
}

Task<> UploadQueue::store_late_charges() {
  while (true) {
    co_await sleep_for(loop_, kPollInterval);
    for (const auto& [id, team] : std::map(unanswered_teams_)) {
      if (funds_.contains(id) && funds_.at(id).has_pending_payments()) continue;
      unanswered_teams_.erase(id);
      if (const Result<Account*> account = context_.account.open_team(team))
        std::ignore = co_await store_charges(*(*account)->create_job());
    }
  }
}

Task<> UploadQueue::run_jobs() {
  TaskScope settlements(loop_);
  co_await start_settlements(settlements);
  settlements.spawn(store_late_charges());
  Result<> previous_result;
  int64_t acknowledged_count = 0;
  while (!is_stopping_ || !runs_.empty()) {
    is_step_requested_ = false;
    const auto request_count =
        co_await context_.store.call_offloaded(loop_, &QueueStore::read_counter, kRequestCount);
    auto jobs = co_await synchronize_store();
    if (!jobs && previous_result) spdlog::error("the queue is stopped: {}", jobs.error().message);
    previous_result = jobs ? Result<>() : std::unexpected(jobs.error());
    if (jobs) {
      runnable_jobs_ = is_stopping_ ? std::vector<QueuedJob>() : *std::move(jobs);
      schedule_runs();
      if (request_count && *request_count != acknowledged_count &&
          co_await context_.store.call_offloaded(loop_, &QueueStore::write_setting,
                                                 kAcknowledgedCount,
                                                 std::to_string(*request_count))) {
        acknowledged_count = *request_count;
      }
    }
    if (!is_step_requested_) co_await step_requested_.wait_for(kPollInterval);
  }
}

Task<Result<std::vector<QueuedJob>>> UploadQueue::synchronize_store() {
  std::vector<QueuedJob> reports;
  std::vector<int64_t> ended_ids;
  for (auto& [id, run] : runs_) {
    const QueuedJob& record = run.update_record();
    const auto stored = std::ranges::find(runnable_jobs_, id, &QueuedJob::id);
    if (stored == runnable_jobs_.end() || stored->SerializeAsString() != record.SerializeAsString())
      reports.push_back(record);
    if (run.get_stage() == JobRun::Stage::kEnded) ended_ids.push_back(id);
  }
  for (const QueuedJob& job : runnable_jobs_) {
    // An earlier process was killed while it ran this job.
    if (job.state() == QueuedJob::RUNNING && !runs_.contains(job.id()))
      reports.emplace_back(job).set_state(QueuedJob::QUEUED);
  }
  auto jobs = co_await context_.store.call_offloaded(loop_, &QueueStore::exchange_reports,
                                                     std::move(reports));
  if (jobs) std::ranges::for_each(ended_ids, std::bind_front(&UploadQueue::finish_run, this));
  co_return jobs;
}

void UploadQueue::finish_run(int64_t id) {
  JobRun& run = runs_.at(id);
  if (const QueuedJob& record = run.update_record(); record.state() == QueuedJob::WAITING) {
    Retry& retry = retries_[id];
    retry.time = loop_.get_time() + retry.backoff.take_delay();
  } else {
    retries_.erase(id);
  }
  if (funds_[id].has_pending_payments()) unanswered_teams_[id] = run.get_record().options().team();
  runs_.erase(id);
  std::erase_if(funds_, [&](const auto& item) {
    return !runs_.contains(item.first) && item.second.is_idle(loop_.get_time());
  });
  if (is_stopping_) request_step();
}

JobRun::Stage UploadQueue::get_blocking_stage(const JobRun& run) const {
  const auto is_stalled = [](const auto& item) { return item.second.is_stalled(); };
  return run.is_stalled() &&
                 std::cmp_less_equal(std::ranges::count_if(runs_, is_stalled), kMaxStalledCount)
             ? JobRun::Stage::kEnded
             : run.get_stage();
}

size_t UploadQueue::count_runs(JobRun::Stage stage) const {
  return std::ranges::count(runs_, stage,
                            [this](const auto& item) { return get_blocking_stage(item.second); });
}

// Two copies on one drive would halve each other's rate, and could both fill it.
bool UploadQueue::can_copy(const QueuedJob& job) const {
  return count_runs(JobRun::Stage::kCopying) < kMaxCopyingCount &&
         std::ranges::none_of(
             runs_,
             [&](const auto& item) {
               return get_blocking_stage(item.second) == JobRun::Stage::kCopying &&
                      shares_copy_drive(item.second.get_record(), job);
             });
}

void UploadQueue::start_run_if_due(const QueuedJob& job) {
  const Retry retry = job.state() == QueuedJob::WAITING ? retries_[job.id()] : Retry();
  if (loop_.get_time() >= retry.time) runs_.try_emplace(job.id(), context_, job, funds_[job.id()]);
}

void UploadQueue::schedule_runs() {
  for (auto& [id, run] : runs_) {
    const auto job = std::ranges::find(runnable_jobs_, id, &QueuedJob::id);
    if (job == runnable_jobs_.end() ||
        serialize_settings(*job) != serialize_settings(run.get_record()))
      run.request_stop();
  }
  bool has_next_job = false;  // An earlier job is to get the next turn.
  for (const QueuedJob& job : runnable_jobs_) {
    if (needs_copies(job) ? can_copy(job) : !has_next_job) start_run_if_due(job);
    const auto item = runs_.find(job.id());
    if (item == runs_.end()) {
      // An outage stops all jobs alike, so they keep their order.
      has_next_job |= is_outage(decode_error(job.error()).code);
      continue;
    }
    const JobRun::Stage stage = get_blocking_stage(item->second);
    if (!has_next_job && stage == JobRun::Stage::kReady &&
        count_runs(JobRun::Stage::kSending) == 0 &&
        count_runs(JobRun::Stage::kFinishing) < kMaxFinishingCount) {
      item->second.grant_turn();
    } else {
      has_next_job |= stage == JobRun::Stage::kPreparing || stage == JobRun::Stage::kReady;
    }
  }
  is_busy_ = std::ranges::count(runnable_jobs_, QueuedJob::RUNNING, &QueuedJob::state) > 0;
}

Task<Result<>> wait_for_queue(EventLoop& loop, QueueStore& store) {
  CO_ASSIGN_OR_RETURN(
      const int64_t request_count,
      co_await store.call_offloaded(loop, &QueueStore::increment_counter, kRequestCount));
  for (const TimePoint deadline = loop.get_time() + kAcknowledgementTimeout;
       loop.get_time() < deadline;) {
    co_await sleep_for(loop, kAcknowledgementInterval);
    CO_ASSIGN_OR_RETURN(
        const int64_t count,
        co_await store.call_offloaded(loop, &QueueStore::read_counter, kAcknowledgedCount));
    if (count >= request_count) co_return {};
  }
  co_return make_error(ErrorCode::kTimeout,
                       "the change is recorded, but the daemon has not applied it yet");
}

}  // namespace larkspur
