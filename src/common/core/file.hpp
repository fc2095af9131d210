#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "common/core/result.hpp"
#include "common/platform/directory.hpp"

// Blocking file operations. Every error message names the path.
namespace larkspur {

using platform::FileAccess;
using platform::FileMode;
using platform::kDirectIoAlignment;
using platform::Overwrite;

// Describes `error` as "cannot VERB 'PATH'", with kNotFound or kAlreadyExists where they apply.
std::unexpected<Error> make_file_error(std::error_code error, std::string_view verb,
                                       const std::filesystem::path& path);

// Converts the error of `result` with make_file_error.
template <typename T>
Result<T> describe_failure(platform::SystemResult<T> result, std::string_view verb,
                           const std::filesystem::path& path) {
  if (!result) return make_file_error(result.error(), verb, path);
  if constexpr (std::is_void_v<T>) {
    return {};
  } else {
    return std::move(*result);
  }
}

// Returns whether `error` says that the file system lacks a feature, or denies it to this user, as
// with permission bits on exFAT or SMB.
bool is_unsupported_feature(std::error_code error);

// Ignores a trailing separator, and returns "." for a bare name.
std::filesystem::path get_parent_directory(const std::filesystem::path& path);

// Returns false also for a dangling symbolic link, as to an unmounted disk, and for a path that
// cannot be examined, so that neither is taken for a file to create.
bool is_absent(const std::filesystem::path& path);

class File {
 public:
  // `mode` applies to a new file, without the bits of the umask.
  static Result<File> open(const std::filesystem::path& path, FileAccess access,
                           FileMode mode = 0600);
  // If stdin is closed, each read fails.
  static File open_standard_input();

  File(platform::FileHandle handle, std::filesystem::path path)
      : handle_(std::move(handle)), path_(std::move(path)) {}

  const platform::FileHandle& get_handle() const { return handle_; }
  const std::filesystem::path& get_path() const { return path_; }
  Result<platform::FileStatus> get_status() const;

  // Both return fewer than buffer.size() bytes only at the end of the file.
  Result<size_t> read(std::span<char> buffer) const;
  Result<size_t> read_at(uint64_t offset, std::span<char> buffer) const;
  // Returns kInvalidArgument if more than `max_size` bytes are left.
  Result<std::string> read_to_end(size_t max_size) const;
  Result<> write_at(uint64_t offset, std::string_view bytes) const;
  Result<> set_size(uint64_t size) const;
  // Makes the file, or the creations, renames and removals in the directory, durable.
  Result<> sync() const;
  // NFS and FUSE file systems may report a failed write only here, and the destructor ignores it.
  Result<> close();
  // Takes an exclusive lock until the file is closed. Returns kBusy if another process holds it.
  Result<> lock() const;

 private:
  platform::FileHandle handle_;
  std::filesystem::path path_;
};

// Returns kNotFound if `path` does not exist, and kInvalidArgument if it exceeds `max_size`.
Result<std::string> read_file(const std::filesystem::path& path, size_t max_size);

// Writes `path` atomically and durably. With Overwrite::kNo, an existing file is kAlreadyExists.
// The umask does not apply to `mode`.
Result<> write_file(const std::filesystem::path& path, std::string_view bytes, Overwrite overwrite,
                    FileMode mode = 0600);

// Atomically and durably renames the entry `old_name` of the parent directory of `path` to `path`.
Result<> rename_sibling(const std::string& old_name, const std::filesystem::path& path,
                        Overwrite overwrite);

// Makes the creations, renames and removals in directory `path` durable.
Result<> sync_directory(const std::filesystem::path& path);

// Durably creates `path` with `mode`, and its missing parents.
Result<> ensure_directory(const std::filesystem::path& path, FileMode mode = 0700);

}  // namespace larkspur
