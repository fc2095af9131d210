#include <linux/magic.h>
#include <mntent.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <fstream>
#include <set>
#include <sstream>

#include "platform/directory.hpp"
#include "system_call.hpp"

namespace larkspur::platform {
namespace {

// These are not in <linux/magic.h>.
constexpr uint32_t kLustreMagic = 0x0bd00bd0;
constexpr uint32_t kVirtualBoxShareMagic = 0x786f4256;
constexpr uint32_t kZfsMagic = 0x2fc12fc1;

struct statfs describe_file_system(const FileHandle& file) {
  struct statfs status{};
  fstatfs(get_descriptor(file), &status);
  return status;
}

bool has_type(const struct statfs& status, std::initializer_list<uint32_t> types) {
  return std::ranges::count(types, static_cast<uint32_t>(status.f_type)) > 0;
}

// /proc/self/mountinfo writes white space and backslashes as three octal digits.
std::string unescape_mount_field(std::string field) {
  for (size_t index = 0; (index = field.find('\\', index)) != std::string::npos; ++index) {
    const auto code = std::strtol(field.substr(index + 1, 3).c_str(), nullptr, 8);
    field.replace(index, 4, 1, static_cast<char>(code));
  }
  return field;
}

std::string format_device_id(uint64_t id) {
  return std::to_string(major(id)) + ":" + std::to_string(minor(id));
}

std::filesystem::path find_mount_source(uint64_t file_system_id) {
  const std::string id = format_device_id(file_system_id);
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    // The id is the third field, and the source is the second after the separator "-".
    std::istringstream fields(line);
    std::string field;
    fields >> field >> field >> field;
    if (field != id) continue;
    while (fields >> field && field != "-") continue;
    fields >> field >> field;
    return unescape_mount_field(field);
  }
  return {};
}

// Resolves only the parent of each target, because a mounted share may not answer.
std::set<std::filesystem::path> read_fstab_targets() {
  std::set<std::filesystem::path> targets;
  FILE* table = setmntent(_PATH_MNTTAB, "re");
  if (table == nullptr) return targets;
  mntent entry{};
  std::array<char, PATH_MAX> line{};
  while (getmntent_r(table, &entry, line.data(), line.size()) != nullptr) {
    const auto target = (std::filesystem::path(entry.mnt_dir) / "").parent_path();
    if (const auto parent = resolve_path(target.parent_path()); parent && target.is_absolute())
      targets.insert(*parent / target.filename());
  }
  endmntent(table);
  return targets;
}

// Returns the lower and upper directories of the overlay that has `file`.
std::vector<std::string> list_overlay_layers(const FileHandle& file) {
  // The st_dev of a file on an overlay need not be that of the mount.
  std::ifstream information("/proc/self/fdinfo/" + std::to_string(get_descriptor(file)));
  std::string mount_id;
  while (information >> mount_id && mount_id != "mnt_id:") continue;
  information >> mount_id;
  std::vector<std::string> layers;
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    if (!line.starts_with(mount_id + " ")) continue;
    std::istringstream options(line.substr(line.rfind(' ') + 1));
    for (std::string option; std::getline(options, option, ',');) {
      if (!option.starts_with("lowerdir") && !option.starts_with("upperdir")) continue;
      std::istringstream values(option.substr(option.find('=') + 1));
      for (std::string value; std::getline(values, value, ':');) {
        if (value.starts_with('/')) layers.push_back(unescape_mount_field(value));
      }
    }
  }
  return layers;
}

// Descends through overlays, FUSE drivers, partitions, mapped devices and loop devices.
struct CacheSearch {
  SystemResult<> visit_file(const FileHandle& file);
  // Skips a `path` that this process cannot see, such as a layer of its container's root.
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
  if (has_type(file_system, {OVERLAYFS_SUPER_MAGIC})) {
    for (const std::string& path : list_overlay_layers(file)) {
      if (const auto result = visit_path(path); !result) return result;
    }
    return {};
  }
  uint64_t device_id = status->file_system_id;
  if (has_type(file_system, {FUSE_SUPER_MAGIC})) {
    const std::filesystem::path source = find_mount_source(status->file_system_id);
    struct stat device{};
    const bool exists = source.is_absolute() && stat(source.c_str(), &device) == 0;
    // The source of other drivers is a server, a directory or the character device /dev/fuse.
    if (!exists || (!S_ISBLK(device.st_mode) && !S_ISREG(device.st_mode))) {
      return make_failure(std::errc::not_supported);
    }
    paths.push_back(source);
    if (S_ISREG(device.st_mode)) return visit_path(source);
    device_id = device.st_rdev;
  }
  return visit_device("/sys/dev/block/" + format_device_id(device_id));
}

