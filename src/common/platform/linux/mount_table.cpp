#include "mount_table.hpp"

#include <linux/magic.h>
#include <mntent.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <climits>
#include <fstream>
#include <regex>
#include <set>
#include <sstream>

#include "common/platform/directory.hpp"
#include "common/platform/mount_configuration.hpp"
#include "common/platform/process.hpp"
#include "common/platform/share.hpp"
#include "system_call.hpp"

namespace larkspur::platform {
namespace {

// /proc/self/mountinfo writes white space and backslashes as three octal digits.
std::string unescape_mount_field(std::string field) {
  for (size_t index = 0; (index = field.find('\\', index)) != std::string::npos; ++index) {
    const auto code = std::strtol(field.substr(index + 1, 3).c_str(), nullptr, 8);
    field.replace(index, 4, 1, static_cast<char>(code));
  }
  return field;
}

std::vector<std::filesystem::path> parse_layers(const std::string& text) {
  std::vector<std::filesystem::path> layers;
  std::istringstream options(text);
  for (std::string option; std::getline(options, option, ',');) {
    const std::string name = option.substr(0, option.find_first_of("+="));
    if (name != "lowerdir" && name != "upperdir" && name != "datadir") continue;
    std::istringstream values(option.substr(option.find('=') + 1));
    for (std::string value; std::getline(values, value, ':');) {
      if (!value.empty()) layers.emplace_back(unescape_mount_field(value));
    }
  }
  return layers;
}

std::vector<Mount> read_mounts() {
  std::vector<Mount> mounts;
  std::ifstream table("/proc/self/mountinfo");
  for (std::string line; std::getline(table, line);) {
    std::vector<std::string> fields;
    std::istringstream stream(line);
    for (std::string field; std::getline(stream, field, ' ');) fields.push_back(field);
    mounts.push_back({.id = fields.at(0),
                      .root = unescape_mount_field(fields.at(3)),
                      .mount_point = unescape_mount_field(fields.at(4)),
                      .type = fields[fields.size() - 3],
                      .source = unescape_mount_field(fields[fields.size() - 2]),
                      .layers = parse_layers(fields.back())});
  }
  return mounts;
}

std::vector<std::filesystem::path> read_fstab_targets() {
  std::vector<std::filesystem::path> targets;
  FILE* table = setmntent(_PATH_MNTTAB, "re");
  if (table == nullptr) return targets;
  mntent entry{};
  std::array<char, PATH_MAX> line{};
  while (getmntent_r(table, &entry, line.data(), line.size()) != nullptr) {
    targets.emplace_back(entry.mnt_dir);
  }
  endmntent(table);
  return targets;
}

std::vector<std::filesystem::path> read_mount_unit_targets(
    std::initializer_list<const char*> directories) {
  const std::regex setting(R"(\s*Where\s*=\s*(.*\S)\s*)");
  std::vector<std::filesystem::path> targets;
  for (const char* directory : directories) {
    std::error_code error;
    for (std::filesystem::directory_iterator item(directory, error); !error && item != end(item);
         item.increment(error)) {
      if (item->path().extension() != ".mount") continue;
      std::ifstream unit(item->path());
      for (std::string line; std::getline(unit, line);) {
        if (std::smatch match; std::regex_match(line, match, setting))
          targets.emplace_back(match.str(1));
      }
    }
  }
  return targets;
}

// Resolves only the parent of each target, because a mounted share may not answer.
std::set<std::filesystem::path> resolve_targets(const std::vector<std::filesystem::path>& paths) {
  std::set<std::filesystem::path> targets;
  for (const std::filesystem::path& path : paths) {
    const auto target = (path / "").parent_path();
    if (target.is_absolute())
      targets.insert(resolve_path(target.parent_path()).value_or(target.parent_path()) /
                     target.filename());
  }
  return targets;
}

// `chattr +i` and `chmod 0` keep programs from writing below an absent drive, and `sudo mkdir`
// leaves a directory of root in one of a user. A camera does none of these.
bool has_mount_point_attributes(const std::filesystem::path& path) {
  struct statx directory{};
  struct statx parent{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_MODE | STATX_UID, &directory) != 0 ||
      statx(AT_FDCWD, path.parent_path().c_str(), 0, STATX_MODE | STATX_UID, &parent) != 0) {
    return false;
  }
  return (directory.stx_attributes & ~parent.stx_attributes & STATX_ATTR_IMMUTABLE) != 0 ||
         ((directory.stx_mode & 0777) == 0 && (parent.stx_mode & 0777) != 0) ||
         (directory.stx_uid == 0 && parent.stx_uid != 0);
}

std::optional<std::string> read_disk_sequence(const Mount& mount) {
  if (!mount.source.is_absolute()) return std::nullopt;
  std::error_code error;
  const std::filesystem::path device =
      "/sys/class/block" / std::filesystem::canonical(mount.source, error).filename();
  // A partition has the sequence number of its disk.
  for (const char* name : {"diskseq", "../diskseq"}) {
    if (std::string sequence; std::ifstream(device / name) >> sequence) return sequence;
  }
  return std::nullopt;
}

// std::filesystem::equivalent is false for any two devices.
std::optional<dev_t> find_block_device(const std::filesystem::path& path) {
  struct stat status{};
  if (!path.is_absolute() || stat(path.c_str(), &status) != 0 || !S_ISBLK(status.st_mode))
    return std::nullopt;
  return status.st_rdev;
}

// Unlike Mount::id, it is not reused until the system restarts. It needs Linux 6.8.
std::optional<uint64_t> get_unique_mount_id(const FileHandle& file) {
  constexpr unsigned kUniqueMountIdMask = 0x4000;  // STATX_MNT_ID_UNIQUE, which older headers lack.
  struct statx status{};
  if (statx(get_descriptor(file), "", AT_EMPTY_PATH, kUniqueMountIdMask, &status) != 0 ||
      (status.stx_mask & kUniqueMountIdMask) == 0) {
    return std::nullopt;
  }
  return status.stx_mnt_id;
}

}  // namespace

