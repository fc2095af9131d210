#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "common/platform/system_result.hpp"

// Blocking operations on one file. docs/reference/platforms.md names the system calls.
namespace larkspur::platform {

// Owns an open file or directory. Child processes do not inherit it.
class FileHandle {
 public:
  explicit FileHandle(intptr_t value) : value_(value) {}
  FileHandle(FileHandle&& other) noexcept : value_(std::exchange(other.value_, kClosed)) {}
  FileHandle& operator=(FileHandle other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileHandle() {
    if (value_ != kClosed) std::ignore = close();
  }

  SystemResult<> close();
  intptr_t get_native_value() const { return value_; }

 private:
  static constexpr intptr_t kClosed = -1;
  intptr_t value_;
};

enum class FileAccess {
  kRead,
  // As kRead, but does not wait for a writer if a FIFO has replaced the file.
  kReadRegular,
  // As kReadRegular, and each read comes from the device. Buffers, offsets and sizes must be
  // multiples of kDirectIoAlignment. Fails with not_supported if the file system refuses that.
  kReadUncached,
  kUpdate,     // Reads and writes an existing file.
  kCreate,     // As kUpdate; creates an absent file.
  kCreateNew,  // As kCreate; fails with file_exists for an existing file.
  kDirectory,
};

inline constexpr size_t kDirectIoAlignment = 4096;

// The nine permission bits of POSIX. On Windows, a mode without bits for the group and for others
// creates an entry that only its owner can open.
using FileMode = uint32_t;

enum class FileType { kRegular, kDirectory, kSymbolicLink, kSpecial };
enum class FollowLink { kNo, kYes };

// Since the Unix epoch.
struct Timestamp {
  int64_t seconds = 0;
  uint32_t nanoseconds = 0;
};

struct FileStatus {
  FileType type = FileType::kRegular;
  FileMode mode = 0;
  uint64_t size = 0;
  Timestamp modification_time;
  Timestamp change_time;  // Constant on a file system that does not record it.
  uint64_t file_system_id = 0;
  uint64_t link_count = 0;
  uint64_t file_id = 0;  // On FAT and FUSE it is constant only while the file is open.
};

SystemResult<FileHandle> open_file(const std::filesystem::path& path, FileAccess access,
                                   FileMode mode = 0600);
FileHandle open_standard_input();

SystemResult<FileStatus> get_status(const FileHandle& file);
SystemResult<FileStatus> get_status(const std::filesystem::path& path, FollowLink follow_link);
// Returns the absolute path of an existing file, without symbolic links.
SystemResult<std::filesystem::path> resolve_path(const std::filesystem::path& path);
// Returns the last component of a resolved path. The root of a drive has its label as its name, as
// the drive's mount point does on other systems. May be empty.
std::string get_entry_name(const std::filesystem::path& resolved_path);
// Returns the target with '/' as its separator.
SystemResult<std::string> read_symbolic_link(const std::filesystem::path& path);

// Each may transfer fewer bytes than requested. A read returns 0 only at the end of the file.
SystemResult<size_t> read_some(const FileHandle& file, std::span<char> buffer);
SystemResult<size_t> read_some_at(const FileHandle& file, uint64_t offset, std::span<char> buffer);
SystemResult<size_t> write_some_at(const FileHandle& file, uint64_t offset, std::string_view bytes);

SystemResult<> set_size(const FileHandle& file, uint64_t size);
// Lets the ranges that are never written take no space, if the file system has sparse files.
void allow_holes(const FileHandle& file);
// Fails with not_supported if the file system accepts `mode` but reports another one afterwards.
// Windows keeps only the owner's write permission.
SystemResult<> set_mode(const FileHandle& file, FileMode mode);
SystemResult<> set_modification_time(const FileHandle& file, Timestamp time);
// Returns the permission bits that this process removes from new files.
FileMode get_umask();

// Returns once the file, or the entries of the directory, have left the drive's volatile cache.
SystemResult<> sync_durably(const FileHandle& file);
// Starts to write the range to the device, so that a later sync has less to do.
void start_writeback(const FileHandle& file, uint64_t offset, uint64_t size);
// Makes a store through a mapping between two calls change the file's times by the end of the
// second call. Returns false if only the content can show such a store.
SystemResult<bool> track_mapped_writes(const FileHandle& file);
// Writes the modified pages of the range, and drops the range from the page cache, except for pages
// that a process maps. A `size` of 0 extends to the end of the file.
SystemResult<> evict_cached_pages(const FileHandle& file, uint64_t offset = 0, uint64_t size = 0);
// Returns the devices and images through whose page cache the bytes of `file` come even with
// FileAccess::kReadUncached, the nearest first: that of a driver like ntfs-3g, and the file of a
// loop device. Fails with not_supported if they come through a cache that no file stands for, such
// as that of a file server, or through a layer that this process cannot examine.
SystemResult<std::vector<std::filesystem::path>> list_cached_devices(const FileHandle& file);
// Returns the device or image that the FUSE driver of `file` has mounted. Only Linux tells.
std::optional<std::filesystem::path> find_fuse_device(const FileHandle& file);

// Takes an exclusive advisory lock until the file is closed. Returns false if another handle has
// it. Only on Linux and macOS can `file` be a directory.
SystemResult<bool> try_lock(const FileHandle& file);

// Returns whether the disk or the user's quota is full.
bool is_disk_full(std::error_code error);

}  // namespace larkspur::platform
