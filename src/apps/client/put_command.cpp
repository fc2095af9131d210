#include "apps/client/put_command.hpp"

#include <spdlog/spdlog.h>

#include "apps/client/put_report.hpp"
#include "archive/graft.hpp"
#include "core/scope_exit.hpp"
#include "core/utf8.hpp"
#include "session/path_output.hpp"
#include "upload/project_replay.hpp"
#include "verify/erase_verdict.hpp"

namespace larkspur::client_app {
namespace {

// The members that were not needed for a chunk's receipts may still be receiving it.
constexpr Duration kNewUploadSettleDuration = 60s;

Result<> check_options(const PutOptions& options) {
  const bool has_stream = std::ranges::count(options.paths, "-") > 0;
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

bool is_input_regular_file() {
  const auto status = File::open_standard_input().get_status();
  return status && status->type == platform::FileType::kRegular;
}

wire::UploadOptions encode_options(const Session& session, const PutOptions& options) {
  wire::UploadOptions message;
  message.set_name(options.name);
  message.set_project_path(options.project_path.value_or(""));
  message.mutable_excluded()->Assign(options.excluded.begin(), options.excluded.end());
  message.set_should_verify(options.should_verify);
  message.set_trusts_cache(options.trusts_cache);
  if (options.stream_size) message.set_stream_size(*options.stream_size);
  if (const auto limit = session.get_max_price()) message.set_max_price(limit->value);
  if (const auto limit = session.get_max_total()) message.set_max_total(limit->value);
  return message;
}

// A job passes only when the command ends, so a step that has passed changes nothing.
Result<> record_check(PutJob& job, const CheckOutcome& outcome) {
  if (!outcome.has_passed()) job.erase_check = outcome.get_result();
  return outcome.require_passed();
}

class PutCommand {
 public:
  PutCommand(Session& session, const PutOptions& options) : session_(session), options_(options) {
    for (const std::string& path : options.paths) jobs_.push_back({.argument = path});
  }

  Task<Result<>> run_jobs() {
    // An interrupted command also reports what it has saved and spent.
    const ScopeExit report([&] { report_jobs(session_, options_, jobs_); });
    // All sources are scanned first, so that a user sees their faults before leaving for the night.
    session_.get_progress().start_phase("scanning");
    for (PutJob& job : jobs_) record_failure(job, co_await scan_source(job));
    if (!std::ranges::all_of(jobs_, &PutJob::has_failed))
      CO_RETURN_IF_ERROR(co_await session_.classify_outage(co_await save_sources()));

    const auto failed = std::ranges::find_if(jobs_, &PutJob::has_failed);
    if (failed == jobs_.end()) co_return {};
    const Error& error = *failed->output.error;
    if (jobs_.size() == 1) co_return std::unexpected(error);
    co_return make_error(error.code, "{} of {} sources failed, the first because: {}",
                         std::ranges::count_if(jobs_, &PutJob::has_failed), jobs_.size(),
                         error.message);
  }

 private:
  void log_warning(const PutJob& job, const Error& error) {
    session_.get_progress().clear_line();
    spdlog::warn("{}", escape_text(job.argument + ": " + error.message));
  }

  void record_failure(PutJob& job, const Result<>& result) {
    if (result) return;
    job.output.error = result.error();
    if (jobs_.size() > 1) log_warning(job, result.error());
  }

  Task<Result<>> scan_source(PutJob& job) {
    Source& source = job.source = {.path = job.argument,
                                   .name = options_.name.empty() ? "stdin" : options_.name};
    source.stream_size = options_.stream_size;
    source.options = encode_options(session_, options_);
    source.command_line = options_.command_line;
    if (job.argument == "-") co_return {};
    CO_ASSIGN_OR_RETURN(source.snapshot,
                        co_await scan_source_tree(session_, job.argument, options_.excluded));
    source.path = source.snapshot->get_resolved_root().string();
    if (options_.name.empty()) source.name = source.snapshot->get_name();
    report_source(*source.snapshot, job.output);
    if (const Result<> uncached = check_uncached(*source.snapshot);
        !uncached && options_.should_verify && !options_.trusts_cache) {
      log_warning(job, uncached.error());
    }

    const Result<> self_contained = check_self_contained(*source.snapshot);
    if (self_contained) co_return {};
    if (!source.snapshot->has_user_data()) {
      // A path with an unfinished upload had data before, so its card has been removed.
      CO_ASSIGN_OR_RETURN(const auto unfinished,
                          co_await list_unfinished_uploads(session_.get_state()));
      if (options_.should_verify ||
          std::ranges::count(unfinished, source.path, &UnfinishedUpload::source) > 0) {
        co_return self_contained;
      }
    }
    log_warning(job, self_contained.error());
    co_return {};
  }

  // An answer of the nodes shows that the network file is right, so the command then waits through
  // an outage of the ledger.
  Task<> connect_to_nodes() {
    if (co_await session_.get_client().connect_to_nodes())
      session_.get_retry_policy().record_success();
  }

  Task<> connect_to_ledger() {
    std::ignore = co_await session_.call_ledger(wire::GetBeaconRequest());
  }

  Task<Result<>> save_sources() {
    session_.enable_offline_wait();
    auto connection = connect_to_nodes();
    connection.start();
    session_.get_progress().start_phase("connecting");
    // A ledger answers this without its database. That first success makes the other calls wait
    // through a database failover instead of failing.
    TaskScope beacon_call(session_.get_loop());
    beacon_call.spawn(connect_to_ledger());
    beacon_call.spawn(session_.get_client().prefetch_beacon());
    CO_ASSIGN_OR_RETURN(Catalog catalog, co_await Catalog::open_synchronized(session_));
    UploadDestination destination(session_, catalog, options_.project_path, !options_.name.empty());
    CO_RETURN_IF_ERROR(co_await check_project(destination));
    // All sources are saved before any is verified, so that a wait for copies delays no upload.
    CO_RETURN_IF_ERROR(co_await run_step("reading", &PutCommand::save_job, destination));
    if (!options_.should_verify) co_return {};
    // The verdicts refer to `catalog`.
    const ScopeExit release_verdicts([&] { verdicts_.clear(); });
    CO_RETURN_IF_ERROR(co_await run_step("verifying", &PutCommand::verify_job, destination));
    co_return co_await confirm_verdicts();
  }

  // A part of the project's manifest that is lost may be one that these sources have produced.
  Task<Result<>> check_project(UploadDestination& destination) {
    const Result<> result = co_await destination.check_project();
    if (result || !is_missing_chunk(result.error().code)) co_return result;
    for (const PutJob& job : jobs_) {
      if (job.has_failed()) continue;
      CO_RETURN_IF_ERROR(co_await replay_addition(session_, destination.get_catalog().get_index(),
                                                  job.source, *options_.project_path));
    }
    co_return co_await destination.check_project();
  }

  // All verdicts are printed at the end, which may be hours after the first was reached.
  Task<Result<>> confirm_verdicts() {
    for (auto& [job, verdict] : verdicts_) {
      if (job->has_failed() || job == verdicts_.rbegin()->first) continue;
      const Result<> result = record_check(*job, co_await verdict.confirm_holders(job->output));
      record_failure(*job, result);
      if (!result && is_outage(result.error().code)) co_return result;
    }
    for (auto& [job, verdict] : verdicts_) {
      if (job->has_failed()) continue;
      if (verdicts_.size() > 1)
        record_failure(*job, record_check(*job, co_await verdict.confirm_unchanged()));
      job->is_finished = !job->has_failed();
      if (job->is_finished) job->erase_check = CheckResult::kPassed;
    }
    co_return {};
  }

  // Runs `step` for each job that has not failed. Fails only in an outage.
  Task<Result<>> run_step(std::string_view verb,
                          Task<Result<>> (PutCommand::*step)(PutJob&, UploadDestination&),
                          UploadDestination& destination) {
    for (PutJob& job : jobs_) {
      if (job.has_failed()) continue;
      if (jobs_.size() > 1) {
        session_.get_progress().clear_line();
        spdlog::info("{} source {} of {}: '{}'", verb, &job - jobs_.data() + 1, jobs_.size(),
                     escape_text(job.argument));
      }
      const Result<> result =
          co_await session_.classify_outage(co_await (this->*step)(job, destination));
      record_failure(job, result);
      if (!result && is_outage(result.error().code)) co_return result;
    }
    co_return {};
  }

  Task<Result<>> save_job(PutJob& job, UploadDestination& destination) {
    if (options_.is_dry_run) {
      CO_RETURN_IF_ERROR(co_await estimate_upload(session_, job.source, destination, job.output));
    } else {
      const CatalogIndex& index = destination.get_catalog().get_index();
      const uint64_t revision = index.get_last_revision();
      CO_ASSIGN_OR_RETURN(job.location,
                          co_await upload_source(session_, job.source, destination, job.output));
      const auto first = index.get_first_entries().find(job.location->link.to_text());
      if (first != index.get_first_entries().end() && first->second.revision() > revision &&
          job.output.json.value("paid_chunk_count", 0) > 0) {
        added_jobs_.insert(&job);
      }
    }
    if (job.argument == "-" && options_.command_line.empty() && !options_.stream_size &&
        !options_.is_dry_run && !is_input_regular_file()) {
      session_.get_progress().clear_line();
      spdlog::warn(
          "standard input ended after {} bytes, which are saved; a pipe does not tell whether "
          "its writer had finished, so check that program's status, or use --stdin-from-command or "
          "--size",
          job.output.json.value("bytes", uint64_t{0}));
    }
    job.is_finished = !options_.should_verify;
    co_return {};
  }

  Task<Result<>> verify_job(PutJob& job, UploadDestination& destination) {
    const Duration retry_duration = session_.get_options().retry_duration.value_or(0s);
    EraseVerdict::Options options{
        .trusts_cache = options_.trusts_cache,
        .settle_duration = std::max(kNewUploadSettleDuration, retry_duration),
        .is_reported_later = &job != &jobs_.back()};
    if (options_.project_path) {
      options.on_compared =
          std::bind_front(&PutCommand::label_copy, this, std::ref(job), std::ref(destination));
    }
    const auto [verdict, is_new] = verdicts_.try_emplace(
        &job, session_, destination.get_catalog(), *job.location, *job.source.snapshot, options);
    co_return record_check(job, co_await verdict->second.check_source(job.output));
  }

  // A copy that differs from its source stays in the project, because it may be the last that a
  // dying card gives. It loses the card's name only if this run has added it: an earlier copy may
  // have been verified, and its source have decayed since.
  Task<LinkPath> label_copy(PutJob& job, UploadDestination& destination, CheckResult comparison) {
    const LinkPath old_location = *job.location;
    if (comparison == CheckResult::kNotChecked) co_return old_location;
    const bool is_equal = comparison == CheckResult::kPassed;
    const CatalogIndex& index = destination.get_catalog().get_index();
    if (is_equal ? !old_location.path.contains(kUnverifiedLabel) ||
                       (!options_.trusts_cache && !check_uncached(*job.source.snapshot))
                 : !added_jobs_.contains(&job) ||
                       index.was_safe_to_erase(old_location.link.to_text(), old_location.path)) {
      co_return old_location;
    }
    const Result<LinkPath> location = co_await label_project_copy(
        session_, job.source, destination, old_location, is_equal, job.output);
    if (!location) {
      log_warning(
          job, {location.error().code, fmt::format("the {} copy keeps the path '{}': {}",
                                                   is_equal ? "verified" : "doubtful",
                                                   old_location.path, location.error().message)});
      co_return old_location;
    }
    // The command reports the link of its last source as that of the project.
    for (PutJob& other : jobs_) {
      if (other.location && other.location->path == old_location.path) other.location = *location;
      if (other.location) other.location->link = location->link;
    }
    job.output.json["link"] = location->link.to_text();
    set_name_member(job.output.json, "path", location->path);
    job.output.text += fmt::format("The project keeps this {} copy as '{}', and has the link\n{}\n",
                                   is_equal ? "verified" : "doubtful", escape_text(location->path),
                                   location->link.to_text());
    co_return *location;
  }

  Session& session_;
  const PutOptions& options_;
  std::vector<PutJob> jobs_;
  std::set<const PutJob*> added_jobs_;  // Their copies were not in the catalog before.
  std::map<PutJob*, EraseVerdict> verdicts_;
};

}  // namespace

Task<Result<>> run_put(Session& session, PutOptions options) {
  if (options.runs_command) options.command_line = std::exchange(options.paths, {"-"});
  CO_RETURN_IF_ERROR(check_options(options));
  PutCommand command(session, options);
  co_return co_await command.run_jobs();
}

}  // namespace larkspur::client_app
