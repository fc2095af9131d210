#include "client/app/queue_commands.hpp"

#include "client/app/check_report.hpp"
#include "client/app/put_options.hpp"
#include "client/daemon/daemon_control.hpp"
#include "client/queue/job_check.hpp"
#include "client/queue/queue_requests.hpp"
#include "client/queue/upload_queue.hpp"
#include "common/cli/options.hpp"

namespace larkspur::client_app {
namespace {

struct Arguments {
  PutOptions put;
  int64_t id = 0;
  bool lists_all = false;
  std::string watch;
  Duration settle_duration = kDefaultSettleDuration;
};

struct QueueContext {
  const CommandOptions& options;
  const Arguments& arguments;
  const Home& home;
  QueueStore& store;
  Currency currency;
  bool has_daemon = false;
};

using QueueCommand = std::function<Result<CommandOutput>(const QueueContext&)>;

Result<CommandOutput> run_queue_command(const CommandOptions& options, const Arguments& arguments,
                                        const QueueCommand& command) {
  ASSIGN_OR_RETURN(const Home home, Home::locate(options.account.home));
  ASSIGN_OR_RETURN(const NetworkConfig network, home.read_network());
  ASSIGN_OR_RETURN(const auto store, QueueStore::open(home));
  const bool has_daemon = !user_daemon::lock_daemon(home, 0s);
  ASSIGN_OR_RETURN(CommandOutput output, command({options, arguments, home, *store,
                                                  network.parameters.currency, has_daemon}));
  output.json["is_daemon_running"] = has_daemon;
  if (!has_daemon)
    output.text += "No daemon is running. `larkspur ui` or `larkspur daemon` starts one.\n";
  return output;
}

Result<wire::UploadOptions> encode_options(const QueueContext& context) {
  ASSIGN_OR_RETURN(const JobOptions limits, parse_job_options(context.options, context.currency));
  wire::UploadOptions options = encode_put_options(context.arguments.put, limits);
  RETURN_IF_ERROR(assign_team(context.home, context.options.account.team, options));
  return options;
}

std::string describe_destination(const wire::UploadOptions& options) {
  return (options.project_path().empty() ? "" : " into " + options.project_path()) +
         (options.team().empty() ? "" : " for team " + options.team_name());
}

// A job of an earlier release has none.
std::string describe_copy_time(const QueuedJob& job) {
  const int64_t unix_time_s = job.copies().empty() ? 0 : job.copies(0).verified_unix_time_s();
  return unix_time_s == 0 ? " earlier" : " at " + format_local_time(unix_time_s);
}

// Each line is a fact with its time, or the result of a check that is still valid.
std::vector<std::string> describe_verdict(const QueuedJob& job,
                                          std::optional<int64_t> safe_deadline) {
  const QueuedJob::Check& check = job.last_check();
  const std::string files =
      fmt::format("the {} that the card had at {}", format_count(job.file_count(), "file"),
                  format_local_time(job.read_unix_time_s()));
  std::vector<std::string> lines;
  if (safe_deadline) {
    lines.push_back(fmt::format(
        "SAFE TO ERASE until {}: {}, checked at {}{}", format_local_time(*safe_deadline), files,
        format_local_time(check.unix_time_s()),
        check.has_card() ? "" : " without the card; later recordings are not saved"));
  } else if (is_verified(job)) {
    lines.push_back(fmt::format("VERIFIED at {}: {}. Run `larkspur queue check {}` before erasing",
                                format_local_time(get_verified_unix_time_s(job)), files, job.id()));
  } else if (job.is_copied() && job.state() == QueuedJob::RUNNING &&
             job.progress().phase() == "rereading") {
    lines.emplace_back("Copied: pause the job to remove the card now. It is NOT SAFE TO ERASE");
  } else if (job.is_copied() && job.state() == QueuedJob::RUNNING) {
    // Only a running job watches its copies.
    lines.emplace_back("Copied: the card can be removed, but is NOT SAFE TO ERASE");
  } else if (job.is_copied() && job.state() <= QueuedJob::SAVED) {
    lines.push_back(fmt::format(
        "Copied{}, but NOT SAFE TO ERASE{}", describe_copy_time(job),
        has_ended(job.state()) ? "" : ". The upload needs the card only if its copies are gone"));
  } else if (job.options().should_verify() && has_ended(job.state())) {
    lines.emplace_back("NOT SAFE TO ERASE");
  }
  if (check.has_error()) {
    lines.push_back(fmt::format("NOT SAFE TO ERASE in the check at {}: {}",
                                format_local_time(check.unix_time_s()), check.error().message()));
  }
  return lines;
}

std::string describe_job(const QueuedJob& job, std::optional<int64_t> safe_deadline = {}) {
  std::vector lines = {fmt::format("{:>4}  {:9}  {} ({}, {}){}", job.id(),
                                   get_state_name(job.state()), job.source(),
                                   format_count(job.file_count(), "file"), format_size(job.size()),
                                   describe_destination(job.options()))};
  if (!job.clip_range().empty()) lines.push_back(job.clip_range());
  if (job.state() == QueuedJob::RUNNING) {
    const QueuedJob::Progress& progress = job.progress();
    std::string& line = lines.emplace_back(progress.phase());
    if (progress.total() > 0)
      line += fmt::format(" {}%", 100 * progress.completed() / progress.total());
    if (progress.has_remaining_s())
      line += fmt::format(", {} left", format_duration(progress.remaining_s() * 1s));
    if (progress.has_delay()) line += "; waiting: " + progress.delay().message();
  }
  std::ranges::copy(describe_verdict(job, safe_deadline), std::back_inserter(lines));
  if (job.skipped_count() > 0)
    lines.push_back("WITHOUT " + format_count(job.skipped_count(), "skipped path"));
  lines.insert(lines.end(), job.omissions().begin(), job.omissions().end());
  std::ranges::copy(list_warnings(job), std::back_inserter(lines));
  if (job.has_error()) lines.push_back(job.error().message());
  // The link of a project opens all of it.
  if (const std::string& link = job.path().empty() ? job.link() : job.own_link(); !link.empty())
    lines.push_back(link);
  std::string text;
  for (const std::string& line : lines)
    text += (text.empty() ? "" : "      ") + escape_text(line) + "\n";
  return text;
}

// Adds none of the sources unless it can scan all.
Result<CommandOutput> add_jobs(const QueueContext& context) {
  ASSIGN_OR_RETURN(const wire::UploadOptions options, encode_options(context));
  if (options.has_max_total() && context.arguments.put.paths.size() > 1) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "--max-total limits one job, but there are {} PATHs; add each with its own limit",
        context.arguments.put.paths.size());
  }
  AsioLoop loop;
  std::vector<QueuedJob> jobs;
  for (const std::string& path : context.arguments.put.paths) {
    ASSIGN_OR_RETURN(jobs.emplace_back(),
                     loop.run_task(prepare_job(loop, context.home, path, options)));
  }
  RETURN_IF_ERROR(check_put_options(context.arguments.put));
  CommandOutput output;
  Json items;
  for (QueuedJob& job : jobs) {
    ASSIGN_OR_RETURN(job, context.store.add_job(job));
    items.push_back(format_job(job));
    output.text += describe_job(job);
  }
  output.json = {{"job_id", items.front()["job_id"]}, {"jobs", items}};
  return output;
}

