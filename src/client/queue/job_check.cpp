#include "client/queue/job_check.hpp"

#include "client/home/check_lease.hpp"
#include "client/queue/source_samples.hpp"
#include "client/source_upload/card_check.hpp"
#include "client/verify/suspend_monitor.hpp"
#include "client/verify/verdict_log.hpp"

namespace larkspur {
namespace {

using Check = QueuedJob::Check;

// The failure of a concurrent check revokes the lease of this one too.
constexpr int kMaxAttemptCount = 3;

// A job of release 0.4.0 has only the number of its omissions.
bool has_same_omissions(const QueuedJob& record, const SourceSnapshot& source) {
  QueuedJob present;
  record_omissions(present, source.get_omissions());
  return present.skipped_count() == record.skipped_count() &&
         (record.omissions().empty() ||
          std::ranges::is_permutation(present.omissions(), record.omissions()));
}

// Returns whether a sampled file has the same name and start in both jobs, at any mount point.
bool has_common_sample(const QueuedJob& left, const QueuedJob& right) {
  const auto list_keys = [](const QueuedJob& job) {
    std::vector<std::string> keys;
    for (const auto& sample : job.options().is_update() ? job.samples() : job.clip_samples())
      keys.push_back(sample.digest() + std::filesystem::path(sample.path()).filename().string());
    return keys;
  };
  const std::vector<std::string> keys = list_keys(left);
  return std::ranges::find_first_of(keys, list_keys(right)) != keys.end();
}

// Returns the files of `location` that an update has verified, or nullopt for all of them.
Task<Result<std::optional<PathSelection>>> select_verified_files(ArchiveReader& reader,
                                                                 LinkPath location,
                                                                 const QueuedJob& record) {
  const auto& hashes = record.verified_path_hashes();
  if (hashes.empty()) co_return std::nullopt;
  CO_ASSIGN_OR_RETURN(Entry root, co_await reader.open_entry(std::move(location)));
  PathSelection selection;
  for (TreeCursor cursor(reader, std::move(root));;) {
    CO_ASSIGN_OR_RETURN(const auto item, co_await cursor.read_next());
    if (!item) co_return selection;
    const EntryType type = item->entry.metadata.type;
    if (type == EntryType::kSymbolicLink ||
        std::ranges::binary_search(hashes, hash_stored_path(item->path))) {
      selection.add_path(item->path);
    } else if (type == EntryType::kDirectory) {
      cursor.skip_directory();
    }
  }
}

// One attempt. Each step that finds something sets the result, which is otherwise NOT_CHECKED.
class JobChecker {
 public:
  JobChecker(Account& account, Job& job, QueueStore& store, const QueuedJob& record)
      : job_(job),
        catalog_(account.get_catalog()),
        home_(account.get_home()),
        store_(store),
        record_(record) {}

  Task<Result<>> run_steps() {
    CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(record_.link()));
    location_ = {link, record_.path()};
    CO_ASSIGN_OR_RETURN(lease_id_, co_await acquire_check_lease(loop_, home_));
    job_.get_progress().start_phase("connecting");
    CO_RETURN_IF_ERROR(co_await catalog_.load_snapshot(job_));
    CO_ASSIGN_OR_RETURN(selection_,
                        co_await select_verified_files(job_.get_reader(), location_, record_));
    CO_ASSIGN_OR_RETURN(const ListedFiles files, co_await find_files());
    job_.get_progress().start_phase("scanning");
    CO_ASSIGN_OR_RETURN(const std::optional<SourceSnapshot> source, co_await scan_card());
    check_.set_has_card(source.has_value());
    if (source) {
      CO_RETURN_IF_ERROR(co_await check_with_card(*source));
    } else {
      CO_RETURN_IF_ERROR(co_await check_without_card(files));
    }
    const bool has_lease = co_await run_offloaded(
        loop_, WorkKind::kBlockingIo, std::bind_front(has_check_lease, home_, lease_id_));
    is_revoked_ = !has_lease;
    if (is_revoked()) {
      co_return make_error(
          ErrorCode::kBusy,
          "during the check, this home has scanned '{}', removed something or failed a "
          "verification, or the computer was suspended; check again",
          record_.source());
    }
    check_.set_result(Check::PASSED);
    check_.set_lease_id(lease_id_);
    co_return {};
  }