SystemResult<> CacheSearch::visit_path(const std::filesystem::path& path) {
  const auto file = open_at(AT_FDCWD, path.c_str(), O_PATH);
  return file ? visit_file(*file) : SystemResult<>();
}

SystemResult<> CacheSearch::visit_device(const std::filesystem::path& sysfs_path) {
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

SystemResult<> disable_caching(const FileHandle& file) {
  if (fcntl(get_descriptor(file), F_SETFL, O_DIRECT) == 0) return {};
  // These have no device behind their cache.
  if (has_type(describe_file_system(file), {TMPFS_MAGIC, RAMFS_MAGIC})) return {};
  return make_failure(std::errc::not_supported);
}

SystemResult<> sync_durably(const FileHandle& file) {
  return check_call(fsync(get_descriptor(file)));
}

void start_writeback(const FileHandle& file, uint64_t offset, uint64_t size) {
  sync_file_range(get_descriptor(file), static_cast<off_t>(offset), static_cast<off_t>(size),
                  SYNC_FILE_RANGE_WRITE);
}

SystemResult<> track_mapped_writes(const FileHandle& file) {
  return check_call(sync_file_range(get_descriptor(file), 0, 0,
                                    SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE));
}

SystemResult<> evict_cached_pages(const FileHandle& file, uint64_t offset, uint64_t size) {
  constexpr unsigned kWriteAndWait =
      SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  const auto start = static_cast<off_t>(offset);
  const auto length = static_cast<off_t>(size);
  const int descriptor = get_descriptor(file);
  if (sync_file_range(descriptor, start, length, kWriteAndWait) != 0) return get_last_error();
  const int error_number = posix_fadvise(descriptor, start, length, POSIX_FADV_DONTNEED);
  if (error_number != 0) return make_failure(std::errc{error_number});
  return {};
}

SystemResult<std::vector<std::filesystem::path>> list_cached_devices(const FileHandle& file) {
  CacheSearch search;
  if (const auto result = search.visit_file(file); !result) return std::unexpected(result.error());
  return std::move(search.paths);
}

int rename_exclusively(int old_directory, const char* old_name, int new_directory,
                       const char* new_name) {
  return renameat2(old_directory, old_name, new_directory, new_name, RENAME_NOREPLACE);
}

bool decomposes_names(const FileHandle& /*directory*/) { return false; }

bool is_designated_mount_point(const std::filesystem::path& resolved_path) {
  static const std::set<std::filesystem::path> kFstabTargets = read_fstab_targets();
  if (kFstabTargets.contains(resolved_path)) return true;
  // The conventions are BASE/NAME and BASE/USER/NAME. On a drive that is itself mounted at or below
  // BASE, such a path is an ordinary directory.
  const std::filesystem::path parent = resolved_path.parent_path();
  for (const std::filesystem::path& base : {parent, parent.parent_path()}) {
    if (base != "/media" && base != "/mnt" && base != "/run/media") continue;
    const auto outer = get_status(base.parent_path(), FollowLink::kYes);
    const auto inner = get_status(parent, FollowLink::kYes);
    return outer && inner && outer->file_system_id == inner->file_system_id;
  }
  return false;
}

std::vector<std::filesystem::path> list_mount_points() {
  std::vector<std::filesystem::path> paths;
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    std::string field;
    std::istringstream(line) >> field >> field >> field >> field >> field;
    paths.emplace_back(unescape_mount_field(field));
  }
  return paths;
}

FileSystemTraits get_file_system_traits(const FileHandle& directory) {
  const struct statfs status = describe_file_system(directory);
  FileSystemTraits traits;
  // These drivers drop a name's trailing dots without an error.
  if (has_type(status, {MSDOS_SUPER_MAGIC, EXFAT_SUPER_MAGIC})) {
    traits.name_rules = NameRules::kWindows;
  }
  // syncfs(2) does not reach a FUSE driver or an SMB server, and on FAT and exFAT it does not flush
  // the drive's cache. On an overlay it reports no failed write.
  traits.can_sync_at_once =
      has_type(status, {EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, TMPFS_MAGIC});
  traits.has_user_space_driver = has_type(status, {FUSE_SUPER_MAGIC});
  if (status.f_blocks > 0) traits.free_size = status.f_bavail * status.f_frsize;
  // FUSE drivers invent their counts of inodes: `rclone mount` reports that none is free.
  if (status.f_files > 0 && !traits.has_user_space_driver) traits.free_inode_count = status.f_ffree;
  return traits;
}

SystemResult<> sync_file_system(const FileHandle& directory) {
  return check_call(syncfs(get_descriptor(directory)));
}

}  // namespace larkspur::platform
