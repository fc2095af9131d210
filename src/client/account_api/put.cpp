#include "client/account_api/put.hpp"

#include "client/account_api/account.hpp"
#include "client/account_api/source_preparation.hpp"
#include "client/archive/graft.hpp"
#include "client/source_upload/card_check.hpp"
#include "client/source_upload/project_replay.hpp"
#include "client/source_upload/upload_plan.hpp"
#include "common/core/scope_exit.hpp"
#include "common/platform/process.hpp"

namespace larkspur {
namespace {

// The members that were not needed for a chunk's receipts may still be receiving it.
constexpr Duration kNewUploadSettleDuration = 60s;
constexpr Duration kOwnLinkTimeout = 5s;

UpdateSummary summarize_update(const Source& source, const StoredNames& names) {
  const uint64_t file_count = source.snapshot->get_file_count();
  const uint64_t added_count = source.additions ? source.additions->get_file_count() : file_count;
  // The plan fails unless it has compared each other file of the snapshot.
  UpdateSummary summary{added_count, file_count - added_count};
  for (const auto& [path, name] : names) summary.renamed_paths[path] = get_stored_path(names, path);
  summary.stored_names = names;
  return summary;
}

std::vector<uint64_t> list_card_fingerprints(const SourceOutcome& item) {
  if (!item.copied_source) return item.source.snapshot->list_sorted_fingerprints();
  std::vector<uint64_t> fingerprints;
  std::ranges::transform(item.copied_source->get_record().entries, std::back_inserter(fingerprints),
                         &SourceEntry::fingerprint);
  std::ranges::sort(fingerprints);
  return fingerprints;
}

// A source passes only when the command ends, so a step that has passed changes nothing.
Result<> record_check(SourceOutcome& item, const CheckOutcome& outcome) {
  if (!outcome.has_passed()) item.erase_check = outcome.get_result();
  return outcome.require_passed();
}

class PutRun {
 public:
  PutRun(Job& job, Catalog& catalog, PutOptions options, std::vector<SourceOutcome>& sources)
      : job_(job), catalog_(catalog), options_(std::move(options)), sources_(sources) {}

  Task<Result<>> run_steps() {
    // All sources are scanned first, so that a user sees their faults before leaving for the night.
    job_.get_progress().start_phase("scanning");
    for (std::string& directory : options_.copy_directories)
      directory = (co_await resolve_offloaded(job_.get_loop(), directory)).string();
    std::vector<SourceOutcome> further_items;
    for (SourceOutcome& item : sources_)
      record_failure(item, co_await open_source(job_, options_, item, further_items));
    std::ranges::move(further_items, std::back_inserter(sources_));
    for (SourceOutcome& item : sources_) {
      if (!item.has_failed())
        record_failure(item, co_await make_local_copies(job_, options_, item));
    }
    if (!std::ranges::all_of(sources_, &SourceOutcome::has_failed))
      CO_RETURN_IF_ERROR(co_await job_.classify_outage(co_await save_sources()));
    for (SourceOutcome& item : sources_) co_await close_source(item);

    const auto failed = std::ranges::find_if(sources_, &SourceOutcome::has_failed);
    if (failed == sources_.end()) co_return {};
    const Error& error = *failed->error;
    if (sources_.size() == 1) co_return std::unexpected(error);
    co_return make_error(error.code, "{} of {} sources failed, the first because: {}",
                         std::ranges::count_if(sources_, &SourceOutcome::has_failed),
                         sources_.size(), error.message);
  }

 private:
  void log_warning(const SourceOutcome& item, const Error& error) {
    job_.log_warning("{}: {}", item.argument, error.message);
  }

  void record_failure(SourceOutcome& item, const Result<>& result) {
    if (result) return;
    item.error = result.error();
    if (sources_.size() > 1) log_warning(item, result.error());
  }

  Task<> close_source(SourceOutcome& item) {
    if (!item.has_failed()) {
      if (const Result<> result = co_await finish_local_copies(job_, options_, item); !result)
        log_warning(item, result.error());
    } else if (!item.is_device_absent) {
      std::ignore = co_await refresh_local_copies(job_, item);
      item.is_device_absent = co_await is_device_absent(job_, options_, item);
    }
  }

  // An answer of the nodes shows that the network file is right, so the command then waits through
  // an outage of the ledger.
  Task<> connect_to_nodes() {
    if (co_await job_.get_client().connect_to_nodes()) job_.get_retry_policy().record_success();
  }

  // So does any answer of the ledger, even the refusal of one that lacks its log replicas. It must
  // be known before the first attempt of another call fails.
  Task<> connect_to_ledger() {
    const auto beacon = co_await job_.get_session().get_ledger().call(wire::GetBeaconRequest(), 8s);
    if (beacon || beacon.error().is_answer) job_.record_ledger_answer();
  }

