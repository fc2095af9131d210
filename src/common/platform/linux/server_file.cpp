#include "common/platform/server_file.hpp"

#include <sys/uio.h>
#include <unistd.h>

#include "system_call.hpp"

namespace larkspur::platform {

void bypass_page_cache(const FileHandle& file) {
  if (fcntl(get_descriptor(file), F_SETFL, O_DIRECT) == 0) return;
  posix_fadvise(get_descriptor(file), 0, 0, POSIX_FADV_RANDOM);
}

SystemResult<> sync_data(const FileHandle& file) {
  return check_call(fdatasync(get_descriptor(file)));
}

SystemResult<size_t> write_gathered(const FileHandle& file, uint64_t offset, std::string_view head,
                                    std::string_view tail) {
  const std::array<iovec, 2> parts{{{const_cast<char*>(head.data()), head.size()},
                                    {const_cast<char*>(tail.data()), tail.size()}}};
  return retry_transfer([&] {
    return pwritev(get_descriptor(file), parts.data(), parts.size(), static_cast<off_t>(offset));
  });
}

SystemResult<> punch_hole(const FileHandle& file, uint64_t offset, uint64_t size) {
  return check_call(fallocate(get_descriptor(file), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                              static_cast<off_t>(offset), static_cast<off_t>(size)));
}

SystemResult<std::optional<uint64_t>> find_data(const FileHandle& file, uint64_t offset) {
  const off_t data_offset = lseek(get_descriptor(file), static_cast<off_t>(offset), SEEK_DATA);
  if (data_offset >= 0) return data_offset;
  if (errno == ENXIO) return std::nullopt;
  return get_last_error();
}

SystemResult<uint64_t> find_hole(const FileHandle& file, uint64_t offset) {
  const off_t hole_offset = lseek(get_descriptor(file), static_cast<off_t>(offset), SEEK_HOLE);
  if (hole_offset < 0) return get_last_error();
  return hole_offset;
}

SystemResult<uint64_t> get_block_size(const FileHandle& file) {
  struct stat status{};
  if (fstat(get_descriptor(file), &status) != 0) return get_last_error();
  return status.st_blksize;
}

bool is_same_file(const FileHandle& file, const std::filesystem::path& path) {
  struct stat opened{};
  struct stat named{};
  return fstat(get_descriptor(file), &opened) == 0 && stat(path.c_str(), &named) == 0 &&
         opened.st_dev == named.st_dev && opened.st_ino == named.st_ino;
}

SystemResult<> remove_child(const FileHandle& directory, const std::string& name) {
  return check_call(unlinkat(get_descriptor(directory), name.c_str(), 0));
}

SystemResult<uint32_t> get_owner_id(const std::filesystem::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return get_last_error();
  return status.st_uid;
}

SystemResult<> give_to_directory_owner(const FileHandle& directory, const std::string& name) {
  const int descriptor = get_descriptor(directory);
  struct stat parent{};
  struct stat entry{};
  if (fstat(descriptor, &parent) != 0 ||
      fstatat(descriptor, name.c_str(), &entry, AT_SYMLINK_NOFOLLOW) != 0)
    return get_last_error();
  // A hard link could lead to any file of root.
  if (parent.st_uid == 0 || entry.st_uid != 0 || (S_ISREG(entry.st_mode) && entry.st_nlink > 1))
    return {};
  return check_call(
      fchownat(descriptor, name.c_str(), parent.st_uid, parent.st_gid, AT_SYMLINK_NOFOLLOW));
}

bool is_entry_denied(const std::filesystem::path& directory) {
  return access(directory.c_str(), X_OK) != 0 && errno == EACCES;
}

}  // namespace larkspur::platform
