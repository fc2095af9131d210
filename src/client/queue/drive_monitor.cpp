#include "client/queue/drive_monitor.hpp"

#include "common/core/async.hpp"
#include "common/core/file.hpp"
#include "common/core/scope_exit.hpp"

namespace larkspur {
namespace {

constexpr Duration kCheckInterval = 5s;
// A hard disk spins up in less.
constexpr Duration kMaxAnswerDelay = 15s;

}  // namespace

DriveMonitor::DriveMonitor(Job& job, const QueuedJob& record) : job_(job), paths_{record.source()} {
  std::ranges::copy(record.options().copy_directories(), std::back_inserter(paths_));
}

Task<Result<>> DriveMonitor::wait_for_drives(bool includes_source) {
  for (const std::string& path : std::span(paths_).subspan(includes_source ? 0 : 1)) {
    const ScopeExit clear_reason([this] { stall_reason_.reset(); });
    Timer timer(job_.get_loop());
    timer.schedule(kMaxAnswerDelay, [&] {
      stall_reason_ = {ErrorCode::kTimeout,
                       fmt::format("the drive of '{}' does not answer; the job continues once it "
                                   "does. Reconnect that drive or share, or cancel the job",
                                   path)};
    });
    std::ignore = co_await run_offloaded(job_.get_loop(), WorkKind::kBlockingIo,
                                         [path] { return is_absent(path); });
  }
  co_return {};
}

Task<> DriveMonitor::run_checks(std::function<bool()> is_idle) {
  while (true) {
    const uint64_t step_count = job_.get_progress().get_step_count();
    co_await sleep_for(job_.get_loop(), kCheckInterval);
    if (!is_idle() && step_count == job_.get_progress().get_step_count())
      std::ignore = co_await wait_for_drives();
  }
}

}  // namespace larkspur