  Task<Result<>> save_sources() {
    if (options_.acquire_upload_turn) {
      job_.get_progress().start_phase("queued");
      upload_turn_ = co_await options_.acquire_upload_turn();
      sources_.back().source.on_input_ended = [this] { upload_turn_.reset(); };
    }
    job_.enable_offline_wait();
    job_.set_restore_mode(RestoreMode::kRetry);
    auto connection = connect_to_nodes();
    connection.start();
    job_.get_progress().start_phase("connecting");
    TaskScope beacon_call(job_.get_loop());
    beacon_call.spawn(connect_to_ledger());
    beacon_call.spawn(job_.get_client().prefetch_beacon());
    CO_RETURN_IF_ERROR(co_await catalog_.load_snapshot(job_));
    if (!options_.is_dry_run)
      CO_RETURN_IF_ERROR(job_.get_session().check_role(wire::TEAM_ROLE_WRITER, "an upload"));
    UploadDestination destination(job_, catalog_, options_.project_path, options_.project_id,
                                  !options_.name.empty());
    CO_RETURN_IF_ERROR(co_await check_project(destination));
    for (SourceOutcome& item : sources_) item.project_id = destination.get_project_id();
    if (options_.is_dry_run) job_.set_restore_mode(RestoreMode::kCheckPayment);
    // All sources are saved before any is verified, so that a wait for copies delays no upload.
    CO_RETURN_IF_ERROR(co_await run_step("reading", &PutRun::save_source, destination));
    upload_turn_.reset();
    if (!options_.should_verify) co_return {};
    // A cancellation also ends their probes.
    const ScopeExit release_verdicts([&] { verdicts_.clear(); });
    CO_RETURN_IF_ERROR(co_await run_step("verifying", &PutRun::verify_source, destination));
    co_return co_await confirm_verdicts();
  }

  Task<Result<>> confirm_uploads() {
    for (const bool is_holder_round : {true, false}) {
      for (auto& [item, verdict] : verdicts_) {
        if (item->has_failed() || (is_holder_round && item == verdicts_.rbegin()->first) ||
            verdicts_.size() == 1) {
          continue;
        }
        Task<CheckOutcome> check =
            is_holder_round ? verdict.confirm_holders(item->evidence) : verdict.confirm_catalog();
        const Result<> result = record_check(*item, co_await std::move(check));
        record_failure(*item, result);
        if (!result && is_outage(result.error().code)) co_return result;
      }
    }
    co_return {};
  }

  Task<> confirm_contents() {
    for (auto& [item, verdict] : verdicts_) {
      if (sources_.size() > 1 && !item->has_failed())
        record_failure(*item, record_check(*item, co_await verdict.confirm_content()));
    }
  }

  // A part of the project's manifest that is lost may be one that these sources have produced.
  Task<Result<>> check_project(UploadDestination& destination) {
    const Result<> result = co_await destination.check_project();
    if (result || !is_missing_chunk(result.error().code)) co_return result;
    for (const SourceOutcome& item : sources_) {
      if (item.has_failed()) continue;
      CO_RETURN_IF_ERROR(co_await replay_addition(job_, catalog_.get_snapshot().get_index(),
                                                  item.source, *options_.project_path));
    }
    co_return co_await destination.check_project();
  }

  // All verdicts are printed at the end, which may be hours after the first was reached.
  Task<Result<>> confirm_verdicts() {
    const UnixTime start_unix_time = job_.get_loop().get_unix_time();
    co_await confirm_contents();
    const UnixTime read_unix_time = job_.get_loop().get_unix_time();
    CO_RETURN_IF_ERROR(co_await confirm_uploads());
    // After an outage, another read makes the verdicts more recent.
    if (job_.get_loop().get_unix_time() - read_unix_time > read_unix_time - start_unix_time)
      co_await confirm_contents();
    for (auto& [item, verdict] : verdicts_) {
      if (item->has_failed()) continue;
      if (sources_.size() > 1)
        record_failure(*item, record_check(*item, co_await verdict.confirm_unchanged()));
      item->is_finished = !item->has_failed();
      if (item->is_finished) item->erase_check = CheckResult::kPassed;
    }
    co_return {};
  }

  // Runs `step` for each source that has not failed. Fails only in an outage.
  Task<Result<>> run_step(std::string_view verb,
                          Task<Result<>> (PutRun::*step)(SourceOutcome&, UploadDestination&),
                          UploadDestination& destination) {
    for (SourceOutcome& item : sources_) {
      if (item.has_failed()) continue;
      if (sources_.size() > 1) {
        job_.log_notice("{} source {} of {}: '{}'", verb, &item - sources_.data() + 1,
                        sources_.size(), item.argument);
      }
      const Result<> result =
          co_await job_.classify_outage(co_await (this->*step)(item, destination));
      record_failure(item, result);
      if (!result && is_outage(result.error().code)) co_return result;
      if (!result && is_temporary(result.error().code) && job_.get_retry_policy().is_exhausted())
        co_return result;
    }
    co_return {};
  }

