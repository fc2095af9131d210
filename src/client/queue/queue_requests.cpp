#include "client/queue/queue_requests.hpp"

#include "client/home/team_files.hpp"
#include "client/queue/copy_drives.hpp"
#include "client/queue/source_instance.hpp"
#include "client/queue/source_samples.hpp"
#include "client/source_upload/card_check.hpp"
#include "client/verify/secret_search.hpp"

namespace larkspur {
namespace {

Result<> check_options(const std::string& path, const wire::UploadOptions& message) {
  PutOptions options = decode_put_options(message);
  options.paths = {path};
  const auto is_valid = [](const std::string& name) { return is_valid_name(name, kMaxNameSize); };
  if (message.project_path().starts_with('/') ||
      !std::ranges::all_of(split_path(message.project_path()), is_valid)) {
    return make_error(ErrorCode::kInvalidArgument, "the project path '{}' is not like Film/Day03",
                      message.project_path());
  }
  return check_put_options(options);
}

// Returns `options` with resolved copy directories. Blocks.
Result<wire::UploadOptions> prepare_copy_directories(const Home& home,
                                                     const std::filesystem::path& root,
                                                     const std::string& source_name,
                                                     wire::UploadOptions options) {
  CopyOptions copy_options{{}, options.name().empty() ? source_name : options.name()};
  for (std::string& directory : *options.mutable_copy_directories())
    directory = copy_options.directories.emplace_back(resolve_existing_prefix(directory)).string();
  if (!copy_options.directories.empty()) RETURN_IF_ERROR(check_copy_paths(root, copy_options));
  for (const auto& directory : copy_options.directories) record_mount_points(home, directory);
  return options;
}

}  // namespace

Result<> assign_team(const Home& home, const std::string& team, wire::UploadOptions& options) {
  if (team.empty()) return {};
  ASSIGN_OR_RETURN(const Team found, find_team(home, team));
  options.set_team(found.get_id().to_text());
  options.set_team_name(found.get_name());
  Result<> result = check_role(found.get_role(), wire::TEAM_ROLE_WRITER, "an upload");
  if (!result) result.error().message += "; `larkspur team list` fetches a new role";
  return result;
}

Task<Result<QueuedJob>> prepare_job(EventLoop& loop, Home home, std::string path,
                                    wire::UploadOptions options) {
  if (path == "-")
    co_return make_error(ErrorCode::kInvalidArgument, "the queue cannot save standard input");
  CO_RETURN_IF_ERROR(check_options(path, options));
  const PathPatterns excluded({options.excluded().begin(), options.excluded().end()});
  CO_ASSIGN_OR_RETURN(const auto snapshot, co_await SourceSnapshot::scan_tree(
                                               loop, path, excluded, home.get_directory()));
  if ((options.should_verify() || !options.copy_directories().empty()) && !snapshot.has_user_data())
    CO_RETURN_IF_ERROR(check_self_contained(snapshot));
  CO_ASSIGN_OR_RETURN(const SourceIdentity identity, co_await identify_source(loop, snapshot));
  CO_RETURN_IF_ERROR(co_await examine_copied_cards(loop, home, snapshot.get_resolved_root()));
  if (const Result<Secret> secret = home.read_secret())
    CO_RETURN_IF_ERROR(co_await check_no_recovery_kit(loop, snapshot, *secret));
  CO_ASSIGN_OR_RETURN(
      options, co_await run_offloaded(
                   loop, WorkKind::kBlockingIo,
                   std::bind_front(prepare_copy_directories, home, snapshot.get_resolved_root(),
                                   snapshot.get_name(), std::move(options))));
  QueuedJob job;
  job.set_source(snapshot.get_resolved_root().string());
  job.set_volume_id(identity.volume_id);
  if (!options.is_update()) {
    job.set_fingerprint(identity.fingerprint);
    CO_ASSIGN_OR_RETURN(*job.mutable_sample_digest(), co_await sample_each_file(loop, snapshot));
  }
  // `path` may be a symbolic link with a name of its own.
  if (options.name().empty() &&
      snapshot.get_name() != platform::get_entry_name(snapshot.get_resolved_root())) {
    options.set_name(snapshot.get_name());
  }
  *job.mutable_options() = std::move(options);
  if (job.options().should_verify())
    CO_RETURN_IF_ERROR(co_await record_instance(loop, snapshot, job));
  CO_RETURN_IF_ERROR(co_await add_samples(loop, snapshot, job));
  job = co_await run_offloaded(loop, WorkKind::kBlockingIo,
                               std::bind_front(add_copy_drives, home, job));
  job.set_add_unix_time_s(to_unix_seconds(loop.get_unix_time()));
  job.set_size(snapshot.get_size());
  job.set_file_count(snapshot.get_file_count());
  record_omissions(job, snapshot.get_omissions());
  co_return job;
}

Result<wire::Watch> prepare_watch(const Home& home, const std::string& directory,
                                  wire::UploadOptions options, Duration settle_duration) {
  RETURN_IF_ERROR(File::open(directory, FileAccess::kDirectory));
  const auto resolve_path = [](const std::filesystem::path& path) {
    return describe_failure(platform::resolve_path(path), "open", path);
  };
  ASSIGN_OR_RETURN(const auto resolved, resolve_path(directory));
  ASSIGN_OR_RETURN(const auto home_path, resolve_path(home.get_directory()));
  if (std::ranges::mismatch(resolved, home_path).in1 == resolved.end()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' contains the home, which each upload changes; watch a subdirectory",
                      directory);
  }
  options.set_is_update(true);
  RETURN_IF_ERROR(check_options(directory, options));
  for (std::string& copy_directory : *options.mutable_copy_directories())
    copy_directory = resolve_existing_prefix(copy_directory).string();
  wire::Watch watch;
  watch.set_directory(resolved.string());
  *watch.mutable_options() = std::move(options);
  watch.set_settle_duration_ms(settle_duration / 1ms);
  return watch;
}

bool matches_watch(const wire::Watch& watch, const std::string& text) {
  std::error_code error;
  const std::filesystem::path path = platform::resolve_path(text).value_or(
      std::filesystem::absolute(text, error).lexically_normal());
  return text == std::to_string(watch.id()) ||
         path / "" == std::filesystem::path(watch.directory()) / "";
}

}  // namespace larkspur
