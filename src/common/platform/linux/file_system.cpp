#include <linux/magic.h>
#include <unistd.h>

#include "common/platform/directory.hpp"
#include "mount_table.hpp"
#include "system_call.hpp"

namespace larkspur::platform {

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

SystemResult<bool> track_mapped_writes(const FileHandle& file) {
  // Only a store to a clean page updates the times.
  if (sync_file_range(get_descriptor(file), 0, 0,
                      SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE) != 0) {
    return get_last_error();
  }
  // Pages without a device never become clean, and the call does not reach an overlay's layers.
  return !has_type(describe_file_system(file),
                   {TMPFS_MAGIC, RAMFS_MAGIC, HUGETLBFS_MAGIC, OVERLAYFS_SUPER_MAGIC});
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

int rename_exclusively(int old_directory, const char* old_name, int new_directory,
                       const char* new_name) {
  return renameat2(old_directory, old_name, new_directory, new_name, RENAME_NOREPLACE);
}

bool decomposes_names(const FileHandle& /*directory*/) { return false; }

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
  traits.has_change_times =
      has_type(status, {EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC});
  if (status.f_blocks > 0) traits.free_size = status.f_bavail * status.f_frsize;
  // FUSE drivers invent their counts of inodes: `rclone mount` reports that none is free.
  if (status.f_files > 0 && !traits.has_user_space_driver) traits.free_inode_count = status.f_ffree;
  return traits;
}

SystemResult<> sync_file_system(const FileHandle& directory) {
  return check_call(syncfs(get_descriptor(directory)));
}

}  // namespace larkspur::platform