  bool is_revoked() const { return is_revoked_ || suspend_monitor_.has_suspended(); }
  EraseEvidence take_evidence() { return std::move(evidence_); }

  // Returns the fields of the job's record that the attempt sets.
  QueuedJob list_facts(const Result<>& result) const {
    const int64_t unix_time_s = to_unix_seconds(loop_.get_unix_time());
    QueuedJob facts;
    Check& check = *facts.mutable_last_check() = check_;
    set_end_time(check, unix_time_s);
    if (!result) *check.mutable_error() = encode_error(result.error());
    facts.set_has_other_card(has_changed_card_);
    if (!result || !check.has_card()) return facts;
    facts.set_is_safe_to_erase(true);
    facts.set_verified_unix_time_s(unix_time_s);
    facts.set_read_unix_time_s(unix_time_s);
    return facts;
  }

 private:
  template <typename... Arguments>
  Result<> report_other_card(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    check_.set_result(Check::OTHER_CARD);
    return make_error(ErrorCode::kSourceChanged, format, std::forward<Arguments>(arguments)...);
  }

  Result<> record_outcome(const CheckOutcome& outcome) {
    if (outcome.get_result() != CheckResult::kFailed) return outcome.require_passed();
    const ErrorCode code = outcome.require_passed().error().code;
    if (code == ErrorCode::kSourceChanged) check_.set_result(Check::OTHER_CARD);
    if (code == ErrorCode::kUnderReplicated) check_.set_result(Check::UNDER_REPLICATED);
    if (is_missing_chunk(code)) check_.set_result(Check::DAMAGED);
    return outcome.require_passed();
  }

  Task<Result<ListedFiles>> find_files() {
    Result<ListedFiles> files =
        co_await find_listed_files(job_.get_reader(), catalog_.get_snapshot().get_index(),
                                   location_, selection_ ? &*selection_ : nullptr);
    if (files) check_.set_listed_path(files->path);
    if (files || files.error().code != ErrorCode::kNotFound) co_return files;
    // An unreadable record may list them again.
    CO_RETURN_IF_ERROR(catalog_.get_snapshot().check_current());
    check_.set_result(Check::REMOVED);
    check_.clear_listed_path();
    co_return files;
  }

  // Returns nullopt if the path has no footage, not even excluded files.
  Task<Result<std::optional<SourceSnapshot>>> scan_card() {
    auto is_empty = [path = record_.source(), log = MountPointLog(home_.get_directory())] {
      return is_absent(path) || log.is_bare_mount_point(path);
    };
    if (co_await run_offloaded(loop_, WorkKind::kBlockingIo, std::move(is_empty)))
      co_return std::nullopt;
    const auto& excluded = record_.options().excluded();
    CO_ASSIGN_OR_RETURN(
        SourceSnapshot source,
        co_await scan_source_tree(job_, record_.source(), {excluded.begin(), excluded.end()}));
    const auto has_data = [](const Omission& omission) {
      return omission.reason != OmissionReason::kSystemDirectory &&
             omission.reason != OmissionReason::kEmptyMountPoint;
    };
    bool has_footage = source.has_user_data();
    for (const Omission& omission : source.get_omissions()) has_footage |= has_data(omission);
    if (!has_footage) co_return std::nullopt;
    co_return source;
  }

  // A scan that follows it, and so the last examination of the path, revokes the lease.
  Task<> bind_lease() {
    if (!co_await bind_check_lease(loop_, home_, lease_id_, record_.source())) lease_id_.clear();
  }