  UploadDestination& select_destination(const SourceOutcome& item, UploadDestination& parent) {
    if (!item.source.additions) return parent;
    return updates_.emplace(&item, parent.select_update_directory(item.source.name)).first->second;
  }

  Task<Result<>> save_source(SourceOutcome& item, UploadDestination& parent) {
    UploadDestination& destination = select_destination(item, parent);
    CO_RETURN_IF_ERROR(co_await plan_upload(job_, item.source, destination));
    if (options_.is_dry_run) {
      CO_ASSIGN_OR_RETURN(item.estimate, co_await estimate_upload(job_, item.source, destination));
    } else {
      const uint64_t revision = catalog_.get_snapshot().get_index().get_last_revision();
      CO_ASSIGN_OR_RETURN(item.location,
                          co_await upload_source(job_, item.source, destination, item.upload));
      item.project_id = destination.get_project_id();
      co_await find_own_link(item);
      if (item.source.snapshot) item.saved_fingerprints = list_card_fingerprints(item);
      const CatalogSnapshot snapshot = catalog_.get_snapshot();
      const CatalogIndex& index = snapshot.get_index();
      const auto first = index.get_first_entries().find(item.location->link.to_text());
      if (first != index.get_first_entries().end() && first->second.revision() > revision &&
          item.upload->paid_chunk_count > 0) {
        added_sources_.insert(&item);
      }
    }
    if (destination.is_update())
      item.update = summarize_update(item.source, destination.get_stored_names());
    CO_RETURN_IF_ERROR(co_await examine_local_copies(job_, item));
    item.is_finished = !options_.should_verify;
    co_return {};
  }

  // The source is saved, so a slow read only costs its link in the report.
  Task<> find_own_link(SourceOutcome& item) {
    item.own_link.reset();
    if (item.location->path.empty()) co_return;
    const Result<Entry> entry = co_await run_with_timeout(
        job_.get_loop(), kOwnLinkTimeout, job_.get_reader().open_entry(*item.location));
    if (entry) item.own_link = Link{entry->record};
  }

  Task<Result<>> verify_source(SourceOutcome& item, UploadDestination& destination) {
    if (options_.prepare_later_checks) co_await options_.prepare_later_checks();
    const Duration retry_duration = job_.get_options().retry_duration.value_or(0s);
    EraseVerdict::Options options{
        .trusts_cache = options_.trusts_cache,
        .settle_duration = std::max(kNewUploadSettleDuration, retry_duration),
        .is_reported_later = &item != &sources_.back(),
        .stores_challenges = options_.prepare_later_checks != nullptr,
        .check_original = std::bind_front(&PutRun::check_original, this, std::ref(item))};
    if (item.copied_source) {
      options.reread_original =
          std::bind_front(&CopiedSource::reread_card, item.copied_source, std::ref(job_));
    } else {
      options.check_original = co_await prepare_card_check(job_.get_loop(), *item.source.snapshot,
                                                           *item.source.identity);
    }
    if (const auto update = updates_.find(&item); update != updates_.end()) {
      options.stored_names = update->second.get_stored_names();
    } else if (options_.project_path) {
      options.on_compared =
          std::bind_front(&PutRun::label_copy, this, std::ref(item), std::ref(destination));
    }
    const auto [verdict, is_new] = verdicts_.try_emplace(&item, job_, catalog_, *item.location,
                                                         *item.source.snapshot, options);
    co_return record_check(item, co_await verdict->second.check_source(item.evidence));
  }

  Task<CheckOutcome> check_original(SourceOutcome& item) {
    CO_RETURN_IF_ERROR(co_await refresh_local_copies(job_, item));
    co_return co_await item.copied_source->check_original(job_, item.has_other_card);
  }

