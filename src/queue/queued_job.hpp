#pragma once

#include "core/json.hpp"
#include "session/progress.hpp"
#include "wire/queue.pb.h"

// The states of a queue's job, and the JSON of its records.
namespace larkspur {

using wire::QueuedJob;

enum class JobCommand { kPause, kResume, kCancel };

// Returns whether the daemon may work on a job in `state`.
inline bool is_runnable(QueuedJob::State state) { return state <= QueuedJob::WAITING; }
inline bool has_ended(QueuedJob::State state) { return state >= QueuedJob::SAVED; }
inline bool needs_copies(const QueuedJob& job) {
  return !job.options().copy_directories().empty() && !job.is_copied();
}
std::string_view get_state_name(QueuedJob::State state);

// Fails, and changes nothing, if `command` does not apply to the job's state. It is idempotent.
Result<> apply_command(QueuedJob& job, JobCommand command, int64_t unix_time_s);
// Returns the record that follows `stored` once a run has reported `reported`. A command that
// preceded the report keeps its effect, unless the run has saved the source.
QueuedJob merge_report(const QueuedJob& stored, QueuedJob reported);

// Returns the JobOptions::charge_key of the runs of `job`.
std::string format_charge_key(const QueuedJob& job);

wire::StoredError encode_error(const Error& error);
Error decode_error(const wire::StoredError& error);

QueuedJob::Progress encode_progress(const ProgressSnapshot& snapshot);
Json format_progress(const QueuedJob::Progress& progress);
Json format_job(const QueuedJob& job);
Json format_watch(const wire::Watch& watch);

}  // namespace larkspur