  // Returns whether `source` is the job's card, perhaps with other files. It reads only samples.
  Task<Result<bool>> is_own_card(const SourceSnapshot& source) {
    QueuedJob record = record_;
    record.mutable_samples()->MergeFrom(record_.clip_samples());
    if (!record.samples().empty()) {
      const Result<> sampled = co_await run_offloaded(loop_, WorkKind::kBlockingIo,
                                                      std::bind_front(check_samples, record));
      co_return sampled.has_value();
    }
    // A job of an earlier release has no sample of its clips.
    CO_ASSIGN_OR_RETURN(const SourceIdentity identity, co_await identify_source(loop_, source));
    co_return identity.matches({record_.volume_id(), record_.fingerprint()});
  }

  Task<Result<>> check_with_card(const SourceSnapshot& source) {
    CO_RETURN_IF_ERROR(co_await examine_copied_cards(loop_, home_, source.get_resolved_root()));
    CO_ASSIGN_OR_RETURN(const bool is_own, co_await is_own_card(source));
    if (!is_own) {
      co_return report_other_card(
          "'{}' has another card than job {} has saved; remove it or insert the job's card, and "
          "check again",
          record_.source(), record_.id());
    }
    const Result<> result = co_await compare_card(source);
    has_changed_card_ = check_.result() == Check::OTHER_CARD;
    co_return result;
  }

  Task<Result<>> compare_card(const SourceSnapshot& source) {
    const wire::UploadOptions& stored = record_.options();
    if (!stored.excluded().empty() && !has_same_omissions(record_, source)) {
      co_return report_other_card("'{}' has other excluded files than job {} has left out",
                                  record_.source(), record_.id());
    }
    const auto check_card =
        co_await prepare_card_check(loop_, source, co_await identify_source(loop_, source));
    EraseVerdict::Options options{
        .trusts_cache = stored.trusts_cache(),
        .settle_duration = job_.get_options().retry_duration.value_or(0s),
        .stores_challenges = true,
        .check_original = std::bind_front(&JobChecker::check_original, this, check_card)};
    if (stored.is_update()) {
      options.stored_names.emplace();
      for (const QueuedJob::StoredName& name : record_.stored_names())
        options.stored_names->emplace(name.path(), name.name());
    }
    EraseVerdict verdict(job_, catalog_, location_, source, std::move(options));
    CO_RETURN_IF_ERROR(record_outcome(co_await verdict.check_source(evidence_)));
    check_.set_listed_path(evidence_.listed_path);
    // The comparison of an update accepts any part of its directory, and so another job's card.
    if (source.get_file_count() == record_.file_count() && source.get_size() == record_.size() &&
        (record_.verified_path_hashes().empty() ||
         std::ranges::equal(evidence_.path_hashes, record_.verified_path_hashes()))) {
      co_return {};
    }
    co_return report_other_card("'{}' has other files than job {} has saved; add it again",
                                record_.source(), record_.id());
  }

  Task<CheckOutcome> check_original(std::function<Task<CheckOutcome>()> check_card) {
    co_await bind_lease();
    co_return co_await check_card();
  }

  Task<Result<>> check_without_card(const ListedFiles& files) {
    CO_RETURN_IF_ERROR(check_recorded_card());
    CO_RETURN_IF_ERROR(co_await check_later_jobs());
    const Duration settle_duration = job_.get_options().retry_duration.value_or(0s);
    ChunkProber prober(job_, {}, std::max(settle_duration, kMinListingSettleDuration));
    const Result<TreeProbe> probe =
        co_await probe_tree(job_, prober, files.location,
                            {.selection = files.selection ? &*files.selection : nullptr,
                             .max_file_count = 0,
                             .uses_stored_challenges = true});
    if (probe) evidence_.probe = *probe;
    if (!probe || probe->chunks.is_damaged())
      co_await record_probe_verdict(job_, catalog_, prober, files.location, probe);
    CO_RETURN_IF_ERROR(probe);
    CO_RETURN_IF_ERROR(record_outcome(CheckOutcome::from_finding(
        probe->check_replicated(job_.get_network().parameters.group_size))));

    // The catalog and the path may have changed during the probes.
    CO_RETURN_IF_ERROR(co_await confirm_catalog_entry(job_, catalog_, files.location.link));
    CO_ASSIGN_OR_RETURN(ListedFiles present, co_await find_files());
    if (present.location.link != files.location.link) {
      present.is_same_entry &= files.is_same_entry;
      CO_RETURN_IF_ERROR(
          record_outcome(co_await probe_listing(job_, prober, present, settle_duration)));
    }
    co_await bind_lease();
    CO_ASSIGN_OR_RETURN(const std::optional<SourceSnapshot> source, co_await scan_card());
    if (!source) co_return {};
    co_return report_other_card("a card was inserted at '{}' during the check; check again",
                                record_.source());
  }

