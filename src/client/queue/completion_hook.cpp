#include "client/queue/completion_hook.hpp"

#include <spdlog/spdlog.h>

#include <regex>

#include "client/source_upload/copy_target.hpp"
#include "common/core/shell_command.hpp"
#include "common/platform/desktop.hpp"

namespace larkspur {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kCommandTimeout = 10min;
// The run of a cancelled job may still be stopping.
constexpr int kDiscardAttemptCount = 10;

Task<Result<>> run_command(EventLoop& loop, const Home& home, const std::string& command,
                           const QueuedJob& job) {
  const std::optional<int64_t> safe_deadline =
      find_safe_deadline(home, job, to_unix_seconds(loop.get_unix_time()));
  const std::vector<std::string> variables = {
      fmt::format("LARKSPUR_JOB_ID={}", job.id()),
      fmt::format("LARKSPUR_JOB_STATE={}", get_state_name(job.state())),
      "LARKSPUR_JOB_SOURCE=" + job.source(),
      "LARKSPUR_JOB_LINK=" + job.link(),
      fmt::format("LARKSPUR_JOB_SAFE_TO_ERASE={}", safe_deadline.has_value()),
      "LARKSPUR_JOB_ERROR=" + job.error().message(),
      "LARKSPUR_JOB=" + format_json(format_job(job, safe_deadline))};
  return run_with_timeout(
      loop, kCommandTimeout,
      run_shell_command(loop, "the command",
                        platform::has_posix_shell() ? command : delay_variable_expansion(command),
                        variables));
}

Task<> discard_partial_copies(EventLoop& loop, const QueuedJob& job) {
  for (const std::string& directory : job.options().copy_directories()) {
    const auto discard = std::bind_front(discard_partial_copy, directory,
                                         SourceIdentity{job.volume_id(), job.fingerprint()});
    for (int attempt = 0; attempt < kDiscardAttemptCount; ++attempt) {
      if (co_await run_offloaded(loop, WorkKind::kBlockingIo, discard)) break;
      co_await sleep_for(loop, kPollInterval);
    }
  }
}

}  // namespace

std::string delay_variable_expansion(const std::string& command) {
  return std::regex_replace(command, std::regex("%(LARKSPUR_[^%]*)%", std::regex::icase), "!$1!");
}

Task<> run_completion_hook(EventLoop& loop, Home home, QueueStore& store, std::string command) {
  while (true) {
    const auto jobs = co_await store.call_offloaded(loop, &QueueStore::list_unannounced_jobs);
    for (const QueuedJob& job : jobs.value_or(std::vector<QueuedJob>())) {
      if (job.state() == QueuedJob::CANCELLED) co_await discard_partial_copies(loop, job);
      const Result<> result =
          command.empty() ? Result<>() : co_await run_command(loop, home, command, job);
      if (!result) spdlog::warn("--on-complete for job {}: {}", job.id(), result.error().message);
      // A full disk must not repeat the command.
      while (!co_await store.call_offloaded(loop, &QueueStore::mark_announced, job))
        co_await sleep_for(loop, kPollInterval);
    }
    co_await sleep_for(loop, kPollInterval);
  }
}

}  // namespace larkspur
