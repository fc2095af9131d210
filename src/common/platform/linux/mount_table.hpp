#pragma once

#include <sys/statfs.h>

#include <optional>

#include "common/platform/file.hpp"

namespace larkspur::platform {

// A line of /proc/self/mountinfo.
struct Mount {
  std::string id;
  std::filesystem::path root;  // The directory of the file system that is at `mount_point`.
  std::filesystem::path mount_point;
  std::string type;
  std::filesystem::path source;
  // Of an overlay, as the process that mounted it has spelled them.
  std::vector<std::filesystem::path> layers;
};

// Returns nullopt if the mount is detached, or outside the root directory of this process.
std::optional<Mount> find_mount(const FileHandle& file);
std::string format_device_id(uint64_t id);

struct statfs describe_file_system(const FileHandle& file);
bool has_type(const struct statfs& status, std::initializer_list<uint32_t> types);

}  // namespace larkspur::platform
