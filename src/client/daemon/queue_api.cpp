// The jobs, the watches and the bandwidth limit.

#include "client/archive/writer.hpp"
#include "client/daemon/api.hpp"
#include "client/queue/queue_requests.hpp"
#include "common/protocol/payment_code.hpp"

namespace larkspur::user_daemon {
namespace {

constexpr int64_t kShownEndedJobCount = 50;

template <typename Record>
Json format_records(const std::vector<Record>& records, const auto& format_record) {
  Json items = Json::array();
  std::ranges::transform(records, std::back_inserter(items), format_record);
  return items;
}

Json format_page_job(const Home& home, int64_t unix_time_s, const QueuedJob& job) {
  Json item = format_job(job, find_safe_deadline(home, job, unix_time_s));
  item.update({{"has_exclusions", job.skipped_count() > 0 && !job.options().excluded().empty()},
               {"omissions", job.omissions()},
               {"card_id", job.fingerprint().empty() || job.has_other_instance()
                               ? Json()
                               : Json(job.volume_id() + " " + job.fingerprint() +
                                      job.sample_digest() + job.instance_id())}});
  return item;
}

Json format_account(AccountServices& services) {
  const Account& account = services.get_account();
  const Currency& currency = account.get_network().parameters.currency;
  Json rates = Json::array();
  for (const auto& [time, rate] : services.get_rate_samples()) rates.push_back({time, rate});
  return {{"id", account.get_id().to_text()},
          {"payment_code", format_payment_code(account.get_id())},
          {"currency", {{"code", currency.code}, {"unit_count", currency.unit_count}}},
          {"gateway_url", services.get_gateway_url()},
          {"rates", std::move(rates)},
          {"checks", services.get_checks().format_progress_by_job()},
          {"downloads", services.get_downloads().format_downloads()}};
}

Result<Json> read_queue_state(const std::shared_ptr<QueueStore>& store, const Home& home,
                              int64_t unix_time_s) {
  ASSIGN_OR_RETURN(const auto jobs, store->list_jobs(kShownEndedJobCount));
  ASSIGN_OR_RETURN(const auto watches, store->list_watches());
  ASSIGN_OR_RETURN(const std::string needs_kit_copy, store->read_setting(kNeedsKitCopy));
  return Json{{"jobs", format_records(jobs, std::bind_front(format_page_job, home, unix_time_s))},
              {"watches", format_records(watches, format_watch)},
              {"needs_kit_copy", !needs_kit_copy.empty()}};
}

Task<Result<Json>> get_state(ApiContext& context, const ApiArguments& /*arguments*/) {
  // A check leaves this list only after it has stored its result, so the page misses neither.
  const auto services = context.services;
  Json account = services ? format_account(**services) : Json();
  const int64_t unix_time_s = to_unix_seconds(context.loop.get_unix_time());
  CO_ASSIGN_OR_RETURN(Json state, co_await context.store.call_offloaded(
                                      context.loop, read_queue_state, context.home, unix_time_s));
  state.update({{"unix_time_s", unix_time_s},
                {"account", std::move(account)},
                {"account_error", services ? Json() : format_error(services.error())},
                {"bwlimit", context.bandwidth_limit.get_text()},
                {"is_bwlimit_fixed", context.options.bandwidth_limit.has_value()}});
  co_return state;
}

Result<wire::UploadOptions> read_upload_options(ApiContext& context,
                                                const ApiArguments& arguments) {
  RETURN_IF_ERROR(context.services);
  ASSIGN_OR_RETURN(const std::string needs_kit_copy, context.store.read_setting(kNeedsKitCopy));
  if (!needs_kit_copy.empty())
    return make_error(ErrorCode::kPermissionDenied, "save the recovery kit elsewhere first");
  wire::UploadOptions options =
      encode_put_options({.project_path = arguments.get_text("into").empty()
                                              ? std::nullopt
                                              : std::optional(arguments.get_text("into")),
                          .excluded = arguments.get_list("exclude")});
  RETURN_IF_ERROR(assign_team(context.home, arguments.get_text("team"), options));
  return options;
}

// Reads no file content, so the cost counts chunks that are already paid.
Task<Result<Json>> estimate_job(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const RequestJob request, RequestJob::create(context, arguments));
  CO_ASSIGN_OR_RETURN(const std::string path, arguments.require_text("path"));
  Job& job = *request.job;
  CO_ASSIGN_OR_RETURN(const SourceSnapshot source,
                      co_await scan_source_tree(job, path, arguments.get_list("exclude")));
  CO_RETURN_IF_ERROR(
      co_await examine_copied_cards(context.loop, context.home, source.get_resolved_root()));
  Json warnings = Json::array();
  for (const Result<>& check : {job.get_session().check_role(wire::TEAM_ROLE_WRITER, "an upload"),
                                check_self_contained(source), check_uncached(source)}) {
    if (!check) warnings.push_back(check.error().message);
  }
  const Result<CostEstimate> cost = co_await run_with_timeout(
      context.loop, *job.get_options().retry_duration,
      job.get_client().estimate_cost(estimate_max_chunk_count(source), *job.get_budget()));
  co_return Json{{"bytes", source.get_size()},
                 {"file_count", source.get_file_count()},
                 {"skipped_count", source.get_omissions().size()},
                 {"warnings", std::move(warnings)},
                 {"cost", cost ? Json(cost->expected_amount.value) : Json()},
                 {"balance", cost ? Json(cost->balance.value) : Json()},
                 {"cost_error", cost ? Json() : format_error(cost.error())}};
}

Task<Result<Json>> add_job(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const std::string path, arguments.require_text("path"));
  CO_ASSIGN_OR_RETURN(wire::UploadOptions options, read_upload_options(context, arguments));
  options.set_should_verify(true);
  options.set_trusts_cache(arguments.get_text("trusts_cache") == "true");
  for (const std::string& directory : arguments.get_list("copy_to"))
    options.add_copy_directories(directory);
  CO_ASSIGN_OR_RETURN(QueuedJob job,
                      co_await prepare_job(context.loop, context.home, path, std::move(options)));
  CO_ASSIGN_OR_RETURN(
      job, co_await context.store.call_offloaded(context.loop, &QueueStore::add_job, job));
  co_return format_job(job);
}

