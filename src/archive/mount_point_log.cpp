#include "archive/mount_point_log.hpp"

#include <spdlog/spdlog.h>

#include "core/file.hpp"
#include "core/hash.hpp"
#include "core/utf8.hpp"

namespace larkspur {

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

}  // namespace larkspur
