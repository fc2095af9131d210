#include "sdk/put.hpp"

#include "archive/graft.hpp"
#include "core/scope_exit.hpp"
#include "sdk/account.hpp"
#include "upload/project_replay.hpp"

namespace larkspur {
namespace {

// The members that were not needed for a chunk's receipts may still be receiving it.
constexpr Duration kNewUploadSettleDuration = 60s;
// Small enough that an attempt with one more clip is not taken for one with system metadata.
constexpr uint64_t kMaxMetadataSizeChange = 64 * kKiB;

Result<> check_options(const PutOptions& options) {
  const bool has_stream = std::ranges::count(options.paths, "-") > 0;
  if (options.paths.empty() || (has_stream && !options.stream && options.command_line.empty())) {
    return make_error(ErrorCode::kInvalidArgument, "there is neither a path nor a stream to save");
  }
  if (has_stream && options.should_verify) {
    return make_error(ErrorCode::kInvalidArgument, "--verify cannot reread standard input");
  }
  if (options.stream_size && !has_stream) {
    return make_error(ErrorCode::kInvalidArgument, "--size needs the PATH -");
  }
  if (options.paths.size() > 1 && (has_stream || !options.name.empty())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--name and the PATH - need a single PATH, but there are {}",
                      options.paths.size());
  }
  return {};
}

// Returns whether every later source would wait for the same error.
bool is_outage(ErrorCode code) {
  return code == ErrorCode::kNetworkUnreachable || code == ErrorCode::kLedgerUnavailable;
}

bool is_regular_file(const File& file) {
  const auto status = file.get_status();
  return status && status->type == platform::FileType::kRegular;
}

wire::UploadOptions encode_options(const Job& job, const PutOptions& options) {
  wire::UploadOptions message;
  message.set_name(options.name);
  message.set_project_path(options.project_path.value_or(""));
  message.mutable_excluded()->Assign(options.excluded.begin(), options.excluded.end());
  message.set_should_verify(options.should_verify);
  message.set_trusts_cache(options.trusts_cache);
  if (const auto limit = job.get_options().max_price) message.set_max_price(limit->value);
  if (const auto limit = job.get_options().max_total) message.set_max_total(limit->value);
  return message;
}

// Returns whether `upload` has begun to save `source` with its system metadata, as releases up to
// 0.3.0 did. The system may have changed some of it since.
bool includes_system_metadata(const UnfinishedUpload& upload, const SourceSnapshot& source) {
  uint64_t metadata_size = 0;
  for (const Omission& item : source.get_findings().system_metadata) metadata_size += item.size;
  const uint64_t total_size = source.get_size() + metadata_size;
  return upload.source == source.get_resolved_root().string() &&
         std::max(upload.size, total_size) - std::min(upload.size, total_size) <
             std::min(metadata_size / 2, kMaxMetadataSizeChange);
}

// A source passes only when the command ends, so a step that has passed changes nothing.
Result<> record_check(SourceOutcome& item, const CheckOutcome& outcome) {
  if (!outcome.has_passed()) item.erase_check = outcome.get_result();
  return outcome.require_passed();
}

class PutRun {
 public:
  PutRun(Job& job, Catalog& catalog, const PutOptions& options, std::vector<SourceOutcome>& sources)
      : job_(job), catalog_(catalog), options_(options), sources_(sources) {}

