#include "client/app/runner.hpp"

#include <algorithm>
#include <csignal>
#include <cstdlib>

#include "client/network_session/connectivity_monitor.hpp"
#include "common/core/async.hpp"
#include "common/platform/process.hpp"

namespace larkspur::client_app {
namespace {

// One thread encrypts and hashes about 600 MiB/s.
constexpr int kMaxComputeThreadCount = 8;
constexpr size_t kBlockingIoThreadCount = 6;
// A cache that hangs can occupy 11 of them.
constexpr size_t kServerBlockingIoThreadCount = 12;
constexpr Duration kDeferredStopTimeout = 60s;

Result<std::optional<Amount>> parse_limit(std::string_view option,
                                          const std::optional<std::string>& text,
                                          const Currency& currency) {
  if (!text) return std::nullopt;
  const Result<Amount> amount = parse_amount(*text, currency);
  if (amount) return *amount;
  return make_error(ErrorCode::kInvalidArgument, "{}: {}", option, amount.error().message);
}

Task<Result<>> wait_for_stop(CommandContext& context, int& number) {
  number = co_await context.loop.wait_for_stop_signal();
  if (context.options.is_server) co_return {};
  if (context.deferred_signal) co_await sleep_for(context.loop, kDeferredStopTimeout);
  const auto failure =
      make_error(ErrorCode::kInterrupted, "stopped by signal {}; the same command resumes", number);
  co_await context.job.cancel(failure.error());
  co_return failure;
}

Task<Result<>> run_with_classification(CommandContext& context, const Command& command) {
  co_return co_await context.account.classify_failure(context.job, co_await command(context));
}

}  // namespace

// Leaves a core to the loop and the transport, whose latency otherwise starves the pipeline.
size_t choose_compute_thread_count() {
  return std::clamp(static_cast<int>(platform::count_usable_cores()) - 1, 1,
                    kMaxComputeThreadCount);
}

Result<JobOptions> parse_job_options(const CommandOptions& options, const Currency& currency) {
  JobOptions job{.retry_duration = options.account.retry_duration, .is_server = options.is_server};
  ASSIGN_OR_RETURN(job.max_price, parse_limit("--max-price", options.max_price, currency));
  ASSIGN_OR_RETURN(job.max_total, parse_limit("--max-total", options.max_total, currency));
  return job;
}

void exit_process(int exit_status, bool is_interrupted) {
  if (is_interrupted) platform::exit_by_signal(SIGINT);
  std::_Exit(exit_status);
}

Result<CommandOutput> run_command(const CommandOptions& options, Access access,
                                  const Command& command) {
  AsioLoop loop({.compute_thread_count = choose_compute_thread_count(),
                 .blocking_io_thread_count =
                     options.is_server ? kServerBlockingIoThreadCount : kBlockingIoThreadCount});
  SystemRandom random;
  // It reports from here on, also while the files of the home are being opened.
  ProgressReporter progress(loop, options.progress_mode);
  ASSIGN_OR_RETURN(const auto transports, SocketTransports::open(loop, options.sockets));
  ASSIGN_OR_RETURN(const auto account, Account::open({loop, random, get_ed25519_scheme()},
                                                     *transports, options.account, access));
  ASSIGN_OR_RETURN(JobOptions job_options,
                   parse_job_options(options, account->get_network().parameters.currency));
  job_options.on_message = [&progress](spdlog::level::level_enum level, const std::string& text) {
    progress.clear_line();
    spdlog::log(level, text);
  };
  std::unique_ptr<Job> job = account->create_job(std::move(job_options));
  progress.set_job(job.get());
  CommandContext context{options, loop, *transports, *account, *job, progress};

  Task<Result<>> task = run_with_classification(context, command);
  // A server idles until it is stopped, so it neither stalls nor may keep a laptop awake.
  const auto sleep_inhibitor = options.is_server ? nullptr : platform::prevent_idle_sleep();
  if (!options.is_server) task = run_with_diagnosis(*transports, *job, std::move(task));
  int signal_number = 0;
  const Result<> result =
      loop.run_task(race(loop, wait_for_stop(context, signal_number), std::move(task)));
  if (signal_number == 0 && (result || result.error().code != ErrorCode::kLedgerUnavailable))
    loop.run_task(account->report_saved_chunks());
  progress.set_job(nullptr);
  job.reset();
  loop.run_task(account->close());

  const int exit_status = context.report.finish(result);
  if (exit_status == 0) context.on_success_reported();
  exit_process(exit_status, signal_number == SIGINT && !result);
}

}  // namespace larkspur::client_app
