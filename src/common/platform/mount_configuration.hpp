#pragma once

#include <filesystem>
#include <set>

namespace larkspur::platform {

// The directories on which the system is configured to mount a file system. Their parents are
// resolved.
struct MountConfiguration {
  std::set<std::filesystem::path> administrator_targets;
  // Of the units that come with the system. These may be disabled, as that of /tmp often is.
  std::set<std::filesystem::path> vendor_targets;
};

// Reads the present configuration. Only Linux has one. Blocks.
MountConfiguration read_mount_configuration();

}  // namespace larkspur::platform
