#include "common/platform/file.hpp"

#include <poll.h>
#include <sys/file.h>
#include <unistd.h>

#include "native_names.hpp"
#include "system_call.hpp"

namespace larkspur::platform {
namespace {

constexpr FileMode kPermissionBits = 0777;

// The only portable way to read the mask is to set it, so this runs before any thread starts.
const FileMode kUmask = [] {
  const mode_t mask = umask(0);
  umask(mask);
  return mask;
}();

int get_open_flags(FileAccess access) {
  switch (access) {
    case FileAccess::kRead:
      return O_RDONLY;
    case FileAccess::kReadRegular:
    case FileAccess::kReadUncached:
      return O_RDONLY | O_NONBLOCK;
    case FileAccess::kUpdate:
      return O_RDWR;
    case FileAccess::kCreate:
      return O_RDWR | O_CREAT;
    case FileAccess::kCreateNew:
      return O_RDWR | O_CREAT | O_EXCL;
    case FileAccess::kDirectory:
      return O_RDONLY | O_DIRECTORY;
  }
  std::unreachable();
}

FileType get_type(mode_t mode) {
  if (S_ISREG(mode)) return FileType::kRegular;
  if (S_ISDIR(mode)) return FileType::kDirectory;
  return S_ISLNK(mode) ? FileType::kSymbolicLink : FileType::kSpecial;
}

Timestamp convert_time(const timespec& time) {
  return {time.tv_sec, static_cast<uint32_t>(time.tv_nsec)};
}

FileStatus convert_status(const struct stat& status) {
  return {.type = get_type(status.st_mode),
          .mode = status.st_mode & kPermissionBits,
          .size = static_cast<uint64_t>(status.st_size),
          .modification_time = convert_time(status.*kModificationTime),
          .change_time = convert_time(status.*kChangeTime),
          .file_system_id = static_cast<uint64_t>(status.st_dev),
          .link_count = status.st_nlink,
          .file_id = status.st_ino};
}

}  // namespace

SystemResult<> FileHandle::close() {
  return check_call(::close(static_cast<int>(std::exchange(value_, kClosed))));
}

SystemResult<FileHandle> open_at(int directory, const char* name, int flags, FileMode mode) {
  const int descriptor = openat(directory, name, flags | O_CLOEXEC, mode);
  if (descriptor < 0) return get_last_error();
  return FileHandle(descriptor);
}

SystemResult<FileHandle> open_at(int directory, const char* name, FileAccess access,
                                 FollowLink follow_link, FileMode mode) {
  const int link_flag = follow_link == FollowLink::kYes ? 0 : O_NOFOLLOW;
  auto file = open_at(directory, name, get_open_flags(access) | link_flag, mode);
  if (file && access == FileAccess::kReadUncached) {
    if (const auto result = disable_caching(*file); !result) return std::unexpected(result.error());
  }
  return file;
}

SystemResult<FileHandle> open_file(const std::filesystem::path& path, FileAccess access,
                                   FileMode mode) {
  return open_at(AT_FDCWD, path.c_str(), access, FollowLink::kYes, mode);
}

FileHandle open_standard_input() { return FileHandle(fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0)); }

SystemResult<FileStatus> get_status(const FileHandle& file) {
  struct stat status{};
  if (fstat(get_descriptor(file), &status) != 0) return get_last_error();
  return convert_status(status);
}

SystemResult<FileStatus> get_status(const std::filesystem::path& path, FollowLink follow_link) {
  struct stat status{};
  const int flags = follow_link == FollowLink::kYes ? 0 : AT_SYMLINK_NOFOLLOW;
  if (fstatat(AT_FDCWD, path.c_str(), &status, flags) != 0) return get_last_error();
  return convert_status(status);
}

SystemResult<std::filesystem::path> resolve_path(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::path resolved = std::filesystem::canonical(path, error);
  if (error) return std::unexpected(error);
  return resolved;
}

std::string get_entry_name(const std::filesystem::path& resolved_path) {
  return resolved_path.filename();
}

SystemResult<std::string> read_symbolic_link(const std::filesystem::path& path) {
  std::error_code error;
  std::string target = std::filesystem::read_symlink(path, error);
  if (error) return std::unexpected(error);
  return target;
}

SystemResult<size_t> read_some(const FileHandle& file, std::span<char> buffer) {
  for (pollfd request{.fd = get_descriptor(file), .events = POLLIN};; poll(&request, 1, -1)) {
    const auto count =
        retry_transfer([&] { return read(request.fd, buffer.data(), buffer.size()); });
    // Another process that shares a pipe can make it non-blocking.
    if (count || count.error() != std::errc::operation_would_block) return count;
  }
}

SystemResult<size_t> read_some_at(const FileHandle& file, uint64_t offset, std::span<char> buffer) {
  return retry_transfer([&] {
    return pread(get_descriptor(file), buffer.data(), buffer.size(), static_cast<off_t>(offset));
  });
}

SystemResult<size_t> write_some_at(const FileHandle& file, uint64_t offset,
                                   std::string_view bytes) {
  return retry_transfer([&] {
    return pwrite(get_descriptor(file), bytes.data(), bytes.size(), static_cast<off_t>(offset));
  });
}

SystemResult<> set_size(const FileHandle& file, uint64_t size) {
  return check_call(ftruncate(get_descriptor(file), static_cast<off_t>(size)));
}

// Every file can have holes.
void allow_holes(const FileHandle& /*file*/) {}

SystemResult<> set_mode(const FileHandle& file, FileMode mode) {
  if (fchmod(get_descriptor(file), mode) != 0) return get_last_error();
  const SystemResult<FileStatus> status = get_status(file);
  if (!status) return std::unexpected(status.error());
  if (status->mode != mode) return make_failure(std::errc::not_supported);
  return {};
}

SystemResult<> set_modification_time(const FileHandle& file, Timestamp time) {
  return check_call(futimens(get_descriptor(file), make_times(time).data()));
}

FileMode get_umask() { return kUmask; }

SystemResult<bool> try_lock(const FileHandle& file) {
  if (flock(get_descriptor(file), LOCK_EX | LOCK_NB) == 0) return true;
  if (errno == EWOULDBLOCK) return false;
  return get_last_error();
}

bool is_disk_full(std::error_code error) {
  return error.value() == ENOSPC || error.value() == EDQUOT;
}

}  // namespace larkspur::platform
