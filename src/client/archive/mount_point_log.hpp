#pragma once

#include <filesystem>
#include <optional>

#include "common/core/result.hpp"
#include "common/platform/mount_configuration.hpp"

namespace larkspur {

// Returns the absolute `path`, without symbolic links in the part that exists.
std::filesystem::path resolve_existing_prefix(const std::filesystem::path& path);

// The directories on which a command has seen a drive mounted. An unmount leaves no trace in the
// directory or in the system, so only this log tells a hand-made mount point from a camera's empty
// directory. Paths are resolved. The methods block. An instance serves one scan or check, because
// it reads the system's configuration only once.
class MountPointLog {
 public:
  // With an empty `home`, the log stays empty.
  explicit MountPointLog(const std::filesystem::path& home = {})
      : directory_(home.empty() ? home : home / "mount-points") {}

  // Both log a failure as a warning. The second adds the mount points at and above `path`.
  void add_path(const std::filesystem::path& path) const;
  void add_drives(const std::filesystem::path& path) const;

  // Returns whether the log, the system's configuration, a convention or its attributes reserve
  // `directory` for a drive.
  bool is_mount_point(const std::filesystem::path& directory) const;
  // The same for the log and the administrator's configuration, which no entry disproves.
  bool is_declared_mount_point(const std::filesystem::path& directory) const;

  // What the entries of a directory show if only a convention or its attributes reserve it.
  enum class Entries { kShowOrdinaryDirectory, kShowNothing };
  // Returns kNotFound if `path`, which need be neither resolved nor present, is at or below the
  // mount point of an absent drive.
  Result<> check_drive_present(const std::filesystem::path& path,
                               Entries entries = Entries::kShowOrdinaryDirectory) const;
  // Returns whether that holds, and `path` has none of the user's files, or has mode 0.
  bool is_bare_mount_point(const std::filesystem::path& path) const;
  // For a `path` that is about to be written: the same, and then add_drives.
  Result<> check_and_add_drive(const std::filesystem::path& path) const;

 private:
  bool contains(const std::filesystem::path& path) const;
  std::filesystem::path get_entry_path(const std::filesystem::path& path) const;
  const platform::MountConfiguration& get_configuration() const;

  std::filesystem::path directory_;
  mutable std::optional<platform::MountConfiguration> configuration_;
};

}  // namespace larkspur