  // A copy that differs from its source stays in the project, because it may be the last that a
  // dying card gives. It loses the card's name only if this run has added it: an earlier copy may
  // have been verified, and its source have decayed since.
  Task<LinkPath> label_copy(SourceOutcome& item, UploadDestination& destination,
                            CheckResult comparison) {
    const LinkPath old_location = *item.location;
    if (comparison == CheckResult::kNotChecked) co_return old_location;
    const bool is_equal = comparison == CheckResult::kPassed;
    if (is_equal ? !old_location.path.contains(kUnverifiedLabel) ||
                       (!options_.trusts_cache && !check_uncached(*item.source.snapshot))
                 : !added_sources_.contains(&item) ||
                       catalog_.get_snapshot().get_index().was_safe_to_erase(
                           old_location.link.to_text(), old_location.path)) {
      co_return old_location;
    }
    const Result<LinkPath> location = co_await label_project_copy(
        job_, item.source, destination, old_location, is_equal, item.relabeling);
    if (!location) {
      log_warning(
          item, {location.error().code, fmt::format("the {} copy keeps the path '{}': {}",
                                                    is_equal ? "verified" : "doubtful",
                                                    old_location.path, location.error().message)});
      co_return old_location;
    }
    // The command reports the link of its last source as that of the project.
    for (SourceOutcome& other : sources_) {
      if (other.location && other.location->path == old_location.path) other.location = *location;
      if (other.location) other.location->link = location->link;
    }
    item.label = comparison;
    co_await find_own_link(item);
    co_return *location;
  }

  Job& job_;
  Catalog& catalog_;
  PutOptions options_;
  std::vector<SourceOutcome>& sources_;
  std::set<const SourceOutcome*> added_sources_;  // Their copies were not in the catalog before.
  std::map<const SourceOutcome*, UploadDestination> updates_;
  std::map<SourceOutcome*, EraseVerdict> verdicts_;
  std::shared_ptr<void> upload_turn_;
};

}  // namespace

Result<> check_put_options(const PutOptions& options) {
  const bool has_stream = std::ranges::count(options.paths, "-") > 0;
  if (options.paths.empty() || (has_stream && !options.stream && options.command_line.empty())) {
    return make_error(ErrorCode::kInvalidArgument, "there is neither a path nor a stream to save");
  }
  if (has_stream && options.should_verify) {
    return make_error(ErrorCode::kInvalidArgument, "--verify cannot reread standard input");
  }
  if (has_stream && (options.is_update || !options.copy_directories.empty())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--update and --copy-to need a file or directory");
  }
  if (options.copy_directories.size() > kMaxLocalCopyCount ||
      std::ranges::count(options.copy_directories, "") > 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--copy-to takes at most {} directories, and no empty path",
                      kMaxLocalCopyCount);
  }
  if ((options.stream_size || options.accepts_unchecked_stream) && !has_stream) {
    return make_error(ErrorCode::kInvalidArgument, "--size and --unchecked-stdin need the PATH -");
  }
  if (options.paths.size() > 1 && (has_stream || !options.name.empty())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--name and the PATH - need a single PATH, but there are {}",
                      options.paths.size());
  }
  if (has_stream && options.command_line.empty() && !options.stream_size && !options.is_dry_run &&
      !options.accepts_unchecked_stream &&
      !platform::is_regular_file(options.stream->get_handle())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "standard input is no regular file, and a pipe ends alike whether its writer "
                      "has finished or failed; use --stdin-from-command or --size, or "
                      "--unchecked-stdin if you check the writer's status yourself");
  }
  return {};
}

bool is_outage(ErrorCode code) {
  return code == ErrorCode::kNetworkUnreachable || code == ErrorCode::kLedgerUnavailable;
}

wire::UploadOptions encode_put_options(const PutOptions& options, const JobOptions& limits) {
  wire::UploadOptions message;
  message.set_name(options.name);
  message.set_project_path(options.project_path.value_or(""));
  message.mutable_excluded()->Assign(options.excluded.begin(), options.excluded.end());
  message.set_should_verify(options.should_verify);
  message.set_trusts_cache(options.trusts_cache);
  if (const auto limit = limits.max_price) message.set_max_price(limit->value);
  if (const auto limit = limits.max_total) message.set_max_total(limit->value);
  message.mutable_copy_directories()->Assign(options.copy_directories.begin(),
                                             options.copy_directories.end());
  message.set_is_update(options.is_update);
  return message;
}

PutOptions decode_put_options(const wire::UploadOptions& message) {
  PutOptions options{
      .name = message.name(),
      .excluded = {message.excluded().begin(), message.excluded().end()},
      .should_verify = message.should_verify(),
      .trusts_cache = message.trusts_cache(),
      .copy_directories = {message.copy_directories().begin(), message.copy_directories().end()},
      .is_update = message.is_update()};
  if (!message.project_path().empty()) options.project_path = message.project_path();
  return options;
}

Task<PutOutcome> Account::put_sources(Job& job, PutOptions options) {
  PutOutcome outcome{.result = check_put_options(options)};
  if (!outcome.result) co_return outcome;
  for (const std::string& path : options.paths) outcome.sources.push_back({.argument = path});
  PutRun run(job, get_catalog(), std::move(options), outcome.sources);
  outcome.result = co_await job.run_cancellable(run.run_steps());
  for (SourceOutcome& item : outcome.sources) {
    item.source.on_input_ended = {};
    std::ignore = check_local_copies(item);
  }
  co_return outcome;
}

}  // namespace larkspur
