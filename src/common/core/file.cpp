#include "common/core/file.hpp"

#include <algorithm>
#include <array>

#include "common/core/random.hpp"
#include "common/core/scope_exit.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;

// Repeats `transfer(done_count)` until `size` bytes are transferred or it returns 0.
template <typename Transfer>
Result<size_t> transfer_all(std::string_view verb, const fs::path& path, size_t size,
                            Transfer transfer) {
  size_t done_count = 0;
  while (done_count < size) {
    ASSIGN_OR_RETURN(const size_t count, describe_failure(transfer(done_count), verb, path));
    if (count == 0) break;
    done_count += count;
  }
  return done_count;
}

bool has_directory_type(const platform::SystemResult<platform::FileStatus>& status) {
  return status && status->type == platform::FileType::kDirectory;
}

}  // namespace

std::unexpected<Error> make_file_error(std::error_code error, std::string_view verb,
                                       const fs::path& path) {
  auto result = make_system_error(error, fmt::format("cannot {} '{}'", verb, path.string()));
  if (error == std::errc::no_such_file_or_directory) result.error().code = ErrorCode::kNotFound;
  if (error == std::errc::file_exists) result.error().code = ErrorCode::kAlreadyExists;
  return result;
}

bool is_unsupported_feature(std::error_code error) {
  constexpr std::array kErrors = {
      std::errc::operation_not_permitted, std::errc::not_supported,
      std::errc::operation_not_supported, std::errc::function_not_supported,
      std::errc::invalid_argument,        std::errc::no_lock_available};
  return std::ranges::any_of(kErrors, [&](std::errc candidate) { return error == candidate; });
}

fs::path get_parent_directory(const fs::path& path) {
  const fs::path parent = (path.has_filename() ? path : path.parent_path()).parent_path();
  return parent.empty() ? "." : parent;
}

bool is_absent(const fs::path& path) {
  const auto status = platform::get_status(path, platform::FollowLink::kNo);
  return !status && (status.error() == std::errc::no_such_file_or_directory ||
                     status.error() == std::errc::not_a_directory);
}

Result<File> File::open(const fs::path& path, FileAccess access, FileMode mode) {
  ASSIGN_OR_RETURN(auto handle,
                   describe_failure(platform::open_file(path, access, mode), "open", path));
  return File(std::move(handle), path);
}

File File::open_standard_input() { return {platform::open_standard_input(), "standard input"}; }

Result<platform::FileStatus> File::get_status() const {
  return describe_failure(platform::get_status(handle_), "examine", path_);
}

Result<size_t> File::read(std::span<char> buffer) const {
  return transfer_all("read", path_, buffer.size(), [&](size_t done_count) {
    return platform::read_some(handle_, buffer.subspan(done_count));
  });
}

Result<size_t> File::read_at(uint64_t offset, std::span<char> buffer) const {
  return transfer_all("read", path_, buffer.size(), [&](size_t done_count) {
    return platform::read_some_at(handle_, offset + done_count, buffer.subspan(done_count));
  });
}

Result<> File::write_at(uint64_t offset, std::string_view bytes) const {
  const auto write = [&](size_t done_count) {
    return platform::write_some_at(handle_, offset + done_count, bytes.substr(done_count));
  };
  ASSIGN_OR_RETURN(const size_t count, transfer_all("write", path_, bytes.size(), write));
  if (count == bytes.size()) return {};
  return make_error(ErrorCode::kIoError, "wrote {} of {} bytes to '{}'", count, bytes.size(),
                    path_.string());
}

Result<> File::set_size(uint64_t size) const {
  return describe_failure(platform::set_size(handle_, size), "truncate", path_);
}

Result<> File::sync() const {
  const auto result = platform::sync_durably(handle_);
  // Some network and FUSE file systems have no sync for a directory.
  if (!result && is_unsupported_feature(result.error()) &&
      has_directory_type(platform::get_status(handle_))) {
    return {};
  }
  return describe_failure(result, "sync", path_);
}

Result<> File::close() { return describe_failure(handle_.close(), "write", path_); }

Result<> File::lock() const {
  ASSIGN_OR_RETURN(const bool is_locked,
                   describe_failure(platform::try_lock(handle_), "lock", path_));
  if (is_locked) return {};
  return make_error(ErrorCode::kBusy, "'{}' is locked by another process", path_.string());
}

Result<std::string> read_file(const fs::path& path, size_t max_size) {
  ASSIGN_OR_RETURN(const File file, File::open(path, FileAccess::kRead));
  return file.read_to_end(max_size);
}

Result<std::string> File::read_to_end(size_t max_size) const {
  std::string bytes;
  std::array<char, 4096> block{};
  while (bytes.size() <= max_size) {
    ASSIGN_OR_RETURN(const size_t count, read(block));
    if (count == 0) return bytes;
    bytes.append(block.data(), count);
  }
  return make_error(ErrorCode::kInvalidArgument, "'{}' is larger than the limit of {} bytes",
                    path_.string(), max_size);
}

Result<> write_file(const fs::path& path, std::string_view bytes, Overwrite overwrite,
                    FileMode mode) {
  const fs::path temporary_path =
      fmt::format("{}.{:08x}", path.string(), static_cast<uint32_t>(SystemRandom()()));
  ASSIGN_OR_RETURN(auto handle, describe_failure(platform::open_file(temporary_path,
                                                                     FileAccess::kCreateNew, mode),
                                                 "create", path));
  const ScopeExit remove_temporary([&] { std::ignore = platform::remove_tree(temporary_path); });
  File file(std::move(handle), path);
  if (const auto result = platform::set_mode(file.get_handle(), mode);
      !result && !is_unsupported_feature(result.error())) {
    return make_file_error(result.error(), "set the mode of", path);
  }
  RETURN_IF_ERROR(file.write_at(0, bytes));
  RETURN_IF_ERROR(file.sync());
  RETURN_IF_ERROR(file.close());
  return rename_sibling(temporary_path.filename().string(), path, overwrite);
}

Result<> rename_sibling(const std::string& old_name, const fs::path& path, Overwrite overwrite) {
  ASSIGN_OR_RETURN(const File parent,
                   File::open(get_parent_directory(path), FileAccess::kDirectory));
  const platform::FileHandle& handle = parent.get_handle();
  RETURN_IF_ERROR(describe_failure(
      platform::rename_child(handle, old_name, handle, path.filename().string(), overwrite),
      "create", path));
  return parent.sync();
}

Result<> sync_directory(const fs::path& path) {
  ASSIGN_OR_RETURN(const File directory, File::open(path, FileAccess::kDirectory));
  return directory.sync();
}

Result<> ensure_directory(const fs::path& path, FileMode mode) {
  const auto exists = [&] {
    return has_directory_type(platform::get_status(path, platform::FollowLink::kYes));
  };
  if (exists()) {
    // Its creator may have been killed before the sync. The parent may be read-only or unreadable.
    std::ignore = sync_directory(get_parent_directory(path));
    return {};
  }
  // A trailing separator makes parent_path() the directory itself.
  if (!path.has_filename() && path.has_relative_path()) {
    return ensure_directory(path.parent_path(), mode);
  }
  // A root, such as that of an absent drive, is its own parent.
  if (path.has_parent_path() && path.has_relative_path()) {
    RETURN_IF_ERROR(ensure_directory(path.parent_path(), 0777));
  }
  if (const auto result = platform::create_directory(path, mode); !result && !exists()) {
    return make_file_error(result.error(), "create directory", path);
  }
  return sync_directory(get_parent_directory(path));
}

}  // namespace larkspur
