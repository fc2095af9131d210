#pragma once

#include <filesystem>

namespace larkspur {

// The directories on which a scan has seen a drive mounted. An unmount leaves no trace in the
// directory or in the system, so only this log tells a hand-made mount point from a camera's empty
// directory. Paths are resolved. The methods block.
class MountPointLog {
 public:
  // With an empty `home`, the log stays empty.
  explicit MountPointLog(const std::filesystem::path& home = {})
      : directory_(home.empty() ? home : home / "mount-points") {}

  // Logs a failure as a warning.
  void add_path(const std::filesystem::path& path) const;
  bool contains(const std::filesystem::path& path) const;

 private:
  std::filesystem::path get_entry_path(const std::filesystem::path& path) const;

  std::filesystem::path directory_;
};

}  // namespace larkspur
