#include "client/daemon/check_list.hpp"

namespace larkspur::user_daemon {
namespace {

constexpr size_t kMaxRunningCount = 16;
// The user waits at the page, and can click again.
constexpr Duration kRetryDuration = 10s;

}  // namespace

Result<> CheckList::start_check(const QueuedJob& record) {
  RETURN_IF_ERROR(check_job_eligible(record));
  if (jobs_.contains(record.id())) return {};
  if (jobs_.size() >= kMaxRunningCount)
    return make_error(ErrorCode::kBusy, "{} checks are already running", kMaxRunningCount);
  ASSIGN_OR_RETURN(Account* const account, account_.open_team(record.options().team()));
  jobs_[record.id()] = account->create_job({.retry_duration = kRetryDuration});
  tasks_.spawn(run_check(*account, record));
  return {};
}

Task<> CheckList::run_check(Account& account, QueuedJob record) {
  co_await check_job(account, *jobs_.at(record.id()), store_, record);
  jobs_.erase(record.id());
}

void CheckList::cancel_checks() {
  tasks_.cancel_all();
  jobs_.clear();
}

Json CheckList::format_progress_by_job() {
  Json items = Json::object();
  for (const auto& [id, job] : jobs_)
    items[std::to_string(id)] = format_progress(encode_progress(job->sample_progress()));
  return items;
}

}  // namespace larkspur::user_daemon
