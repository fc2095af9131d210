#include "client/archive/mount_point_log.hpp"

#include <spdlog/spdlog.h>

#include "client/archive/system_files.hpp"
#include "common/core/file.hpp"
#include "common/core/hash.hpp"
#include "common/core/utf8.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxDanglingLinkCount = 8;

fs::path resolve_prefix(const fs::path& path, int remaining_link_count) {
  if (const auto resolved = platform::resolve_path(path)) return *resolved;
  std::error_code ignored;
  fs::path absolute = (fs::absolute(path, ignored).lexically_normal() / "").parent_path();
  if (!absolute.has_relative_path()) return absolute;
  const fs::path parent = resolve_prefix(absolute.parent_path(), remaining_link_count);
  // The target of a link may be a mount point that has vanished with its drive.
  const auto target = platform::read_symbolic_link(absolute);
  if (target && remaining_link_count > 0)
    return resolve_prefix(parent / *target, remaining_link_count - 1);
  return parent / absolute.filename();
}

bool has_user_entries(const fs::path& path) {
  const auto directory = platform::open_file(path, FileAccess::kDirectory);
  if (!directory) {
    // This user may be allowed to enter a directory, but not to list it.
    const auto status = platform::get_status(path, platform::FollowLink::kNo);
    return status && (status->mode & 0777) != 0;
  }
  const auto names = platform::list_names(*directory);
  return !names || !std::ranges::all_of(*names, is_system_name);
}

}  // namespace

fs::path resolve_existing_prefix(const fs::path& path) {
  return resolve_prefix(path, kMaxDanglingLinkCount);
}

// One file for each path needs no lock among the commands of a home.
std::filesystem::path MountPointLog::get_entry_path(const std::filesystem::path& path) const {
  return directory_ / compute_sha256({path.string()}).to_hex();
}

void MountPointLog::add_path(const std::filesystem::path& path) const {
  if (directory_.empty() || contains(path)) return;
  Result<> result = ensure_directory(directory_);
  if (result) result = write_file(get_entry_path(path), path.string() + "\n", Overwrite::kYes);
  if (!result) {
    spdlog::warn("{}", escape_text(fmt::format("cannot record '{}' as a mount point: {}",
                                               path.string(), result.error().message)));
  }
}

bool MountPointLog::contains(const std::filesystem::path& path) const {
  return !directory_.empty() &&
         platform::get_status(get_entry_path(path), platform::FollowLink::kNo);
}

void MountPointLog::add_drives(const fs::path& path) const {
  for (const fs::path& mount_point : platform::list_mount_points()) {
    if (std::ranges::mismatch(mount_point, path).in1 == mount_point.end()) add_path(mount_point);
  }
}

const platform::MountConfiguration& MountPointLog::get_configuration() const {
  if (!configuration_) configuration_ = platform::read_mount_configuration();
  return *configuration_;
}

bool MountPointLog::is_mount_point(const fs::path& directory) const {
  return is_declared_mount_point(directory) ||
         get_configuration().vendor_targets.contains(directory) ||
         platform::is_designated_mount_point(directory);
}

bool MountPointLog::is_declared_mount_point(const fs::path& directory) const {
  return get_configuration().administrator_targets.contains(directory) || contains(directory);
}

Result<> MountPointLog::check_drive_present(const fs::path& path, Entries entries) const {
  fs::path directory = resolve_existing_prefix(path);
  const std::vector<fs::path> mounted = platform::list_mount_points();
  for (; directory.has_relative_path() && std::ranges::count(mounted, directory) == 0;
       directory = directory.parent_path()) {
    if (!is_mount_point(directory)) continue;
    // Any program may have left an entry in a bare mount point.
    std::string remedy = "mount it first";
    if (contains(directory) && !get_configuration().administrator_targets.contains(directory)) {
      remedy += fmt::format(", or delete '{}' if no drive belongs there any more",
                            get_entry_path(directory).string());
    } else if (!is_declared_mount_point(directory) && entries == Entries::kShowOrdinaryDirectory) {
      if (has_user_entries(directory)) continue;
      remedy += ", or create a file in that directory if no drive belongs there";
    }
    return make_error(ErrorCode::kNotFound,
                      "'{}' is on no mounted drive: '{}' is a mount point without its drive; {}",
                      path.string(), directory.string(), remedy);
  }
  return {};
}

bool MountPointLog::is_bare_mount_point(const fs::path& path) const {
  return !check_drive_present(path) && !has_user_entries(resolve_existing_prefix(path));
}

Result<> MountPointLog::check_and_add_drive(const fs::path& path) const {
  RETURN_IF_ERROR(check_drive_present(path));
  add_drives(resolve_existing_prefix(path));
  return {};
}

}  // namespace larkspur