Result<CommandOutput> list_jobs(const QueueContext& context) {
  ASSIGN_OR_RETURN(auto jobs, context.store.list_jobs(context.arguments.lists_all
                                                          ? std::numeric_limits<int64_t>::max()
                                                          : kListedEndedJobCount));
  CommandOutput output{.json = {{"jobs", Json::array()}}, .text = jobs.empty() ? "No jobs.\n" : ""};
  for (QueuedJob& job : jobs) {
    if (!context.has_daemon && job.state() == QueuedJob::RUNNING) job.set_state(QueuedJob::QUEUED);
    const auto safe_deadline = find_safe_deadline(context.home, job, std::time(nullptr));
    output.json["jobs"].push_back(format_job(job, safe_deadline));
    output.text += describe_job(job, safe_deadline);
  }
  return output;
}

Task<Result<>> run_check(CommandContext& context, QueueStore& store, QueuedJob record) {
  CommandOutput& output = context.report.get_output();
  output.json = format_job(record);
  const JobCheckReport report = co_await check_job(context.account, context.job, store, record);
  std::optional<int64_t> safe_deadline;
  if (report.result)
    safe_deadline = report.record.last_check().unix_time_s() + kMaxSafeDuration / 1s;
  output.json = format_job(report.record, safe_deadline);
  report_evidence(report.evidence, output);
  output.json["received_bytes"] = context.account.get_received_bytes();
  output.text += describe_job(report.record, safe_deadline);
  co_return report.result;
}

// It needs no daemon, and runs under the account of the job.
Result<CommandOutput> check_queued_job(CommandOptions options, int64_t id) {
  ASSIGN_OR_RETURN(const Home home, Home::locate(options.account.home));
  RETURN_IF_ERROR(home.read_network());
  ASSIGN_OR_RETURN(const auto store, QueueStore::open(home));
  ASSIGN_OR_RETURN(const QueuedJob record, store->read_job(id));
  options.account.team = record.options().team();
  return run_command(options, Access::kAccount,
                     [&](CommandContext& context) { return run_check(context, *store, record); });
}

void wait_for_daemon(const QueueContext& context) {
  if (!context.has_daemon) return;
  AsioLoop loop;
  if (const Result<> result = loop.run_task(wait_for_queue(loop, context.store)); !result)
    spdlog::warn("{}", result.error().message);
}

Result<CommandOutput> control_job(JobCommand command, const QueueContext& context) {
  ASSIGN_OR_RETURN(const QueuedJob job,
                   context.store.control_job(context.arguments.id, command, std::time(nullptr)));
  if (command != JobCommand::kResume) wait_for_daemon(context);
  return CommandOutput{format_job(job), describe_job(job)};
}

