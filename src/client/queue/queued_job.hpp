#pragma once

#include "client/archive/omission.hpp"
#include "client/home/home.hpp"
#include "client/network_session/progress.hpp"
#include "common/core/json.hpp"
#include "wire/queue.pb.h"

// The states of a queue's job, and the JSON of its records.
namespace larkspur {

using wire::QueuedJob;

inline constexpr Duration kMaxSafeDuration = 15min;

enum class JobCommand { kPause, kResume, kCancel };

// Returns whether the daemon may work on a job in `state`.
inline bool is_runnable(QueuedJob::State state) { return state <= QueuedJob::WAITING; }
inline bool has_ended(QueuedJob::State state) { return state >= QueuedJob::SAVED; }
inline bool needs_copies(const QueuedJob& job) {
  return !job.options().copy_directories().empty() && !job.is_copied();
}
// Returns whether the files that the job has read once equalled its upload, with five proofs of
// each chunk. No later event changes that.
inline bool is_verified(const QueuedJob& job) { return job.is_safe_to_erase(); }
// Returns when that was last so, or 0.
int64_t get_verified_unix_time_s(const QueuedJob& job);
// Dates `check`, which ends now, also by the monotonic clock.
void set_end_time(QueuedJob::Check& check, int64_t unix_time_s);
// Returns until when the job's last check counts as SAFE TO ERASE, or nullopt if it does not at
// `unix_time_s`. Nothing else decides that. Blocks on a file of `home`.
std::optional<int64_t> find_safe_deadline(const Home& home, const QueuedJob& job,
                                          int64_t unix_time_s);
// Returns the warnings of its last run, and those that limit its verdict.
std::vector<std::string> list_warnings(const QueuedJob& job);
// The samples of an earlier program's job are absent, or a prefix of the present ones.
bool has_same_samples(const QueuedJob& left, const QueuedJob& right);
void record_omissions(QueuedJob& job, const OmissionList& omissions);
std::string_view get_state_name(QueuedJob::State state);

// Fails, and changes nothing, if `command` does not apply to the job's state. It is idempotent.
Result<> apply_command(QueuedJob& job, JobCommand command, int64_t unix_time_s);
// Returns whether `request` is for the same card and options as `job`, apart from the limits. `job`
// then takes its limits and its drives, and is no longer paused.
bool apply_repeated_request(QueuedJob& job, const QueuedJob& request);
// Returns the record that follows `stored` once a run has reported `reported`. A command that
// preceded the report keeps its effect, unless the run has saved the source.
QueuedJob merge_report(const QueuedJob& stored, QueuedJob reported);

// Returns the JobOptions::charge_key of the runs of `job`.
std::string format_charge_key(const QueuedJob& job);

wire::StoredError encode_error(const Error& error);
Error decode_error(const wire::StoredError& error);

QueuedJob::Progress encode_progress(const ProgressSnapshot& snapshot);
Json format_progress(const QueuedJob::Progress& progress);
// `safe_deadline` is a result of find_safe_deadline.
Json format_job(const QueuedJob& job, std::optional<int64_t> safe_deadline = {});
Json format_watch(const wire::Watch& watch);

}  // namespace larkspur
