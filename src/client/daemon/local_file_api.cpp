// The mounted drives and the directories of this computer, for the picker.

#include "client/daemon/api.hpp"
#include "common/platform/desktop.hpp"

namespace larkspur::user_daemon {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxListedCount = 2000;

Json format_path(const std::string& name, const fs::path& path) {
  return {{"name", name},
          {"path", path.string()},
          {"encoded_path", http::encode_percent(path.string())}};
}

// Opens no drive, because a share may hang.
Result<Json> read_drives() {
  const std::vector<fs::path> mount_points = platform::list_mount_points();
  Json drives = Json::array();
  for (const fs::path& path : std::set(mount_points.begin(), mount_points.end())) {
    if (platform::is_drive_mount_point(path))
      drives.push_back(format_path(platform::get_entry_name(path), path));
  }
  return Json{{"drives", std::move(drives)}};
}

Result<Json> read_directory(const fs::path& requested_path, bool includes_files) {
  const fs::path given = requested_path.empty() ? platform::get_user_directory() : requested_path;
  ASSIGN_OR_RETURN(const fs::path path,
                   describe_failure(platform::resolve_path(given), "open", given));
  const auto is_directory = [](const fs::path& entry_path) {
    const auto status = platform::get_status(entry_path, platform::FollowLink::kYes);
    return status && status->type == platform::FileType::kDirectory;
  };
  Json result = format_path(platform::get_entry_name(path), path);
  result["is_directory"] = is_directory(path);
  if (result["is_directory"] == false) return result;
  ASSIGN_OR_RETURN(const File directory, File::open(path, FileAccess::kDirectory));
  ASSIGN_OR_RETURN(auto names,
                   describe_failure(platform::list_names(directory.get_handle()), "list", path));
  std::ranges::sort(names);
  Json entries = Json::array();
  for (const std::string& name : names) {
    if (name.starts_with('.') || entries.size() == kMaxListedCount) continue;
    const bool is_subdirectory = is_directory(path / name);
    if (is_subdirectory || includes_files)
      entries.emplace_back(format_path(name, path / name))["is_directory"] = is_subdirectory;
  }
  result.update({{"parent", format_path("..", path.parent_path())},
                 {"is_truncated", entries.size() == kMaxListedCount}});
  result["entries"] = std::move(entries);
  return result;
}

Task<Result<Json>> list_drives(ApiContext& context, const ApiArguments& /*arguments*/) {
  return run_offloaded(context.loop, WorkKind::kBlockingIo, read_drives);
}

Task<Result<Json>> list_directory(ApiContext& context, const ApiArguments& arguments) {
  return run_offloaded(context.loop, WorkKind::kBlockingIo,
                       std::bind_front(read_directory, arguments.get_text("path"),
                                       arguments.get_text("includes_files") == "true"));
}

}  // namespace

ApiMethods list_local_file_methods() {
  return {{"list-drives", list_drives}, {"list-directory", list_directory}};
}

}  // namespace larkspur::user_daemon