  Task<Result<>> run_steps() {
    // All sources are scanned first, so that a user sees their faults before leaving for the night.
    job_.get_progress().start_phase("scanning");
    for (SourceOutcome& item : sources_) record_failure(item, co_await scan_source(item));
    if (!std::ranges::all_of(sources_, &SourceOutcome::has_failed))
      CO_RETURN_IF_ERROR(co_await job_.classify_outage(co_await save_sources()));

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

  Task<Result<>> scan_source(SourceOutcome& item) {
    Source& source = item.source = {.path = item.argument,
                                    .name = options_.name.empty() ? "stdin" : options_.name};
    source.stream_size = options_.stream_size;
    source.options = encode_options(job_, options_);
    source.stream = options_.stream;
    source.command_line = options_.command_line;
    if (item.argument == "-") co_return {};
    CO_ASSIGN_OR_RETURN(source.snapshot,
                        co_await scan_source_tree(job_, item.argument, options_.excluded));
    CO_ASSIGN_OR_RETURN(const auto unfinished, co_await list_unfinished_uploads(job_.get_state()));
    // An omitted file would shift the packs that are already paid.
    if (std::ranges::any_of(unfinished, [&](const UnfinishedUpload& upload) {
          return includes_system_metadata(upload, *source.snapshot);
        })) {
      CO_ASSIGN_OR_RETURN(
          source.snapshot,
          co_await scan_source_tree(job_, item.argument, options_.excluded, MetadataPolicy::kKeep));
    }
    source.path = source.snapshot->get_resolved_root().string();
    if (options_.name.empty()) source.name = source.snapshot->get_name();
    if (const Result<> uncached = check_uncached(*source.snapshot);
        !uncached && options_.should_verify && !options_.trusts_cache) {
      log_warning(item, uncached.error());
    }

    const Result<> self_contained = check_self_contained(*source.snapshot);
    if (self_contained) co_return {};
    if (!source.snapshot->has_user_data()) {
      // A path with an unfinished upload had data before, so its card has been removed.
      if (options_.should_verify ||
          std::ranges::count(unfinished, source.path, &UnfinishedUpload::source) > 0) {
        co_return self_contained;
      }
    }
    log_warning(item, self_contained.error());
    co_return {};
  }

  // An answer of the nodes shows that the network file is right, so the command then waits through
  // an outage of the ledger.
  Task<> connect_to_nodes() {
    if (co_await job_.get_client().connect_to_nodes()) job_.get_retry_policy().record_success();
  }

  Task<> connect_to_ledger() { std::ignore = co_await job_.call_ledger(wire::GetBeaconRequest()); }

  Task<Result<>> save_sources() {
    job_.enable_offline_wait();
    auto connection = connect_to_nodes();
    connection.start();
    job_.get_progress().start_phase("connecting");
    // A ledger answers this without its database. That first success makes the other calls wait
    // through a database failover instead of failing.
    TaskScope beacon_call(job_.get_loop());
    beacon_call.spawn(connect_to_ledger());
    beacon_call.spawn(job_.get_client().prefetch_beacon());
    CO_RETURN_IF_ERROR(co_await catalog_.synchronize(job_));
    UploadDestination destination(job_, catalog_, options_.project_path, !options_.name.empty());
    CO_RETURN_IF_ERROR(co_await check_project(destination));
    // All sources are saved before any is verified, so that a wait for copies delays no upload.
    CO_RETURN_IF_ERROR(co_await run_step("reading", &PutRun::save_source, destination));
    if (!options_.should_verify) co_return {};
    // A cancellation also ends their probes.
    const ScopeExit release_verdicts([&] { verdicts_.clear(); });
    CO_RETURN_IF_ERROR(co_await run_step("verifying", &PutRun::verify_source, destination));
    co_return co_await confirm_verdicts();
  }

  // A part of the project's manifest that is lost may be one that these sources have produced.
  Task<Result<>> check_project(UploadDestination& destination) {
    const Result<> result = co_await destination.check_project();
    if (result || !is_missing_chunk(result.error().code)) co_return result;
    for (const SourceOutcome& item : sources_) {
      if (item.has_failed()) continue;
      CO_RETURN_IF_ERROR(co_await replay_addition(job_, catalog_.get_index(), item.source,
                                                  *options_.project_path));
    }
    co_return co_await destination.check_project();
  }

  // All verdicts are printed at the end, which may be hours after the first was reached.
  Task<Result<>> confirm_verdicts() {
    for (auto& [item, verdict] : verdicts_) {
      if (item->has_failed() || item == verdicts_.rbegin()->first) continue;
      const Result<> result = record_check(*item, co_await verdict.confirm_holders(item->evidence));
      record_failure(*item, result);
      if (!result && is_outage(result.error().code)) co_return result;
    }
    for (auto& [item, verdict] : verdicts_) {
      if (item->has_failed()) continue;
      if (verdicts_.size() > 1)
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
    }
    co_return {};
  }

  Task<Result<>> save_source(SourceOutcome& item, UploadDestination& destination) {
    if (options_.is_dry_run) {
      CO_ASSIGN_OR_RETURN(item.estimate, co_await estimate_upload(job_, item.source, destination));
    } else {
      const CatalogIndex& index = catalog_.get_index();
      const uint64_t revision = index.get_last_revision();
      CO_ASSIGN_OR_RETURN(item.location,
                          co_await upload_source(job_, item.source, destination, item.upload));
      const auto first = index.get_first_entries().find(item.location->link.to_text());
      if (first != index.get_first_entries().end() && first->second.revision() > revision &&
          item.upload->paid_chunk_count > 0) {
        added_sources_.insert(&item);
      }
    }
    if (item.argument == "-" && options_.command_line.empty() && !options_.stream_size &&
        !options_.is_dry_run && !is_regular_file(*options_.stream)) {
      job_.log_warning(
          "standard input ended after {} bytes, which are saved; a pipe does not tell whether "
          "its writer had finished, so check that program's status, or use --stdin-from-command or "
          "--size",
          item.upload->saved_size);
    }
    item.is_finished = !options_.should_verify;
    co_return {};
  }

  Task<Result<>> verify_source(SourceOutcome& item, UploadDestination& destination) {
    const Duration retry_duration = job_.get_options().retry_duration.value_or(0s);
    EraseVerdict::Options options{
        .trusts_cache = options_.trusts_cache,
        .settle_duration = std::max(kNewUploadSettleDuration, retry_duration),
        .is_reported_later = &item != &sources_.back()};
    if (options_.project_path) {
      options.on_compared =
          std::bind_front(&PutRun::label_copy, this, std::ref(item), std::ref(destination));
    }
    const auto [verdict, is_new] = verdicts_.try_emplace(&item, job_, catalog_, *item.location,
                                                         *item.source.snapshot, options);
    co_return record_check(item, co_await verdict->second.check_source(item.evidence));
  }

  // A copy that differs from its source stays in the project, because it may be the last that a
  // dying card gives. It loses the card's name only if this run has added it: an earlier copy may
  // have been verified, and its source have decayed since.
  Task<LinkPath> label_copy(SourceOutcome& item, UploadDestination& destination,
                            CheckResult comparison) {
    const LinkPath old_location = *item.location;
    if (comparison == CheckResult::kNotChecked) co_return old_location;
    const bool is_equal = comparison == CheckResult::kPassed;
    const CatalogIndex& index = catalog_.get_index();
    if (is_equal ? !old_location.path.contains(kUnverifiedLabel) ||
                       (!options_.trusts_cache && !check_uncached(*item.source.snapshot))
                 : !added_sources_.contains(&item) ||
                       index.was_safe_to_erase(old_location.link.to_text(), old_location.path)) {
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
    co_return *location;
  }

  Job& job_;
  Catalog& catalog_;
  const PutOptions& options_;
  std::vector<SourceOutcome>& sources_;
  std::set<const SourceOutcome*> added_sources_;  // Their copies were not in the catalog before.
  std::map<SourceOutcome*, EraseVerdict> verdicts_;
};

}  // namespace

Task<PutOutcome> Account::put_sources(Job& job, PutOptions options) {
  PutOutcome outcome{.result = check_options(options)};
  if (!outcome.result) co_return outcome;
  for (const std::string& path : options.paths) outcome.sources.push_back({.argument = path});
  PutRun run(job, get_catalog(), options, outcome.sources);
  outcome.result = co_await job.run_cancellable(run.run_steps());
  co_return outcome;
}

}  // namespace larkspur
