#include <linux/magic.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <fstream>
#include <set>

#include "mount_table.hpp"
#include "system_call.hpp"

namespace larkspur::platform {
namespace {

// These are not in <linux/magic.h>.
constexpr uint32_t kLustreMagic = 0x0bd00bd0;
constexpr uint32_t kVirtualBoxShareMagic = 0x786f4256;
constexpr uint32_t kZfsMagic = 0x2fc12fc1;

// Returns nullopt unless the source is a block device or an image. Other sources are a server, a
// directory or the character device /dev/fuse.
std::optional<struct stat> examine_source(const Mount& mount) {
  struct stat status{};
  if (!mount.source.is_absolute() || stat(mount.source.c_str(), &status) != 0) return std::nullopt;
  return S_ISBLK(status.st_mode) || S_ISREG(status.st_mode) ? std::optional(status) : std::nullopt;
}

// Descends through overlays, FUSE drivers, partitions, mapped devices and loop devices. Whatever
// this process cannot see, such as a layer of its container's root, may have a cache.
struct CacheSearch {
  SystemResult<> visit_file(const FileHandle& file);
  SystemResult<> visit_overlay(const FileHandle& file, const FileStatus& status,
                               const Mount& mount);
  SystemResult<> visit_path(const std::filesystem::path& path);
  SystemResult<> visit_device(const std::filesystem::path& sysfs_path);

  std::vector<std::filesystem::path> paths;
  std::set<uint64_t> visited_ids;
};

SystemResult<> CacheSearch::visit_file(const FileHandle& file) {
  const SystemResult<FileStatus> status = get_status(file);
  if (!status) return std::unexpected(status.error());
  if (!visited_ids.insert(status->file_system_id).second) return {};
  struct statfs file_system{};
  if (fstatfs(get_descriptor(file), &file_system) != 0) return get_last_error();
  if (has_type(file_system,
               {NFS_SUPER_MAGIC, CIFS_SUPER_MAGIC, SMB2_SUPER_MAGIC, V9FS_MAGIC, CEPH_SUPER_MAGIC,
                AFS_FS_MAGIC, AFS_SUPER_MAGIC, kLustreMagic, kVirtualBoxShareMagic, kZfsMagic})) {
    return make_failure(std::errc::not_supported);
  }
  const Mount mount = find_mount(file).value_or(Mount());
  if (has_type(file_system, {OVERLAYFS_SUPER_MAGIC})) return visit_overlay(file, *status, mount);
  const std::optional<struct stat> source = examine_source(mount);
  if (has_type(file_system, {FUSE_SUPER_MAGIC})) {
    if (!source) return make_failure(std::errc::not_supported);
    paths.push_back(mount.source);
  }
  uint64_t device_id = status->file_system_id;
  // Btrfs and some FUSE drivers have an anonymous id although they have a device.
  if (major(device_id) == 0) {
    if (!source) return {};
    if (S_ISREG(source->st_mode)) return visit_path(mount.source);
    device_id = source->st_rdev;
  }
  return visit_device("/sys/dev/block/" + format_device_id(device_id));
}

SystemResult<> CacheSearch::visit_overlay(const FileHandle& file, const FileStatus& status,
                                          const Mount& mount) {
  const auto path = read_symbolic_link("/proc/self/fd/" + std::to_string(get_descriptor(file)));
  if (!path) return make_failure(std::errc::not_supported);
  const auto inner_path = mount.root.relative_path() /
                          std::filesystem::path(*path).lexically_relative(mount.mount_point);
  // A layer's path leads elsewhere once its drive is unmounted or another mount covers it.
  bool is_found = false;
  for (const std::filesystem::path& layer : mount.layers) {
    if (layer.is_relative()) return make_failure(std::errc::not_supported);
    if (const auto original = open_at(AT_FDCWD, (layer / inner_path).c_str(), O_PATH)) {
      const Timestamp time = get_status(*original).value_or(FileStatus()).change_time;
      is_found |= time.seconds == status.change_time.seconds &&
                  time.nanoseconds == status.change_time.nanoseconds &&
                  find_mount(*original).value_or(mount).id != mount.id;
      if (const auto result = visit_file(*original); !result) return result;
    }
    if (const auto result = visit_path(layer); !result) return result;
  }
  return is_found ? SystemResult<>() : make_failure(std::errc::not_supported);
}

SystemResult<> CacheSearch::visit_path(const std::filesystem::path& path) {
  const auto file = open_at(AT_FDCWD, path.c_str(), O_PATH);
  return file ? visit_file(*file) : make_failure(std::errc::not_supported);
}

SystemResult<> CacheSearch::visit_device(const std::filesystem::path& sysfs_path) {
  if (access(sysfs_path.c_str(), F_OK) != 0) return make_failure(std::errc::not_supported);
  if (access((sysfs_path / "partition").c_str(), F_OK) == 0) return visit_device(sysfs_path / "..");
  std::ifstream loop_file(sysfs_path / "loop/backing_file");
  if (std::string image; std::getline(loop_file, image)) {
    if (access(image.c_str(), R_OK) != 0) return make_failure(std::errc::not_supported);
    paths.emplace_back(image);
    return visit_path(image);
  }
  std::error_code error;
  for (std::filesystem::directory_iterator item(sysfs_path / "slaves", error);
       !error && item != end(item); item.increment(error)) {
    if (const auto result = visit_device(item->path()); !result) return result;
  }
  return {};
}

}  // namespace

std::optional<std::filesystem::path> find_fuse_device(const FileHandle& file) {
  const std::optional<Mount> mount = find_mount(file);
  if (!mount || !mount->type.starts_with("fuse") || !examine_source(*mount)) return std::nullopt;
  return mount->source;
}

SystemResult<std::vector<std::filesystem::path>> list_cached_devices(const FileHandle& file) {
  CacheSearch search;
  if (const auto result = search.visit_file(file); !result) return std::unexpected(result.error());
  return std::move(search.paths);
}

}  // namespace larkspur::platform
