#include "client/queue/job_run.hpp"

#include "client/archive/writer.hpp"
#include "client/home/check_lease.hpp"
#include "client/queue/copy_drives.hpp"
#include "client/queue/source_instance.hpp"
#include "client/queue/source_samples.hpp"
#include "client/source_upload/job_charges.hpp"
#include "client/source_upload/source_identity.hpp"

namespace larkspur {
namespace {

constexpr int kMaxWarningCount = 10;
constexpr size_t kMaxStoredNameCount = 4096;
constexpr std::string_view kChangedCardAdvice =
    ". The job waits for the card as it was added; if you have changed that card, cancel the job "
    "and add the card again";
constexpr Duration kSettlementTimeout = 15s;
constexpr Duration kMonitorInterval = 5s;
// Bounds the share of the time in which the copies of a large tree are being examined.
constexpr int kPauseToCheckRatio = 20;
constexpr Duration kMinReportedOutage = 15s;

bool has_verified_copy(const QueuedJob& job) {
  return std::ranges::any_of(job.copies(), &QueuedJob::Copy::is_verified);
}

bool is_lack_of_funds(const PutOutcome& outcome) {
  return !outcome.result && outcome.result.error().code == ErrorCode::kInsufficientFunds;
}

// Returns what the user can do about the cause of a wait, unless its message says so already.
std::string_view find_remedy(const Error& error, bool is_device_absent) {
  using enum ErrorCode;
  if (error.code == kInsufficientFunds || error.message.contains("add the card again")) return "";
  if (is_device_absent) return "Connect the card or drive; the job then continues by itself";
  if (error.code == kDiskFull && !error.is_answer)
    return "Free space on that drive; the job then continues by itself";
  if (error.code == kPermissionDenied)
    return "If `larkspur key rotate` was interrupted, repeat it; the job then continues by itself";
  if (is_outage(error.code)) {
    return "Check this computer's connection, or ask your collective; the job continues by itself "
           "once the network answers";
  }
  return "The job tries again by itself; if the cause stays, ask your collective, or cancel the "
         "job";
}

wire::StoredError describe_wait(Error error, bool is_device_absent) {
  if (const std::string_view remedy = find_remedy(error, is_device_absent); !remedy.empty())
    error.message += fmt::format(". {}", remedy);
  return encode_error(error);
}

bool is_probing(const ProgressSnapshot& snapshot) {
  return snapshot.phase == "scanning" || snapshot.phase == "connecting";
}

}  // namespace

JobRun::JobRun(const Context& context, QueuedJob record, JobFunds& funds)
    : context_(context), record_(std::move(record)), funds_(funds) {
  if (needs_copies(record_)) stage_ = Stage::kCopying;
  earlier_warnings_.Swap(record_.mutable_warnings());
  tasks_.spawn(run_attempt());
}

JobOptions JobRun::make_job_options() {
  const wire::UploadOptions& stored = record_.options();
  JobOptions options;
  if (stored.has_max_price()) options.max_price = Amount{stored.max_price()};
  if (stored.has_max_total()) options.max_total = Amount{stored.max_total()};
  options.charge_key = format_charge_key(record_);
  options.on_message = [this](spdlog::level::level_enum level, const std::string& text) {
    if (std::ranges::count(earlier_warnings_, text) == 0)
      spdlog::log(level, "job {}: {}", record_.id(), text);
    if (level >= spdlog::level::warn && record_.warnings_size() < kMaxWarningCount &&
        std::ranges::count(record_.warnings(), text) == 0)
      record_.add_warnings(text);
  };
  return options;
}

void JobRun::set_stage(Stage stage) {
  if (stage <= stage_) return;
  stage_ = stage;
  spdlog::debug("job {} is at stage {}", record_.id(), std::to_underlying(stage));
  context_.on_stage_changed();
}

void JobRun::grant_turn() {
  set_stage(Stage::kSending);
  turn_time_ = job_->get_loop().get_time();
  turn_granted_.notify_all();
}

Task<std::shared_ptr<void>> JobRun::acquire_turn() {
  // A watch's run may need several turns.
  stage_ = std::min(stage_, Stage::kPreparing);
  set_stage(Stage::kReady);
  while (stage_ == Stage::kReady) co_await turn_granted_.wait();
  // A run that could not connect keeps the turn until its end, so that no later job overtakes it.
  co_return std::shared_ptr<JobRun>(this, [](JobRun* run) {
    if (!is_probing(run->job_->sample_progress())) run->set_stage(Stage::kFinishing);
  });
}

void JobRun::request_stop() {
  if (!job_->is_cancelled())
    tasks_.spawn(job_->cancel({ErrorCode::kInterrupted, "the job was stopped"}));
}

// A resumed upload passes its saved chunks at once, which says nothing about its remaining time.
ProgressSnapshot JobRun::sample_progress() {
  ProgressSnapshot snapshot = job_->sample_progress();
  if (snapshot.phase != "saving") sent_progress_.start_phase("sending");
  const uint64_t sent_size = context_.account.get_sent_bytes();
  sent_progress_.add_completed(sent_size -
                               std::min(sent_size, std::exchange(sent_size_, sent_size)));
  if (snapshot.phase == "saving")
    snapshot.rate_per_s =
        std::min(snapshot.rate_per_s, sent_progress_.take_snapshot({}).rate_per_s);
  return snapshot;
}

const QueuedJob& JobRun::update_record() {
  record_.clear_progress();
  if (stage_ == Stage::kEnded) return record_;
  record_.set_paid_amount((earlier_paid_amount_ + job_->get_budget()->paid_amount).value);
  const ProgressSnapshot snapshot = sample_progress();
  if (const auto& reason = is_stalled() ? drive_monitor_.get_stall_reason() : outage_) {
    record_.set_state(QueuedJob::WAITING);
    *record_.mutable_error() = is_stalled() ? encode_error(*reason) : describe_wait(*reason, false);
    return record_;
  }
  // A job keeps waiting while it only finds out whether the cause persists.
  if (record_.state() == QueuedJob::WAITING && is_probing(snapshot) &&
      (stage_ != Stage::kReady || is_outage(decode_error(record_.error()).code))) {
    return record_;
  }
  record_.clear_error();
  record_.set_state(stage_ == Stage::kReady ? QueuedJob::QUEUED : QueuedJob::RUNNING);
  if (stage_ != Stage::kReady) *record_.mutable_progress() = encode_progress(snapshot);
  return record_;
}

Task<> JobRun::run_attempt() {
  const Result<> result = co_await context_.decorate(*job_, save_source());
  if (result)
    std::ignore =
        co_await run_with_timeout(job_->get_loop(), kSettlementTimeout, settle_own_payments(*job_));
  if (const auto charge = co_await read_charge()) record_.set_paid_amount(charge->value);
  record_.set_state(result ? QueuedJob::SAVED : classify_failure(result.error().code));
  if (result || !record_.error().message().starts_with(result.error().message)) {
    spdlog::info("job {} is {}{}", record_.id(), get_state_name(record_.state()),
                 result ? "" : ": " + escape_text(result.error().message));
  }
  record_.clear_error();
  if (!result && !job_->is_cancelled()) {
    *record_.mutable_error() = record_.state() == QueuedJob::WAITING
                                   ? describe_wait(result.error(), is_device_absent_)
                                   : encode_error(result.error());
  }
  if (has_ended(record_.state()))
    record_.set_end_unix_time_s(to_unix_seconds(job_->get_loop().get_unix_time()));
  set_stage(Stage::kEnded);
}

QueuedJob::State JobRun::classify_failure(ErrorCode code) {
  using enum ErrorCode;
  if (job_->is_cancelled()) return QueuedJob::QUEUED;
  if (record_.watch_id() != 0 && record_.file_count() == 0) return QueuedJob::CANCELLED;
  const bool may_end = is_device_absent_ || is_temporary(code) || code == kInsufficientFunds ||
                       code == kDiskFull || (code == kSourceChanged && record_.watch_id() != 0) ||
                       (code == kPermissionDenied && (context_.account.is_secret_outdated() ||
                                                      context_.account.has_pending_secret()));
  // A device that was absent only for a moment gets one more run.
  const bool is_device_error = code == kSourceChanged || code == kSourceUnreadable ||
                               code == kIoError || code == kHashMismatch || code == kNotFound;
  record_.set_has_device_error(!may_end && is_device_error && !record_.has_device_error());
  return may_end || record_.has_device_error() ? QueuedJob::WAITING : QueuedJob::FAILED;
}

Task<Result<Amount>> JobRun::read_charge() {
  return read_job_charge(job_->get_state(), job_->get_options().charge_key);
}

Task<Result<>> JobRun::save_source() {
  CO_RETURN_IF_ERROR(account_);
  CO_RETURN_IF_ERROR(
      co_await job_->run_cancellable(drive_monitor_.wait_for_drives(!has_verified_copy(record_))));
  TaskScope monitor(job_->get_loop());
  monitor.spawn(drive_monitor_.run_checks([this] { return stage_ == Stage::kReady; }));
  CO_RETURN_IF_ERROR(co_await job_->run_cancellable(funds_.apply_limit(*job_, record_)));
  CO_ASSIGN_OR_RETURN(earlier_paid_amount_, co_await read_charge());
  PutOptions options = decode_put_options(record_.options());
  if (options.project_path) options.project_id = ProjectId::from_bytes(record_.project_id());
  options.paths = {record_.source()};
  options.on_copy_started = std::bind_front(&JobRun::record_copy_start, this);
  options.on_copied = std::bind_front(&JobRun::record_copies, this);
  options.acquire_upload_turn = std::bind_front(&JobRun::acquire_turn, this);
  if (record_.watch_id() == 0) co_return co_await save_card(std::move(options));
  co_return co_await save_watched_files(std::move(options));
}

Task<PutOutcome> JobRun::put_source(PutOptions options) {
  TaskScope monitors(job_->get_loop());
  monitors.spawn(monitor_network());
  if (!options.copy_directories.empty()) monitors.spawn(monitor_copies());
  PutOutcome outcome = co_await (*account_)->put_sources(*job_, std::move(options));
  outage_.reset();
  if (outcome.sources.empty()) co_return outcome;
  const SourceOutcome& item = outcome.sources.front();
  // The card may have been exchanged while the run awaited its turn.
  if (item.is_finished && !item.copied_source &&
      co_await is_other_instance(job_->get_loop(), *item.source.snapshot, record_)) {
    record_.set_has_other_instance(true);
  }
  record_outcome(item);
  co_return outcome;
}

Task<Result<>> JobRun::save_card(PutOptions options) {
  CO_RETURN_IF_ERROR(co_await job_->run_cancellable(select_card(options)));
  CO_RETURN_IF_ERROR(co_await job_->run_cancellable(funds_.check_balance(*job_, record_, 0)));
  options.prepare_later_checks = std::bind_front(&JobRun::acquire_lease, this);
  const PutOutcome outcome = co_await put_source(std::move(options));
  if (!job_->is_cancelled()) co_await examine_copies();
  co_return co_await explain_outcome(outcome);
}

Task<Result<>> JobRun::save_watched_files(PutOptions common_options) {
  WatchUpload upload(*job_, context_.store, record_);
  std::optional<PutOutcome> first_outcome;
  while (true) {
    PutOptions options = common_options;
    const Result<> selected = co_await job_->run_cancellable(upload.select_files(options));
    is_device_absent_ = upload.is_directory_absent();
    CO_RETURN_IF_ERROR(selected);
    if (!first_outcome) {
      CO_RETURN_IF_ERROR(co_await job_->run_cancellable(
          funds_.check_balance(*job_, record_, upload.get_selection_id())));
    }
    const PutOutcome outcome = co_await put_source(std::move(options));
    if (!first_outcome) first_outcome = outcome;
    if (!outcome.result && !is_device_absent_ && co_await upload.narrow_selection(outcome))
      continue;
    CO_RETURN_IF_ERROR(co_await upload.record_outcome(outcome));
    // The deposit should cover all of the job's files.
    const bool lacks_funds = is_lack_of_funds(outcome) && is_lack_of_funds(*first_outcome);
    co_return co_await explain_outcome(lacks_funds ? *first_outcome : outcome);
  }
}

Task<Result<>> JobRun::explain_outcome(const PutOutcome& outcome) {
  if (outcome.result || outcome.sources.empty()) co_return outcome.result;
  const Source& source = outcome.sources.front().source;
  if (is_lack_of_funds(outcome) && source.snapshot) {
    const TimePoint time = job_->get_loop().get_time();
    funds_.record_refusal(time, time - turn_time_);
    co_return std::unexpected(co_await describe_missing_funds(
        *job_, estimate_max_chunk_count(source.additions ? *source.additions : *source.snapshot)));
  }
  Error error = outcome.result.error();
  if (error.code == ErrorCode::kSourceChanged && is_device_absent_ && record_.watch_id() == 0)
    error.message += kChangedCardAdvice;
  co_return std::unexpected(error);
}

Task<Result<>> JobRun::select_card(PutOptions& options) {
  co_await examine_copies();
  const auto check_record = [this](Result<> (*check)(const QueuedJob&)) {
    return run_offloaded(job_->get_loop(), WorkKind::kBlockingIo, std::bind_front(check, record_));
  };
  Result<> checked = co_await check_record(check_copy_drives);
  options.is_copy_drive_absent = !checked;
  if (checked && !record_.is_copied()) {
    checked = co_await check_record(check_samples);
    if (!checked) checked.error().message += kChangedCardAdvice;
  }
  // One copy or the card suffices.
  is_device_absent_ = !checked && !has_verified_copy(record_);
  if (is_device_absent_) co_return checked;
  // The runs after the copy need the identity of what was copied.
  if (checked && options.is_update && needs_copies(record_)) {
    CO_ASSIGN_OR_RETURN(const SourceSnapshot source,
                        co_await scan_source_tree(*job_, record_.source(), options.excluded));
    CO_ASSIGN_OR_RETURN(const auto identity, co_await identify_source(job_->get_loop(), source));
    record_.set_fingerprint(identity.fingerprint);
  }
  options.expected_identity = {record_.volume_id(), record_.fingerprint()};
  options.on_scanned = std::bind_front(&JobRun::check_scanned_card, this);
  co_return {};
}

// Without a lease, the job ends as verified, but not as safe to erase.
Task<> JobRun::acquire_lease() {
  EventLoop& loop = job_->get_loop();
  const Home& home = context_.account.get_home();
  const Result<std::string> id = co_await acquire_check_lease(loop, home);
  if (id && co_await bind_check_lease(loop, home, *id, record_.source())) lease_id_ = *id;
}

// The card may have been exchanged since select_card.
Task<Result<>> JobRun::check_scanned_card(const SourceOutcome& outcome) {
  EventLoop& loop = job_->get_loop();
  CO_RETURN_IF_ERROR(co_await check_sample_digest(loop, *outcome.source.snapshot, record_));
  if (has_verified_copy(record_)) co_return {};
  co_return co_await run_offloaded(loop, WorkKind::kBlockingIo,
                                   std::bind_front(check_samples, record_));
}

// After a crash, the next run may resume from this copy and scan no card. So has_other_instance is
// durable before the copy starts.
Task<Result<>> JobRun::record_copy_start(const SourceSnapshot& source) {
  EventLoop& loop = job_->get_loop();
  if (co_await is_other_instance(loop, source, record_)) {
    record_.set_has_other_instance(true);
    CO_RETURN_IF_ERROR(co_await context_.store.call_offloaded(
        loop, &QueueStore::modify_job, record_.id(),
        [](QueuedJob& stored) { stored.set_has_other_instance(true); }));
  }
  record_.set_is_copied(false);
  for (QueuedJob::Copy& copy : *record_.mutable_copies()) copy.set_is_verified(false);
  copied_source_.reset();
  co_return {};
}

// A run retries for minutes before it fails, and the user should learn the cause sooner.
Task<> JobRun::monitor_network() {
  EventLoop& loop = job_->get_loop();
  const Progress& progress = job_->get_progress();
  uint64_t step_count = 0;
  TimePoint step_time;
  while (true) {
    co_await sleep_for(loop, 1s);
    if (std::exchange(step_count, progress.get_step_count()) != step_count ||
        stage_ < Stage::kSending) {
      step_time = loop.get_time();
      outage_.reset();
    }
    if (loop.get_time() - step_time < kMinReportedOutage) continue;
    const std::optional<Error> reason = job_->sample_progress().delay_reason;
    if (reason && is_outage(reason->code)) {
      outage_ = reason;
    } else if (co_await job_->get_client().connect_to_nodes()) {
      outage_.reset();
      step_time = loop.get_time();
    } else {
      outage_ = {ErrorCode::kNetworkUnreachable, "no node answers"};
    }
  }
}

Task<> JobRun::monitor_copies() {
  EventLoop& loop = job_->get_loop();
  for (Duration duration{};;) {
    co_await sleep_for(loop, std::max(kMonitorInterval, kPauseToCheckRatio * duration));
    const TimePoint start_time = loop.get_time();
    if (copied_source_) co_await examine_copies();
    duration = loop.get_time() - start_time;
  }
}

Task<> JobRun::examine_copies() {
  if (!has_verified_copy(record_)) co_return;
  auto examine = [record = record_, copied = copied_source_] {
    // Another drive could have another card's copy at the same path.
    if (copied && check_copy_drives(record)) {
      copied->examine_copies();
    } else if (copied) {
      copied->find_unplugged_copies();
    }
    std::vector<LocalCopy> copies;
    for (int index = 0; index < record.copies_size(); ++index) {
      LocalCopy& copy = copies.emplace_back(record.copies(index).path());
      if (copied) copied->update_status(copy);
      if (!copy.error && is_copy_deleted(record, index))
        copy.error = {ErrorCode::kNotFound, "it was moved or deleted"};
    }
    return copies;
  };
  const std::vector<LocalCopy> copies =
      co_await run_offloaded(job_->get_loop(), WorkKind::kBlockingIo, std::move(examine));
  for (int index = 0; index < record_.copies_size() && std::cmp_less(index, copies.size());
       ++index) {
    if (copies[index].error) record_copy_failure(index, copies[index].error->message);
  }
}

void JobRun::record_copy_failure(int index, const std::string& reason) {
  QueuedJob::Copy& copy = *record_.mutable_copies(index);
  if (!copy.is_verified()) return;
  copy.set_is_verified(false);
  record_.set_is_copied(false);
  copy.set_failure(reason);
  spdlog::warn("job {}: the copy '{}' is incomplete or damaged: {}", record_.id(), copy.path(),
               reason);
}

void JobRun::record_copies(const SourceOutcome& outcome) {
  copied_source_ = outcome.copied_source;
  // The job's record outlasts the connection of a drive.
  if (!outcome.copied_source && outcome.is_device_absent && has_verified_copy(record_)) return;
  const auto earlier_copies = std::exchange(*record_.mutable_copies(), {});
  for (const LocalCopy& copy : outcome.copies) {
    QueuedJob::Copy& item = *record_.add_copies();
    item.set_path(copy.path.string());
    const auto earlier = std::ranges::find(earlier_copies, item.path(), &QueuedJob::Copy::path);
    const bool was_lost = earlier != earlier_copies.end() && !earlier->is_verified();
    item.set_is_verified(outcome.copied_source && !copy.error && (copy.is_verified || !was_lost));
    if (item.is_verified()) {
      item.set_verified_unix_time_s(outcome.read_unix_time_s.value_or(0));
    } else if (earlier != earlier_copies.end()) {
      item.set_failure(earlier->failure());
    }
  }
  record_.set_is_copied(std::ranges::all_of(record_.copies(), &QueuedJob::Copy::is_verified));
}

void JobRun::record_outcome(const SourceOutcome& outcome) {
  is_device_absent_ = outcome.is_device_absent;
  if (!outcome.copies.empty()) record_copies(outcome);
  if (outcome.project_id) record_.set_project_id(outcome.project_id->to_bytes());
  if (outcome.location) {
    record_.set_link(outcome.location->link.to_text());
    record_.set_path(outcome.location->path);
    record_.set_own_link(outcome.own_link ? outcome.own_link->to_text() : "");
  }
  // Without them, a check with the card fails.
  if (outcome.update && outcome.update->stored_names.size() <= kMaxStoredNameCount) {
    record_.clear_stored_names();
    for (const auto& [path, name] : outcome.update->stored_names) {
      QueuedJob::StoredName& item = *record_.add_stored_names();
      item.set_path(path);
      item.set_name(name);
    }
  }
  if (const auto& snapshot = outcome.source.snapshot;
      snapshot && outcome.is_finished && record_.options().is_update() && record_.watch_id() == 0) {
    record_.set_size(snapshot->get_size());
    record_.set_file_count(snapshot->get_file_count());
    record_omissions(record_, snapshot->get_omissions());
  }
  record_.set_is_safe_to_erase(outcome.is_finished && outcome.erase_check == CheckResult::kPassed);
  record_.clear_last_check();
  if (is_verified(record_)) record_verification(outcome);
}

void JobRun::record_verification(const SourceOutcome& outcome) {
  const int64_t unix_time_s = to_unix_seconds(job_->get_loop().get_unix_time());
  const std::set<uint64_t>& hashes = outcome.evidence.path_hashes;
  record_.mutable_verified_path_hashes()->Assign(hashes.begin(), hashes.end());
  record_.set_read_unix_time_s(outcome.read_unix_time_s.value_or(unix_time_s));
  record_.set_verified_unix_time_s(unix_time_s);
  QueuedJob::Check& check = *record_.mutable_last_check();
  set_end_time(check, unix_time_s);
  check.set_has_card(!outcome.copied_source);
  check.set_listed_path(outcome.evidence.listed_path);
  const bool is_other_card = outcome.has_other_card || record_.has_other_instance();
  check.set_result(is_other_card ? QueuedJob::Check::OTHER_CARD : QueuedJob::Check::PASSED);
  if (!is_other_card) check.set_lease_id(lease_id_);
}

}  // namespace larkspur
