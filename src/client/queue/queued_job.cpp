#include "client/queue/queued_job.hpp"

#include "client/home/check_lease.hpp"
#include "common/core/units.hpp"

namespace larkspur {
namespace {

// All processes of a computer share this clock, and no step of the wall clock changes it.
int64_t get_steady_time_s() { return std::chrono::steady_clock::now().time_since_epoch() / 1s; }

// Returns whether `time_s` is less than kMaxSafeDuration after `check_time_s`.
bool is_in_safe_duration(int64_t check_time_s, int64_t time_s) {
  return check_time_s <= time_s && check_time_s > time_s - kMaxSafeDuration / 1s;
}

Json format_optional_error(bool is_present, const wire::StoredError& error) {
  return is_present ? format_error(decode_error(error)) : Json();
}

Json format_nonzero(int64_t value) { return value == 0 ? Json() : Json(value); }

Json format_team_name(const wire::UploadOptions& options) {
  return options.team().empty() ? Json() : Json(options.team_name());
}

Json format_check(const QueuedJob::Check& check) {
  std::string result = QueuedJob::Check::Result_Name(check.result());
  std::ranges::transform(result, result.begin(), [](char letter) { return std::tolower(letter); });
  Json item = {{"result", result},
               {"unix_time_s", check.unix_time_s()},
               {"has_card", check.has_card()},
               {"error", format_optional_error(check.has_error(), check.error())}};
  set_name_member(item, "listed_path", check.listed_path());
  return item;
}

// Covers what the user has asked for, apart from the limits.
std::string serialize_request(const QueuedJob& job) {
  QueuedJob request;
  request.set_source(job.source());
  request.set_watch_id(job.watch_id());
  if (!job.options().is_update()) request.set_fingerprint(job.fingerprint());
  *request.mutable_samples() = job.samples();
  wire::UploadOptions& options = *request.mutable_options() = job.options();
  options.clear_max_price();
  options.clear_max_total();
  return request.SerializeAsString();
}

}  // namespace

std::string_view get_state_name(QueuedJob::State state) {
  constexpr std::array kNames = {"queued", "running", "waiting",  "paused",
                                 "saved",  "failed",  "cancelled"};
  return kNames.at(state);
}

int64_t get_verified_unix_time_s(const QueuedJob& job) {
  if (!is_verified(job)) return 0;
  return job.verified_unix_time_s() != 0 ? job.verified_unix_time_s() : job.end_unix_time_s();
}

void set_end_time(QueuedJob::Check& check, int64_t unix_time_s) {
  check.set_unix_time_s(unix_time_s);
  check.set_steady_time_s(get_steady_time_s());
}

// The wall clock can be set back, and the monotonic one may stop while the computer is suspended.
std::optional<int64_t> find_safe_deadline(const Home& home, const QueuedJob& job,
                                          int64_t unix_time_s) {
  const QueuedJob::Check& check = job.last_check();
  if (job.state() != QueuedJob::SAVED || check.result() != QueuedJob::Check::PASSED ||
      !is_in_safe_duration(check.unix_time_s(), unix_time_s) ||
      !is_in_safe_duration(check.steady_time_s(), get_steady_time_s()) ||
      !has_check_lease(home, check.lease_id())) {
    return std::nullopt;
  }
  return check.unix_time_s() + kMaxSafeDuration / 1s;
}

std::vector<std::string> list_warnings(const QueuedJob& job) {
  std::vector<std::string> warnings(job.warnings().begin(), job.warnings().end());
  for (const QueuedJob::Copy& copy : job.copies()) {
    if (copy.failure().empty()) continue;
    warnings.push_back(fmt::format("the copy '{}' is incomplete or damaged{}: {}", copy.path(),
                                   is_verified(job) ? "" : ", so keep the card", copy.failure()));
  }
  const QueuedJob::Check& check = job.last_check();
  if (check.result() != QueuedJob::Check::OTHER_CARD || check.has_error()) return warnings;
  if (job.has_other_instance()) {
    warnings.push_back(fmt::format(
        "this computer cannot confirm that the card at '{}' has stayed connected and untouched "
        "since it was added, so the check before erasing needs the card in the reader",
        job.source()));
  } else {
    warnings.push_back(
        fmt::format("at {}, ANOTHER card or other files were at '{}'; the job has not saved those",
                    format_local_time(check.unix_time_s()), job.source()));
  }
  return warnings;
}

bool has_same_samples(const QueuedJob& left, const QueuedJob& right) {
  return left.sample_digest().starts_with(right.sample_digest()) ||
         right.sample_digest().starts_with(left.sample_digest());
}

void record_omissions(QueuedJob& job, const OmissionList& omissions) {
  constexpr size_t kMaxDescribedCount = 10;
  job.set_skipped_count(omissions.size());
  job.clear_omissions();
  for (const Omission& omission : omissions.select_largest(kMaxDescribedCount))
    job.add_omissions(describe_omission(omission));
}

Result<> apply_command(QueuedJob& job, JobCommand command, int64_t unix_time_s) {
  const QueuedJob::State state = job.state();
  if (state == QueuedJob::SAVED || (command == JobCommand::kPause && has_ended(state)) ||
      (command == JobCommand::kResume && state == QueuedJob::CANCELLED)) {
    return make_error(ErrorCode::kAlreadyExists, "job {} has ended in the state '{}'", job.id(),
                      get_state_name(state));
  }
  constexpr std::array kTargets = {QueuedJob::PAUSED, QueuedJob::QUEUED, QueuedJob::CANCELLED};
  const QueuedJob::State target = kTargets.at(std::to_underlying(command));
  if (state == target || (command == JobCommand::kResume && state == QueuedJob::RUNNING)) return {};
  job.set_state(target);
  job.set_end_unix_time_s(has_ended(target) ? unix_time_s : 0);
  job.clear_error();
  return {};
}

bool apply_repeated_request(QueuedJob& job, const QueuedJob& request) {
  if (serialize_request(job) != serialize_request(request) || !has_same_samples(job, request) ||
      (!job.volume_id().empty() && job.volume_id() != request.volume_id())) {
    return false;
  }
  *job.mutable_options() = request.options();
  // The user means the project that has the name now.
  job.clear_project_id();
  for (int index = 0; index < std::min(job.copy_drives_size(), request.copy_drives_size());
       ++index) {
    // A shorter mount point is that of the disk below an absent drive.
    const QueuedJob::Drive& drive = request.copy_drives(index);
    if (drive.mount_point().size() >= job.copy_drives(index).mount_point().size())
      *job.mutable_copy_drives(index) = drive;
  }
  return apply_command(job, JobCommand::kResume, 0).has_value();
}

std::string format_charge_key(const QueuedJob& job) {
  return fmt::format("queue {} {}", job.id(), job.add_unix_time_s());
}

QueuedJob merge_report(const QueuedJob& stored, QueuedJob reported) {
  reported.set_paid_amount(std::max(stored.paid_amount(), reported.paid_amount()));
  // The report may be older than the write of JobRun::record_copy_start.
  if (stored.has_other_instance()) reported.set_has_other_instance(true);
  *reported.mutable_options() = stored.options();
  *reported.mutable_copy_drives() = stored.copy_drives();
  if (is_runnable(stored.state()) || reported.state() == QueuedJob::SAVED) return reported;
  reported.set_state(stored.state());
  reported.set_end_unix_time_s(stored.end_unix_time_s());
  reported.clear_error();
  return reported;
}

wire::StoredError encode_error(const Error& error) {
  wire::StoredError message;
  message.set_code(std::to_underlying(error.code));
  message.set_message(error.message);
  return message;
}

Error decode_error(const wire::StoredError& error) {
  return {decode_error_code(error.code()), error.message()};
}

QueuedJob::Progress encode_progress(const ProgressSnapshot& snapshot) {
  QueuedJob::Progress progress;
  progress.set_phase(snapshot.phase);
  progress.set_counts_chunks(snapshot.unit == ProgressUnit::kChunks);
  progress.set_completed(snapshot.completed);
  progress.set_total(snapshot.total);
  progress.set_rate_per_s(static_cast<uint64_t>(snapshot.rate_per_s));
  if (const auto time = snapshot.estimate_remaining_time()) progress.set_remaining_s(*time / 1s);
  if (snapshot.delay_reason) *progress.mutable_delay() = encode_error(*snapshot.delay_reason);
  if (snapshot.bottleneck)
    progress.set_bottleneck(std::string(get_bottleneck_name(*snapshot.bottleneck)));
  return progress;
}

Json format_progress(const QueuedJob::Progress& progress) {
  return {{"phase", progress.phase()},
          {"unit", progress.counts_chunks() ? "chunks" : "bytes"},
          {"completed", progress.completed()},
          {"total", progress.total() > 0 ? Json(progress.total()) : Json()},
          {"rate_per_s", progress.rate_per_s()},
          {"remaining_s", progress.has_remaining_s() ? Json(progress.remaining_s()) : Json()},
          {"bottleneck", progress.bottleneck().empty() ? Json() : Json(progress.bottleneck())},
          {"delay", format_optional_error(progress.has_delay(), progress.delay())}};
}

Json format_job(const QueuedJob& job, std::optional<int64_t> safe_deadline) {
  Json item = {{"job_id", std::to_string(job.id())}, {"state", get_state_name(job.state())}};
  set_name_member(item, "source", job.source());
  set_name_member(item, "into", job.options().project_path());
  item["team"] = format_team_name(job.options());
  set_name_member(item, "path", job.path());
  const bool has_progress = job.state() == QueuedJob::RUNNING && job.has_progress();
  item.update({{"link", job.link().empty() ? Json() : Json(job.link())},
               {"own_link", job.own_link().empty() ? Json() : Json(job.own_link())},
               {"safe_to_erase", safe_deadline.has_value()},
               {"safe_until_unix_time_s", format_nonzero(safe_deadline.value_or(0))},
               {"verified_unix_time_s", format_nonzero(get_verified_unix_time_s(job))},
               {"last_check", job.has_last_check() ? format_check(job.last_check()) : Json()},
               {"has_other_card", job.has_last_check()
                                      ? job.last_check().result() == QueuedJob::Check::OTHER_CARD
                                      : job.has_other_card()},
               {"clip_range", job.clip_range()},
               {"is_update", job.options().is_update()},
               {"is_copied", job.is_copied()},
               {"copies", Json::array()},
               {"error", format_optional_error(job.has_error(), job.error())},
               {"warnings", list_warnings(job)},
               {"progress", has_progress ? format_progress(job.progress()) : Json()},
               {"bytes", job.size()},
               {"file_count", job.file_count()},
               {"skipped_count", job.skipped_count()},
               {"paid_amount", job.paid_amount()},
               {"watch_id", job.watch_id() == 0 ? Json() : Json(std::to_string(job.watch_id()))},
               {"add_unix_time_s", job.add_unix_time_s()},
               {"read_unix_time_s", format_nonzero(job.read_unix_time_s())},
               {"end_unix_time_s", format_nonzero(job.end_unix_time_s())}});
  for (const QueuedJob::Copy& copy : job.copies()) {
    Json& copy_item = item["copies"].emplace_back();
    set_name_member(copy_item, "path", copy.path());
    copy_item["is_verified"] = copy.is_verified();
    copy_item["verified_unix_time_s"] = format_nonzero(copy.verified_unix_time_s());
  }
  return item;
}

Json format_watch(const wire::Watch& watch) {
  Json item = {{"watch_id", std::to_string(watch.id())}};
  set_name_member(item, "directory", watch.directory());
  set_name_member(item, "into", watch.options().project_path());
  item["team"] = format_team_name(watch.options());
  item["settle_s"] = to_seconds(std::chrono::milliseconds(watch.settle_duration_ms()));
  item["error"] = format_optional_error(watch.has_error(), watch.error());
  return item;
}

}  // namespace larkspur