template <JobCommand kCommand>
Task<Result<Json>> control_job(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const int64_t id, arguments.require_integer("job_id"));
  CO_ASSIGN_OR_RETURN(const QueuedJob job, co_await context.store.call_offloaded(
                                               context.loop, &QueueStore::control_job, id, kCommand,
                                               to_unix_seconds(context.loop.get_unix_time())));
  if (kCommand != JobCommand::kResume && context.services)
    CO_RETURN_IF_ERROR(co_await wait_for_queue(context.loop, context.store));
  co_return format_job(job);
}

// The state shows the check's progress, and then its result.
Task<Result<Json>> start_check(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const int64_t id, arguments.require_integer("job_id"));
  CO_ASSIGN_OR_RETURN(const QueuedJob job, co_await context.store.call_offloaded(
                                               context.loop, &QueueStore::read_job, id));
  CO_ASSIGN_OR_RETURN(const auto services, context.services);
  CO_RETURN_IF_ERROR(services->get_checks().start_check(job));
  co_return Json::object();
}

// Returns only the jobs of the selected account.
Task<Result<Json>> list_added_jobs(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const int64_t since, arguments.require_integer("since_unix_time_s"));
  CO_ASSIGN_OR_RETURN(const int64_t until, arguments.require_integer("until_unix_time_s"));
  CO_ASSIGN_OR_RETURN(auto jobs, co_await context.store.call_offloaded(
                                     context.loop, &QueueStore::list_added_jobs, since, until));
  std::erase_if(jobs, [team = arguments.get_text("team")](const QueuedJob& job) {
    return job.options().team() != team;
  });
  const int64_t unix_time_s = to_unix_seconds(context.loop.get_unix_time());
  co_return Json{
      {"jobs", format_records(jobs, std::bind_front(format_page_job, context.home, unix_time_s))}};
}

Task<Result<Json>> add_watch(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const std::string path, arguments.require_text("path"));
  CO_RETURN_IF_ERROR(arguments.require_text("into"));
  CO_ASSIGN_OR_RETURN(const wire::UploadOptions options, read_upload_options(context, arguments));
  co_return co_await context.store.call_offloaded(
      context.loop, [=, home = context.home](const auto& store) -> Result<Json> {
        ASSIGN_OR_RETURN(auto watch, prepare_watch(home, path, options, kDefaultSettleDuration));
        ASSIGN_OR_RETURN(watch, store->add_watch(watch, std::time(nullptr)));
        return format_watch(watch);
      });
}

Task<Result<Json>> remove_watch(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const int64_t id, arguments.require_integer("watch_id"));
  CO_RETURN_IF_ERROR(co_await context.store.call_offloaded(context.loop, &QueueStore::remove_watch,
                                                           id, std::time(nullptr)));
  co_return Json::object();
}

Task<Result<Json>> set_bandwidth_limit(ApiContext& context, const ApiArguments& arguments) {
  if (context.options.bandwidth_limit.has_value())
    co_return make_error(ErrorCode::kPermissionDenied, "the daemon was started with --bwlimit");
  const std::string text(trim_text(arguments.get_text("bwlimit")));
  CO_RETURN_IF_ERROR(context.bandwidth_limit.set_text(text));
  CO_RETURN_IF_ERROR(context.store.write_setting(BandwidthLimit::kSettingName, text));
  co_return Json::object();
}

}  // namespace

ApiMethods list_queue_methods() {
  return {{"get-state", get_state},
          {"estimate-job", estimate_job},
          {"add-job", add_job},
          {"pause-job", control_job<JobCommand::kPause>},
          {"resume-job", control_job<JobCommand::kResume>},
          {"cancel-job", control_job<JobCommand::kCancel>},
          {"check-job", start_check},
          {"list-jobs", list_added_jobs},
          {"add-watch", add_watch},
          {"remove-watch", remove_watch},
          {"set-bwlimit", set_bandwidth_limit}};
}

}  // namespace larkspur::user_daemon
