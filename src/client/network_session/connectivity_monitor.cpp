#include "client/network_session/connectivity_monitor.hpp"

#include <spdlog/spdlog.h>

#include "client/network_session/connectivity.hpp"
#include "common/core/utf8.hpp"

namespace larkspur {
namespace {

constexpr Duration kStallDuration = 3s;
constexpr Duration kCheckInterval = 30s;

bool may_be_caused_by_connectivity(ErrorCode code) {
  using enum ErrorCode;
  return code == kLedgerUnavailable || code == kNetworkUnreachable || code == kUnavailable ||
         code == kTimeout || code == kConnectionFailed;
}

struct Diagnosis {
  TimePoint time;
  std::optional<std::string> cause;
};

Task<Diagnosis> diagnose_connection(const SocketTransports& transports, Job& job) {
  const Connectivity connectivity = co_await transports.check_connectivity(job.get_network());
  co_return Diagnosis{job.get_loop().get_time(), connectivity.failure_cause};
}

// Keeps `diagnosis` current while the command is stalled, and absent while it makes progress.
Task<> watch_progress(const SocketTransports& transports, Job& job,
                      std::optional<Diagnosis>& diagnosis) {
  EventLoop& loop = job.get_loop();
  Progress& progress = job.get_progress();
  while (true) {
    const uint64_t previous_step_count = progress.get_step_count();
    co_await sleep_for(loop, kStallDuration);
    if (progress.get_step_count() != previous_step_count || !job.is_delayed()) {
      diagnosis.reset();
    } else if (!diagnosis || loop.get_time() - diagnosis->time >= kCheckInterval) {
      diagnosis = co_await diagnose_connection(transports, job);
    }
    progress.set_delay_cause(diagnosis ? diagnosis->cause : std::nullopt);
  }
}

}  // namespace

Task<> log_delay_causes(const SocketTransports& transports, Job& job) {
  while (true) {
    co_await sleep_for(job.get_loop(), kStallDuration);
    if (!job.get_client().get_delay_reason()) continue;
    const Diagnosis diagnosis = co_await diagnose_connection(transports, job);
    if (diagnosis.cause) spdlog::warn("reads are delayed: {}", escape_text(*diagnosis.cause));
    co_await sleep_for(job.get_loop(), kCheckInterval);
  }
}

Task<Result<>> run_with_diagnosis(const SocketTransports& transports, Job& job,
                                  Task<Result<>> command) {
  std::optional<Diagnosis> diagnosis;
  TaskScope watcher(job.get_loop());
  watcher.spawn(watch_progress(transports, job, diagnosis));
  Result<> result = co_await command;
  watcher.cancel_all();
  if (result || !may_be_caused_by_connectivity(result.error().code)) co_return result;
  if (!diagnosis) diagnosis = co_await diagnose_connection(transports, job);
  if (!diagnosis->cause) co_return result;
  co_return make_error(result.error().code, "{}. As a result, {}", *diagnosis->cause,
                       result.error().message);
}

}  // namespace larkspur
