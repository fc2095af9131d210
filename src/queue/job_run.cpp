#include "queue/job_run.hpp"

#include "queue/copy_drives.hpp"
#include "queue/directory_watcher.hpp"
#include "queue/source_samples.hpp"
#include "queue/watched_samples.hpp"
#include "upload/source_identity.hpp"

namespace larkspur {
namespace {

constexpr int kMaxWarningCount = 10;
constexpr Duration kSettlementTimeout = 15s;

bool is_probing(const ProgressSnapshot& snapshot) {
  return snapshot.phase == "scanning" || snapshot.phase == "connecting";
}

}  // namespace

JobRun::JobRun(const Context& context, QueuedJob record, std::optional<Amount> insufficient_balance)
    : context_(context), record_(std::move(record)), insufficient_balance_(insufficient_balance) {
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
    if (level >= spdlog::level::warn && record_.warnings_size() < kMaxWarningCount)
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
  turn_granted_.notify_all();
}

Task<std::shared_ptr<void>> JobRun::acquire_turn() {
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

const QueuedJob& JobRun::update_record() {
  record_.clear_progress();
  if (stage_ == Stage::kEnded) return record_;
  record_.set_paid_amount((earlier_paid_amount_ + job_->get_budget()->paid_amount).value);
  const ProgressSnapshot snapshot = job_->sample_progress();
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
        co_await run_with_timeout(job_->get_loop(), kSettlementTimeout, settle_payments());
  if (const auto charge = co_await read_charge())
    record_.set_paid_amount(charge->paid_amount.value);
  record_.set_state(result ? QueuedJob::SAVED : classify_failure(result.error().code));
  if (result || record_.error().message() != result.error().message) {
    spdlog::info("job {} is {}{}", record_.id(), get_state_name(record_.state()),
                 result ? "" : ": " + escape_text(result.error().message));
  }
  record_.clear_error();
  if (!result && !job_->is_cancelled()) *record_.mutable_error() = encode_error(result.error());
  if (result || result.error().code != ErrorCode::kInsufficientFunds) insufficient_balance_.reset();
  if (has_ended(record_.state()))
    record_.set_end_unix_time_s(to_unix_seconds(job_->get_loop().get_unix_time()));
  set_stage(Stage::kEnded);
}

QueuedJob::State JobRun::classify_failure(ErrorCode code) {
  using enum ErrorCode;
  if (job_->is_cancelled()) return QueuedJob::QUEUED;
  if (record_.watch_id() != 0 && record_.file_count() == 0) return QueuedJob::CANCELLED;
  const bool may_end =
      is_device_absent_ || is_temporary(code) || code == kInsufficientFunds || code == kDiskFull ||
      code == kResourceExhausted || (code == kSourceChanged && record_.watch_id() != 0) ||
      (code == kPermissionDenied &&
       (context_.account.is_secret_outdated() || context_.account.has_pending_secret()));
  // A device that was absent only for a moment gets one more run.
  const bool is_device_error = code == kSourceChanged || code == kSourceUnreadable ||
                               code == kIoError || code == kHashMismatch || code == kNotFound;
  record_.set_has_device_error(!may_end && is_device_error && !record_.has_device_error());
  return may_end || record_.has_device_error() ? QueuedJob::WAITING : QueuedJob::FAILED;
}

Task<Result<JobCharge>> JobRun::read_charge() {
  return read_job_charge(job_->get_state(), job_->get_options().charge_key);
}

Task<Result<>> JobRun::settle_payments() {
  CO_ASSIGN_OR_RETURN(auto payments, co_await list_job_payments(job_->get_state()));
  std::erase_if(payments, [&](const JobPayment& payment) {
    return payment.charge_key != job_->get_options().charge_key;
  });
  co_return co_await settle_job_payments(*job_, std::move(payments));
}

Task<Result<>> JobRun::save_source() {
  CO_RETURN_IF_ERROR(account_);
  CO_ASSIGN_OR_RETURN(const JobCharge charge, co_await read_charge());
  earlier_paid_amount_ = charge.paid_amount;
  if (charge.remaining_limit) job_->get_budget()->max_total = charge.remaining_limit;
  PutOptions options = decode_put_options(record_.options());
  options.paths = {record_.source()};
  options.on_copied = std::bind_front(&JobRun::record_copies, this);
  options.acquire_upload_turn = std::bind_front(&JobRun::acquire_turn, this);
  CO_RETURN_IF_ERROR(co_await job_->run_cancellable(check_balance()));
  CO_RETURN_IF_ERROR(co_await job_->run_cancellable(
      record_.watch_id() == 0 ? select_card(options) : select_files(options)));
  const PutOutcome outcome = co_await (*account_)->put_sources(*job_, std::move(options));
  record_remaining_limit(job_->get_state(), job_->get_options().charge_key, *job_->get_budget());
  if (!outcome.sources.empty()) record_outcome(outcome.sources.front());
  // The run may have read another card than the one that it has selected its files on.
  if (outcome.result && record_.watch_id() != 0)
    CO_RETURN_IF_ERROR(co_await release_replaced_files());
  co_return outcome.result;
}

// Only a read of the source shows whether a balance suffices, so each balance is tried once.
Task<Result<>> JobRun::check_balance() {
  const Error previous_error = decode_error(record_.error());
  if (previous_error.code != ErrorCode::kInsufficientFunds) co_return {};
  CO_ASSIGN_OR_RETURN(const auto state, co_await Account::fetch_balance(*job_));
  const Amount balance{state.balance()};
  if (std::exchange(insufficient_balance_, balance) != balance) co_return {};
  co_return std::unexpected(previous_error);
}

Task<Result<>> JobRun::select_card(PutOptions& options) {
  const Result<> checked = co_await run_offloaded(
      job_->get_loop(), WorkKind::kBlockingIo, [record = record_]() -> Result<> {
        RETURN_IF_ERROR(check_copy_drives(record));
        return record.is_copied() ? Result<>() : check_samples(record);
      });
  options.is_copy_drive_absent = !checked;
  is_device_absent_ = !checked && !record_.is_copied();
  if (is_device_absent_) co_return checked;
  // The runs after the copy need the identity of what was copied.
  if (options.is_update && needs_copies(record_)) {
    CO_ASSIGN_OR_RETURN(const SourceSnapshot source,
                        co_await scan_source_tree(*job_, record_.source(), options.excluded));
    CO_ASSIGN_OR_RETURN(const auto identity, co_await identify_source(job_->get_loop(), source));
    record_.set_fingerprint(identity.fingerprint);
  }
  options.expected_identity = {record_.volume_id(), record_.fingerprint()};
  co_return {};
}

Task<Result<>> JobRun::select_files(PutOptions& options) {
  EventLoop& loop = job_->get_loop();
  auto present = co_await list_watched_files(loop, record_.source(), record_.options());
  is_device_absent_ = !present;
  CO_RETURN_IF_ERROR(present);
  CO_ASSIGN_OR_RETURN(watched_files_,
                      co_await context_.store.call_offloaded(loop, &QueueStore::retain_files,
                                                             record_.id(), *std::move(present)));
  CO_RETURN_IF_ERROR(co_await release_replaced_files());
  const std::vector<WatchedFile>& files = watched_files_;
  const auto selection = std::make_shared<PathSelection>();
  record_.set_file_count(files.size());
  record_.clear_size();
  for (const WatchedFile& file : files) {
    selection->add_path(file.path);
    record_.set_size(record_.size() + file.size);
  }
  options.selection = selection;
  if (!files.empty()) co_return {};
  co_return make_error(ErrorCode::kSourceChanged,
                       "the job's files in '{}' were changed or removed before their upload",
                       record_.source());
}

Task<Result<>> JobRun::release_replaced_files() {
  EventLoop& loop = job_->get_loop();
  auto remaining = co_await run_offloaded(
      loop, WorkKind::kBlockingIo,
      std::bind_front(omit_replaced_files, record_.source(), std::move(watched_files_)));
  CO_ASSIGN_OR_RETURN(watched_files_,
                      co_await context_.store.call_offloaded(loop, &QueueStore::retain_files,
                                                             record_.id(), std::move(remaining)));
  co_return {};
}

void JobRun::record_copies(const SourceOutcome& outcome) {
  record_.clear_copies();
  for (const LocalCopy& copy : outcome.copies) {
    QueuedJob::Copy& item = *record_.add_copies();
    item.set_path(copy.path.string());
    // The job's record outlasts the connection of a drive.
    item.set_is_verified(outcome.copied_source && !copy.error);
  }
  record_.set_is_copied(outcome.is_copied());
}

void JobRun::record_outcome(const SourceOutcome& outcome) {
  is_device_absent_ = outcome.is_device_absent;
  if (!outcome.copies.empty()) record_copies(outcome);
  if (outcome.location) {
    record_.set_link(outcome.location->link.to_text());
    record_.set_path(outcome.location->path);
  }
  if (const auto& snapshot = outcome.source.snapshot;
      snapshot && outcome.is_finished && record_.options().is_update()) {
    record_.set_size(snapshot->get_size());
    record_.set_file_count(snapshot->get_file_count());
    if (record_.watch_id() == 0) record_.set_skipped_count(snapshot->get_omissions().size());
  }
  record_.set_is_safe_to_erase(outcome.is_finished && outcome.erase_check == CheckResult::kPassed);
  if (record_.is_safe_to_erase()) {
    record_.set_has_other_card(outcome.has_other_card);
    if (outcome.has_other_card)
      record_.add_warnings(
          fmt::format("ANOTHER card was at '{}' when this job ended; the verdict does not cover it",
                      record_.source()));
    record_.set_read_unix_time_s(
        outcome.read_unix_time_s.value_or(to_unix_seconds(job_->get_loop().get_unix_time())));
  }
}

}  // namespace larkspur
