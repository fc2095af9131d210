#include "apps/client/runner.hpp"

#include <algorithm>
#include <csignal>
#include <cstdlib>

#include "core/async.hpp"
#include "platform/process.hpp"
#include "session/connectivity_monitor.hpp"

namespace larkspur::client_app {
namespace {

// One thread encrypts and hashes about 600 MiB/s.
constexpr int kMaxComputeThreadCount = 8;
constexpr size_t kBlockingIoThreadCount = 6;
constexpr Duration kSettlementTimeout = 3s;
constexpr Duration kDeferredStopTimeout = 60s;

// Leaves a core to the loop and the transport, whose latency otherwise starves the pipeline.
size_t choose_compute_thread_count() {
  return std::clamp(static_cast<int>(platform::count_usable_cores()) - 1, 1,
                    kMaxComputeThreadCount);
}

Task<Result<>> wait_for_stop(Session& session, StopSignal stop_signal, int& number) {
  AsioLoop& loop = session.get_loop();
  number = co_await loop.wait_for_stop_signal();
  if (stop_signal == StopSignal::kSucceeds) co_return {};
  if (session.is_stop_deferred()) co_await sleep_for(loop, kDeferredStopTimeout);
  // The report must include the payments that the ledger has made but not yet answered.
  session.get_client().stop_payments();
  co_await session.get_client().settle_payments(kSettlementTimeout);
  co_return make_error(ErrorCode::kInterrupted, "stopped by signal {}; the same command resumes",
                       number);
}

Task<Result<>> run_with_classification(Session& session, const Command& command) {
  co_return co_await session.classify_outage(co_await command(session));
}

}  // namespace

Result<CommandOutput> run_command(const SessionOptions& options, Access access,
                                  const Command& command, StopSignal stop_signal) {
  AsioLoop loop({.compute_thread_count = choose_compute_thread_count(),
                 .blocking_io_thread_count = kBlockingIoThreadCount});
  // It reports from here on, also while the files of the home are being opened.
  Progress progress(loop, options.progress_mode);
  ASSIGN_OR_RETURN(const auto session, Session::open(loop, progress, options, access));
  Task<Result<>> task = run_with_classification(*session, command);
  // A server idles until it is stopped, so it neither stalls nor may keep a laptop awake.
  if (stop_signal != StopSignal::kSucceeds) {
    platform::prevent_idle_sleep();
    task = run_with_diagnosis(*session, std::move(task));
  }
  int signal_number = 0;
  Result<> result = loop.run_task(
      race(loop, wait_for_stop(*session, stop_signal, signal_number), std::move(task)));
  if (!result && result.error().code == ErrorCode::kPermissionDenied &&
      session->is_secret_outdated()) {
    result = make_error(
        ErrorCode::kBusy,
        "another command has replaced the secret of this home; the same command resumes");
  }
  if (signal_number == 0 && (result || result.error().code != ErrorCode::kLedgerUnavailable))
    loop.run_task(session->get_client().report_saved_chunks(kSettlementTimeout));
  loop.run_task(session->close());
  const int exit_status = session->get_report().finish(result);
  if (exit_status == 0) session->run_success_handler();
  if (signal_number == SIGINT && !result) platform::exit_by_signal(SIGINT);
  // The loop's destructor would wait for a worker that is blocked on a pipe or on a failing card.
  std::_Exit(exit_status);
}

}  // namespace larkspur::client_app
