#include <sys/attr.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <unistd.h>
#include <uuid/uuid.h>

#include <algorithm>
#include <cstdio>

#include "common/platform/directory.hpp"
#include "common/platform/mount_configuration.hpp"
#include "common/platform/share.hpp"
#include "system_call.hpp"

namespace larkspur::platform {
namespace {

struct statfs describe_file_system(const FileHandle& file) {
  struct statfs status{};
  fstatfs(get_descriptor(file), &status);
  return status;
}

bool is_fuse(const struct statfs& status) {
  return std::string_view(status.f_fstypename).contains("fuse");
}

std::vector<struct statfs> read_mounts() {
  std::vector<struct statfs> mounts(std::max(getfsstat(nullptr, 0, MNT_NOWAIT), 0));
  const auto size = static_cast<int>(mounts.size() * sizeof(struct statfs));
  mounts.resize(std::max(getfsstat(mounts.data(), size, MNT_NOWAIT), 0));
  return mounts;
}

}  // namespace

// Pages that are already cached are still used, so evict_cached_pages must precede the reads.
SystemResult<> disable_caching(const FileHandle& file) {
  if (fcntl(get_descriptor(file), F_NOCACHE, 1) != -1) return {};
  return make_failure(std::errc::not_supported);
}

// fsync(2) leaves the data in the drive's cache. It is all that an SMB or NFS share offers.
SystemResult<> sync_durably(const FileHandle& file) {
  if (fcntl(get_descriptor(file), F_FULLFSYNC) != -1) return {};
  if (errno != ENOTSUP && errno != ENOTTY && errno != EINVAL) return get_last_error();
  return check_call(fsync(get_descriptor(file)));
}

// macOS starts to write each completed cluster of pages by itself.
void start_writeback(const FileHandle& /*file*/, uint64_t /*offset*/, uint64_t /*size*/) {}

// macOS updates the times only when it writes the page. POSIX requires that by the next msync(2) of
// any process.
SystemResult<bool> track_mapped_writes(const FileHandle& file) {
  return evict_cached_pages(file).has_value();
}

SystemResult<> evict_cached_pages(const FileHandle& file, uint64_t offset, uint64_t size) {
  const SystemResult<FileStatus> status = get_status(file);
  if (!status) return std::unexpected(status.error());
  const uint64_t start = offset - offset % getpagesize();
  const uint64_t end = size == 0 ? status->size : std::min(offset + size, status->size);
  if (start >= end) return {};
  void* mapping = mmap(nullptr, end - start, PROT_READ, MAP_SHARED, get_descriptor(file),
                       static_cast<off_t>(start));
  if (mapping == MAP_FAILED) return get_last_error();
  const SystemResult<> result = check_call(msync(mapping, end - start, MS_SYNC | MS_INVALIDATE));
  munmap(mapping, end - start);
  return result;
}

// The system's drivers read file content from the raw device.
SystemResult<std::vector<std::filesystem::path>> list_cached_devices(const FileHandle& file) {
  const struct statfs status = describe_file_system(file);
  if ((status.f_flags & MNT_LOCAL) == 0 || is_fuse(status)) {
    return make_failure(std::errc::not_supported);
  }
  return {};
}

std::optional<std::filesystem::path> find_fuse_device(const FileHandle& /*file*/) { return {}; }

int rename_exclusively(int old_directory, const char* old_name, int new_directory,
                       const char* new_name) {
  return renameatx_np(old_directory, old_name, new_directory, new_name, RENAME_EXCL);
}

bool decomposes_names(const FileHandle& directory) {
  const std::string type = describe_file_system(directory).f_fstypename;
  return type == "exfat" || type == "msdos" || type == "hfs" || type == "smbfs";
}

MountConfiguration read_mount_configuration() { return {}; }

bool is_designated_mount_point(const std::filesystem::path& resolved_path) {
  return resolved_path.parent_path() == "/Volumes";
}

std::vector<std::filesystem::path> list_mount_points() {
  std::vector<std::filesystem::path> paths;
  for (const struct statfs& status : read_mounts()) paths.emplace_back(status.f_mntonname);
  return paths;
}

std::set<std::filesystem::path> list_share_mount_points() {
  std::set<std::filesystem::path> paths;
  for (const struct statfs& status : read_mounts()) {
    if ((status.f_flags & MNT_LOCAL) == 0) paths.emplace(status.f_mntonname);
  }
  return paths;
}

std::string get_insertion_id(const std::filesystem::path& /*path*/) { return ""; }

std::string get_volume_id(const std::filesystem::path& path) {
  struct statfs status{};
  attrlist request{};
  request.bitmapcount = ATTR_BIT_MAP_COUNT;
  request.volattr = ATTR_VOL_INFO | ATTR_VOL_UUID;
  struct {
    uint32_t size;
    uuid_t id;
  } reply{};
  if (statfs(path.c_str(), &status) != 0 ||
      getattrlist(status.f_mntonname, &request, &reply, sizeof reply, 0) != 0) {
    return "";
  }
  uuid_string_t text{};
  uuid_unparse(reply.id, text);
  return text;
}

FileSystemTraits get_file_system_traits(const FileHandle& directory) {
  const struct statfs status = describe_file_system(directory);
  FileSystemTraits traits{.name_rules = NameRules::kUnicode,
                          .has_user_space_driver = is_fuse(status),
                          .has_change_times = std::string_view(status.f_fstypename) == "apfs"};
  if (status.f_blocks > 0) traits.free_size = status.f_bavail * status.f_bsize;
  return traits;
}

SystemResult<> sync_file_system(const FileHandle& /*directory*/) {
  return make_failure(std::errc::not_supported);
}

}  // namespace larkspur::platform
