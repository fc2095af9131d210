#pragma once

#include <sys/types.h>

#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "core/result.hpp"

// Blocking file operations. Every error message names the path.
namespace larkspur {

// Satisfies the alignment that O_DIRECT requires of buffers, offsets and sizes.
inline constexpr size_t kDirectIoAlignment = 4096;

// Describes errno as "cannot VERB 'PATH'". ENOENT becomes kNotFound, and EEXIST kAlreadyExists.
std::unexpected<Error> make_file_error(std::string_view verb, const std::filesystem::path& path);

// Ignores a trailing separator, and returns "." for a bare name.
std::filesystem::path get_parent_directory(const std::filesystem::path& path);

// Returns false also for a dangling symbolic link, as to an unmounted disk, and for a path that
// cannot be examined, so that neither is taken for a file to create.
bool is_absent(const std::filesystem::path& path);

class File {
 public:
  // `flags` and `mode` are those of open(2); O_CLOEXEC is added.
  static Result<File> open(const std::filesystem::path& path, int flags, mode_t mode = 0600);

  // Takes ownership of `descriptor`.
  File(int descriptor, std::filesystem::path path)
      : descriptor_(descriptor), path_(std::move(path)) {}
  File(File&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)), path_(std::move(other.path_)) {}
  File& operator=(File other) noexcept;
  ~File();

  int get_descriptor() const { return descriptor_; }
  const std::filesystem::path& get_path() const { return path_; }

  // Both return fewer than buffer.size() bytes only at the end of the file.
  Result<size_t> read(std::span<char> buffer) const;
  Result<size_t> read_at(uint64_t offset, std::span<char> buffer) const;
  Result<> write_at(uint64_t offset, std::string_view bytes) const;
  Result<> sync() const;
  // NFS and FUSE file systems may report a failed write only here, and the destructor ignores it.
  Result<> close();
  // Sets O_DIRECT. A file system that refuses it keeps buffered I/O, which has the same results.
  void bypass_page_cache() const;
  // Takes an exclusive lock until the file is closed. Returns kBusy if another process holds it.
  Result<> lock() const;

 private:
  int descriptor_;
  std::filesystem::path path_;
};

// Returns kNotFound if `path` does not exist, and kInvalidArgument if it exceeds `max_size`.
Result<std::string> read_file(const std::filesystem::path& path, size_t max_size);

enum class Overwrite { kNo, kYes };

// Writes `path` atomically and durably. With Overwrite::kNo, an existing file is kAlreadyExists.
Result<> write_file(const std::filesystem::path& path, std::string_view bytes, Overwrite overwrite,
                    mode_t mode = 0600);

// As renameat(2), but fails with EEXIST if `new_name` exists.
int rename_without_replacing(int old_directory, const std::string& old_name, int new_directory,
                             const std::string& new_name);

// Makes the creations, renames and removals in directory `path` durable.
Result<> sync_directory(const std::filesystem::path& path);

// Durably creates `path` with `mode`, and its missing parents.
Result<> ensure_directory(const std::filesystem::path& path, mode_t mode = 0700);

}  // namespace larkspur
