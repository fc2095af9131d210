#include "common/platform/file.hpp"

#include "system_call.hpp"

// winioctl.h needs windows.h first.
#include <winioctl.h>

namespace larkspur::platform {
namespace {

constexpr int64_t kTicksPerSecond = 10'000'000;
constexpr int64_t kNanosecondsPerTick = 100;
// From 1601, where file times start, to 1970, and to their end.
constexpr int64_t kUnixEpochSeconds = 11'644'473'600;
constexpr int64_t kMaxUnixSeconds = INT64_MAX / kTicksPerSecond - kUnixEpochSeconds;

SystemResult<FileHandle> create_file(const std::filesystem::path& path, DWORD access, DWORD sharing,
                                     SECURITY_ATTRIBUTES* security, DWORD disposition,
                                     DWORD flags) {
  const HANDLE handle = CreateFileW(make_verbatim_path(path).c_str(), access, sharing, security,
                                    disposition, flags, nullptr);
  if (handle == INVALID_HANDLE_VALUE) return get_last_error();
  return FileHandle(reinterpret_cast<intptr_t>(handle));
}

// exFAT has no change time, and Windows may update the modification time only when a writer closes
// the file. So the open fails while any process can write to it.
SystemResult<FileHandle> open_uncached(const std::filesystem::path& path) {
  auto file = create_file(path, GENERIC_READ, kShareAll & ~FILE_SHARE_WRITE, nullptr, OPEN_EXISTING,
                          FILE_FLAG_NO_BUFFERING);
  const bool is_refused = !file && file.error().value() == ERROR_INVALID_PARAMETER;
  return is_refused ? make_failure(std::errc::not_supported) : std::move(file);
}

OVERLAPPED make_position(uint64_t offset) {
  OVERLAPPED position{};
  position.Offset = static_cast<DWORD>(offset);
  position.OffsetHigh = static_cast<DWORD>(offset >> 32);
  return position;
}

SystemResult<size_t> read_bytes(const FileHandle& file, std::span<char> buffer,
                                OVERLAPPED* position) {
  DWORD count = 0;
  if (ReadFile(get_handle(file), buffer.data(), buffer.size(), &count, position)) return count;
  if (GetLastError() == ERROR_HANDLE_EOF || GetLastError() == ERROR_BROKEN_PIPE) return 0;
  return get_last_error();
}

Timestamp convert_time(LARGE_INTEGER time) {
  return {time.QuadPart / kTicksPerSecond - kUnixEpochSeconds,
          static_cast<uint32_t>(time.QuadPart % kTicksPerSecond * kNanosecondsPerTick)};
}

// Changes the members of `information` that are not zero.
SystemResult<> set_basic_information(const FileHandle& file, FILE_BASIC_INFO information) {
  return check_call(SetFileInformationByHandle(get_handle(file), FileBasicInfo, &information,
                                               sizeof(information)));
}

// A directory is open only for reading, so `operation` gets a second handle if it needs `access`.
template <typename Operation>
SystemResult<> call_with_access(const FileHandle& file, ACCESS_MASK access, Operation operation) {
  const SystemResult<> result = operation(file);
  if (result || result.error().value() != ERROR_ACCESS_DENIED) return result;
  const auto reopened = open_relative(file, ".", access, FILE_OPEN, 0);
  return reopened ? operation(*reopened) : make_failure(std::errc::operation_not_permitted);
}

}  // namespace

SystemResult<> FileHandle::close() {
  if (value_ == kClosed) return make_failure(std::errc::bad_file_descriptor);
  return check_call(CloseHandle(reinterpret_cast<HANDLE>(std::exchange(value_, kClosed))));
}

SystemResult<FileHandle> open_file(const std::filesystem::path& path, FileAccess access,
                                   FileMode mode) {
  constexpr DWORD kReadAndWrite = GENERIC_READ | GENERIC_WRITE;
  if (access == FileAccess::kReadUncached) return open_uncached(path);
  if (access == FileAccess::kCreate || access == FileAccess::kCreateNew) {
    const auto permissions = Permissions::create(mode);
    if (!permissions) return std::unexpected(permissions.error());
    SECURITY_ATTRIBUTES security = permissions->get_attributes();
    return create_file(path, kReadAndWrite, kShareAll, &security,
                       access == FileAccess::kCreate ? OPEN_ALWAYS : CREATE_NEW, 0);
  }
  const bool is_directory = access == FileAccess::kDirectory;
  auto file =
      create_file(path, access == FileAccess::kUpdate ? kReadAndWrite : GENERIC_READ, kShareAll,
                  nullptr, OPEN_EXISTING, is_directory ? FILE_FLAG_BACKUP_SEMANTICS : 0);
  if (file && is_directory &&
      get_status(*file).value_or(FileStatus()).type != FileType::kDirectory) {
    return make_failure(std::errc::not_a_directory);
  }
  return file;
}

FileHandle open_standard_input() {
  HANDLE handle = nullptr;
  DuplicateHandle(GetCurrentProcess(), GetStdHandle(STD_INPUT_HANDLE), GetCurrentProcess(), &handle,
                  0, FALSE, DUPLICATE_SAME_ACCESS);
  return FileHandle(reinterpret_cast<intptr_t>(handle));
}

bool is_link(const FileHandle& file) {
  FILE_ATTRIBUTE_TAG_INFO information{};
  // A reparse point whose tag is unknown must not be followed.
  if (!GetFileInformationByHandleEx(get_handle(file), FileAttributeTagInfo, &information,
                                    sizeof(information))) {
    return true;
  }
  return (information.FileAttributes & FILE_ATTRIBUTE_REPARSE_POINT) != 0 &&
         IsReparseTagNameSurrogate(information.ReparseTag);
}

SystemResult<FileStatus> get_status(const FileHandle& file) {
  const HANDLE handle = get_handle(file);
  if (GetFileType(handle) != FILE_TYPE_DISK) return FileStatus{.type = FileType::kSpecial};
  BY_HANDLE_FILE_INFORMATION information{};
  FILE_BASIC_INFO basic{};
  if (!GetFileInformationByHandle(handle, &information) ||
      !GetFileInformationByHandleEx(handle, FileBasicInfo, &basic, sizeof(basic))) {
    return get_last_error();
  }
  FileStatus status{
      .modification_time = convert_time(basic.LastWriteTime),
      .change_time = convert_time(basic.ChangeTime),
      .file_system_id = information.dwVolumeSerialNumber,
      .link_count = information.nNumberOfLinks,
      .file_id = uint64_t{information.nFileIndexHigh} << 32 | information.nFileIndexLow};
  if ((basic.FileAttributes & FILE_ATTRIBUTE_REPARSE_POINT) != 0 && is_link(file)) {
    status.type = FileType::kSymbolicLink;
    status.mode = 0777;
  } else if ((basic.FileAttributes & FILE_ATTRIBUTE_DIRECTORY) != 0) {
    status.type = FileType::kDirectory;
    status.mode = 0755;
  } else {
    status.mode = (basic.FileAttributes & FILE_ATTRIBUTE_READONLY) != 0 ? 0444 : 0644;
    status.size = uint64_t{information.nFileSizeHigh} << 32 | information.nFileSizeLow;
  }
  return status;
}

// The times and the size in a directory listing may be stale, so this opens the file.
SystemResult<FileStatus> get_status(const std::filesystem::path& path, FollowLink follow_link) {
  const DWORD link_flag = follow_link == FollowLink::kYes ? 0 : FILE_FLAG_OPEN_REPARSE_POINT;
  const auto file = create_file(path, FILE_READ_ATTRIBUTES, kShareAll, nullptr, OPEN_EXISTING,
                                FILE_FLAG_BACKUP_SEMANTICS | link_flag);
  return file ? get_status(*file) : std::unexpected(file.error());
}

SystemResult<size_t> read_some(const FileHandle& file, std::span<char> buffer) {
  return read_bytes(file, buffer, nullptr);
}

SystemResult<size_t> read_some_at(const FileHandle& file, uint64_t offset, std::span<char> buffer) {
  OVERLAPPED position = make_position(offset);
  return read_bytes(file, buffer, &position);
}

SystemResult<size_t> write_some_at(const FileHandle& file, uint64_t offset,
                                   std::string_view bytes) {
  OVERLAPPED position = make_position(offset);
  DWORD count = 0;
  if (WriteFile(get_handle(file), bytes.data(), bytes.size(), &count, &position)) return count;
  return get_last_error();
}

SystemResult<> set_size(const FileHandle& file, uint64_t size) {
  FILE_END_OF_FILE_INFO information{{.QuadPart = static_cast<LONGLONG>(size)}};
  return check_call(SetFileInformationByHandle(get_handle(file), FileEndOfFileInfo, &information,
                                               sizeof(information)));
}

void allow_holes(const FileHandle& file) {
  DWORD size = 0;
  DeviceIoControl(get_handle(file), FSCTL_SET_SPARSE, nullptr, 0, nullptr, 0, &size, nullptr);
}

SystemResult<> set_mode(const FileHandle& file, FileMode mode) {
  const DWORD read_only_flag = (mode & 0200) == 0 ? FILE_ATTRIBUTE_READONLY : 0;
  return set_basic_information(file, {.FileAttributes = FILE_ATTRIBUTE_ARCHIVE | read_only_flag});
}

SystemResult<> set_modification_time(const FileHandle& file, Timestamp time) {
  if (time.seconds <= -kUnixEpochSeconds || time.seconds >= kMaxUnixSeconds) {
    return make_failure(std::errc::invalid_argument);
  }
  const int64_t ticks =
      (time.seconds + kUnixEpochSeconds) * kTicksPerSecond + time.nanoseconds / kNanosecondsPerTick;
  return call_with_access(file, FILE_WRITE_ATTRIBUTES, [&](const FileHandle& writable) {
    return set_basic_information(
        writable, {.LastAccessTime = {.QuadPart = ticks}, .LastWriteTime = {.QuadPart = ticks}});
  });
}

FileMode get_umask() { return 0; }

SystemResult<> sync_durably(const FileHandle& file) {
  return call_with_access(file, FILE_APPEND_DATA, [](const FileHandle& writable) {
    return check_call(FlushFileBuffers(get_handle(writable)));
  });
}

// The cache manager's lazy writer starts within a second.
void start_writeback(const FileHandle& /*file*/, uint64_t /*offset*/, uint64_t /*size*/) {}

// Windows has no such call. FileAccess::kReadUncached fails while a writable mapping exists.
// Windows may never update the times for such a store. A writable mapping counts as a writer even
// after its handle is closed, so an open that excludes writers detects it.
SystemResult<bool> track_mapped_writes(const FileHandle& file) {
  const HANDLE handle =
      ReOpenFile(get_handle(file), GENERIC_READ, kShareAll & ~FILE_SHARE_WRITE, 0);
  if (handle == INVALID_HANDLE_VALUE) return false;
  CloseHandle(handle);
  return true;
}

// Windows has no such call, and needs none: FILE_FLAG_NO_BUFFERING writes the modified pages of the
// range and then reads the device, and the pages of a failed write stay modified.
SystemResult<> evict_cached_pages(const FileHandle& /*file*/, uint64_t /*offset*/,
                                  uint64_t /*size*/) {
  return {};
}

std::optional<std::filesystem::path> find_fuse_device(const FileHandle& /*file*/) { return {}; }

SystemResult<std::vector<std::filesystem::path>> list_cached_devices(const FileHandle& file) {
  // The final path of a file on a mapped drive names its server too.
  if (get_final_path(file).starts_with(LR"(\\?\UNC\)"))
    return make_failure(std::errc::not_supported);
  return {};
}

// Locks are mandatory, so this locks a byte beyond the end of any file.
SystemResult<bool> try_lock(const FileHandle& file) {
  OVERLAPPED position = make_position(uint64_t{1} << 62);
  constexpr DWORD kFlags = LOCKFILE_EXCLUSIVE_LOCK | LOCKFILE_FAIL_IMMEDIATELY;
  if (LockFileEx(get_handle(file), kFlags, 0, 1, 0, &position)) return true;
  if (GetLastError() == ERROR_LOCK_VIOLATION) return false;
  return get_last_error();
}

bool is_disk_full(std::error_code error) {
  return error == std::errc::no_space_on_device ||
         error == make_windows_failure(ERROR_DISK_QUOTA_EXCEEDED).error();
}

}  // namespace larkspur::platform