  // Fails if the recorded files may not be those of the card that the user has queued.
  Result<> check_recorded_card() {
    // A job without --verify has recorded no instance of its card.
    if (!is_verified(record_) || !record_.options().should_verify()) {
      return make_error(
          ErrorCode::kNotChecked,
          "job {} has not verified its card itself; insert it at '{}', and check again",
          record_.id(), record_.source());
    }
    if (!record_.has_other_instance() && !record_.has_other_card()) return {};
    return report_other_card(
        "{}, so the check needs the card; insert it at '{}', and check again",
        record_.has_other_instance()
            ? "the card may have been exchanged for a clone between its queueing and its reading"
            : "the card has been seen with other files since it was read",
        record_.source());
  }

  // Fails if the card was added again with other files, which no job has verified.
  Task<Result<>> check_later_jobs() {
    CO_ASSIGN_OR_RETURN(const auto jobs,
                        co_await store_.call_offloaded(loop_, &QueueStore::list_added_jobs,
                                                       record_.add_unix_time_s(), INT64_MAX));
    for (const QueuedJob& later : jobs | std::views::reverse) {
      if (later.id() <= record_.id() || !has_common_sample(record_, later)) continue;
      if (later.file_count() == record_.file_count() && later.size() == record_.size() &&
          has_same_samples(record_, later)) {
        continue;
      }
      if (is_verified(later)) break;
      co_return report_other_card(
          "the card was added again with other files, as job {}, which has not verified them; "
          "insert it at '{}', and let that job finish or add it again",
          later.id(), later.source());
    }
    co_return {};
  }

  Job& job_;
  EventLoop& loop_ = job_.get_loop();
  Catalog& catalog_;
  const Home& home_;
  QueueStore& store_;
  const QueuedJob& record_;
  LinkPath location_;
  std::optional<PathSelection> selection_;
  std::string lease_id_;
  SuspendMonitor suspend_monitor_{loop_};
  bool is_revoked_ = false;
  bool has_changed_card_ = false;
  Check check_;
  EraseEvidence evidence_;
};

}  // namespace

Result<> check_job_eligible(const QueuedJob& record) {
  if (record.watch_id() != 0) {
    return make_error(ErrorCode::kNotChecked, "job {} belongs to a watch, which gives no verdict",
                      record.id());
  }
  if (record.state() == QueuedJob::SAVED) return {};
  return make_error(ErrorCode::kNotChecked, "job {} is in the state '{}', not 'saved'", record.id(),
                    get_state_name(record.state()));
}

Task<JobCheckReport> check_job(Account& account, Job& job, QueueStore& store, QueuedJob record) {
  JobCheckReport report{.record = record, .result = check_job_eligible(record)};
  if (!report.result) co_return report;

  std::optional<JobChecker> checker;
  for (int count = 0; count < kMaxAttemptCount && (!checker || checker->is_revoked()); ++count) {
    checker.emplace(account, job, store, record);
    report.result = co_await job.classify_outage(co_await checker->run_steps());
  }
  if (!report.result && !checker->is_revoked()) co_await record_failed_verification(job);
  const auto add_facts = [facts = checker->list_facts(report.result)](QueuedJob& target) {
    target.clear_last_check();
    target.MergeFrom(facts);
  };
  report.evidence = checker->take_evidence();
  add_facts(report.record);
  const Result<> stored = co_await store.call_offloaded(job.get_loop(), &QueueStore::modify_job,
                                                        record.id(), add_facts);
  if (!stored) job.log_warning("`queue list` will not show this check: {}", stored.error().message);
  co_return report;
}

}  // namespace larkspur