std::string describe_watch(const wire::Watch& watch) {
  return escape_text(fmt::format("{:>4}  {}{}{}{}", watch.id(), watch.directory(),
                                 describe_destination(watch.options()),
                                 watch.has_error() ? ": " : "", watch.error().message())) +
         "\n";
}

Result<CommandOutput> add_watch(const QueueContext& context) {
  ASSIGN_OR_RETURN(const wire::UploadOptions options, encode_options(context));
  ASSIGN_OR_RETURN(wire::Watch watch, prepare_watch(context.home, context.arguments.watch, options,
                                                    context.arguments.settle_duration));
  ASSIGN_OR_RETURN(watch, context.store.add_watch(watch, std::time(nullptr)));
  return CommandOutput{format_watch(watch), describe_watch(watch)};
}

Result<CommandOutput> list_watches(const QueueContext& context) {
  ASSIGN_OR_RETURN(const auto watches, context.store.list_watches());
  CommandOutput output{.json = {{"watches", Json::array()}},
                       .text = watches.empty() ? "No watches.\n" : ""};
  for (const wire::Watch& watch : watches) {
    output.json["watches"].push_back(format_watch(watch));
    output.text += describe_watch(watch);
  }
  return output;
}

Result<CommandOutput> remove_watches(const QueueContext& context) {
  ASSIGN_OR_RETURN(const auto watches, context.store.list_watches());
  CommandOutput output;
  for (const wire::Watch& watch : watches) {
    if (!matches_watch(watch, context.arguments.watch)) continue;
    RETURN_IF_ERROR(context.store.remove_watch(watch.id(), std::time(nullptr)));
    output.json["watches"].push_back(format_watch(watch));
    output.text += "Removed" + describe_watch(watch);
  }
  wait_for_daemon(context);
  if (!output.text.empty()) return output;
  return make_error(ErrorCode::kNotFound, "'{}' is not watched; see `larkspur watch list`",
                    context.arguments.watch);
}

}  // namespace

void add_queue_commands(CommandBuilder& builder) {
  const auto arguments = std::make_shared<Arguments>();
  const auto add_action = [&](CLI::App& parent, const std::string& name,
                              const std::string& description, const std::string& example,
                              const QueueCommand& command) -> CLI::App& {
    return builder.add_action(parent, name, description, example, [&builder, arguments, command] {
      return run_queue_command(builder.get_command_options(), *arguments, command);
    });
  };

  CLI::App& queue = builder.add_group("queue", "Manage the uploads that the daemon runs", "list");
  CLI::App& add =
      add_action(queue, "add", "Add one job for each PATH, also while no daemon runs",
                 "/media/CARD_A --into Film/Day02 --copy-to /media/SSD --verify", add_jobs);
  add.add_option("PATH", arguments->put.paths, "What to save")->required();
  add_put_options(add, arguments->put);
  builder.add_spending_options(add);
  add_action(queue, "list", "List the unfinished and failed jobs, and the last 100 others", "",
             list_jobs)
      .add_flag("--all", arguments->lists_all, "List every job");
  CLI::App& check = builder.add_action(
      queue, "check", "Check now whether the card of a saved job is safe to erase", "3",
      [&builder, arguments] {
        return check_queued_job(builder.get_command_options(), arguments->id);
      });
  add_integer_option(check, "JOB_ID", arguments->id, "From `queue list`")->required();
  builder.add_transfer_options(check);
  for (const auto& [name, description, command] :
       {std::tuple("pause", "Stop a job, and let the others run", JobCommand::kPause),
        std::tuple("resume", "Continue a paused job, or retry a failed one", JobCommand::kResume),
        std::tuple("cancel", "End a job; its paid chunks stay paid", JobCommand::kCancel)}) {
    CLI::App& action =
        add_action(queue, name, description, "3", std::bind_front(control_job, command));
    add_integer_option(action, "JOB_ID", arguments->id, "From `queue list`")->required();
  }

  CLI::App& watch =
      builder.add_group("watch", "Manage the directories that the daemon saves", "list");
  CLI::App& add_directory =
      add_action(watch, "add", "Save each new file of a directory once it has stopped changing",
                 "~/Ingest --into Film", add_watch);
  add_directory.add_option("DIR", arguments->watch, "The directory")->required();
  add_destination_options(add_directory, arguments->put);
  add_directory.get_option("--into")->required();
  add_duration_option(add_directory, "--settle", arguments->settle_duration,
                      "How long a file must stay unchanged (default: 15s)");
  builder.add_spending_options(add_directory);
  add_action(watch, "list", "List the watched directories", "", list_watches);
  add_action(watch, "remove", "Stop watching a directory, and cancel its unfinished job",
             "~/Ingest", remove_watches)
      .add_option("WATCH", arguments->watch, "The directory, or its id in `watch list`")
      ->required();
}

}  // namespace larkspur::client_app