std::optional<Mount> find_mount(const FileHandle& file) {
  // On an overlay and on Btrfs, the st_dev of a file need not be that of its mount.
  std::ifstream information("/proc/self/fdinfo/" + std::to_string(get_descriptor(file)));
  std::string id;
  while (information >> id && id != "mnt_id:") continue;
  information >> id;
  const std::vector<Mount> mounts = read_mounts();
  const auto mount = std::ranges::find(mounts, id, &Mount::id);
  return mount == mounts.end() ? std::nullopt : std::optional(*mount);
}

std::string format_device_id(uint64_t id) {
  return std::to_string(major(id)) + ":" + std::to_string(minor(id));
}

struct statfs describe_file_system(const FileHandle& file) {
  struct statfs status{};
  fstatfs(get_descriptor(file), &status);
  return status;
}

bool has_type(const struct statfs& status, std::initializer_list<uint32_t> types) {
  return std::ranges::count(types, static_cast<uint32_t>(status.f_type)) > 0;
}

MountConfiguration read_mount_configuration() {
  MountConfiguration configuration{
      resolve_targets(read_fstab_targets()),
      resolve_targets(read_mount_unit_targets({"/usr/lib/systemd/system"}))};
  configuration.administrator_targets.merge(resolve_targets(read_mount_unit_targets(
      {"/etc/systemd/system", "/run/systemd/system", "/run/systemd/transient"})));
  return configuration;
}

bool is_designated_mount_point(const std::filesystem::path& resolved_path) {
  if (has_mount_point_attributes(resolved_path)) return true;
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
  std::ranges::transform(read_mounts(), std::back_inserter(paths), &Mount::mount_point);
  return paths;
}

std::set<std::filesystem::path> list_share_mount_points() {
  // A FUSE driver of a local drive has the type fuseblk.
  static const std::set<std::string> kTypes = {"9p",     "afs", "autofs", "ceph", "cifs",    "fuse",
                                               "lustre", "nfs", "nfs4",   "smb3", "virtiofs"};
  std::set<std::filesystem::path> paths;
  // A later mount hides an earlier one on its path.
  for (const Mount& mount : read_mounts()) {
    paths.erase(mount.mount_point);
    if (kTypes.contains(mount.type.substr(0, mount.type.find('.'))))
      paths.insert(mount.mount_point);
  }
  return paths;
}

// The f_fsid of FAT and exFAT is only the number of the reader's device.
std::string get_insertion_id(const std::filesystem::path& path) {
  const auto file = open_file(path, FileAccess::kReadRegular);
  const std::optional<Mount> mount = file ? find_mount(*file) : std::nullopt;
  if (!mount) return "";
  if (const auto sequence = read_disk_sequence(*mount)) return get_system_id() + " " + *sequence;
  // These have no medium that could be exchanged.
  if (has_type(describe_file_system(*file), {TMPFS_MAGIC, RAMFS_MAGIC, OVERLAYFS_SUPER_MAGIC}))
    return "";
  const std::optional<uint64_t> mount_id = get_unique_mount_id(*file);
  return mount_id ? get_system_id() + " mount " + std::to_string(*mount_id) : "";
}

std::string get_volume_id(const std::filesystem::path& path) {
  const auto file = open_file(path, FileAccess::kReadRegular);
  const std::optional<Mount> mount = file ? find_mount(*file) : std::nullopt;
  const std::optional<dev_t> device = mount ? find_block_device(mount->source) : std::nullopt;
  if (!device) return "";
  std::error_code error;
  for (std::filesystem::directory_iterator item("/dev/disk/by-uuid", error);
       !error && item != end(item); item.increment(error)) {
    if (find_block_device(item->path()) == device) return item->path().filename();
  }
  return "";
}

}  // namespace larkspur::platform
