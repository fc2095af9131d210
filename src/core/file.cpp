#include "core/file.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>

#include "core/scope_exit.hpp"

namespace larkspur {
namespace {

// Repeats `transfer(done_count)` until `size` bytes are transferred or it returns 0.
template <typename Transfer>
Result<size_t> transfer_all(std::string_view verb, const std::filesystem::path& path, size_t size,
                            Transfer transfer) {
  size_t done_count = 0;
  while (done_count < size) {
    const ssize_t count = TEMP_FAILURE_RETRY(transfer(done_count));
    if (count < 0) return make_file_error(verb, path);
    if (count == 0) break;
    done_count += count;
  }
  return done_count;
}

}  // namespace

std::unexpected<Error> make_file_error(std::string_view verb, const std::filesystem::path& path) {
  const int error_number = errno;
  auto error = make_system_error(error_number, fmt::format("cannot {} '{}'", verb, path.string()));
  if (error_number == ENOENT) error.error().code = ErrorCode::kNotFound;
  if (error_number == EEXIST) error.error().code = ErrorCode::kAlreadyExists;
  return error;
}

std::filesystem::path get_parent_directory(const std::filesystem::path& path) {
  const std::filesystem::path parent =
      (path.has_filename() ? path : path.parent_path()).parent_path();
  return parent.empty() ? "." : parent;
}

bool is_absent(const std::filesystem::path& path) {
  std::error_code ignored;
  return std::filesystem::symlink_status(path, ignored).type() ==
         std::filesystem::file_type::not_found;
}

Result<File> File::open(const std::filesystem::path& path, int flags, mode_t mode) {
  const int descriptor = ::open(path.c_str(), flags | O_CLOEXEC, mode);
  if (descriptor < 0) return make_file_error("open", path);
  return File(descriptor, path);
}

File& File::operator=(File other) noexcept {
  std::swap(descriptor_, other.descriptor_);
  std::swap(path_, other.path_);
  return *this;
}

File::~File() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

Result<size_t> File::read(std::span<char> buffer) const {
  return transfer_all("read", path_, buffer.size(), [&](size_t done_count) {
    return ::read(descriptor_, &buffer[done_count], buffer.size() - done_count);
  });
}

Result<size_t> File::read_at(uint64_t offset, std::span<char> buffer) const {
  return transfer_all("read", path_, buffer.size(), [&](size_t done_count) {
    return pread(descriptor_, &buffer[done_count], buffer.size() - done_count,
                 static_cast<off_t>(offset + done_count));
  });
}

Result<> File::write_at(uint64_t offset, std::string_view bytes) const {
  ASSIGN_OR_RETURN(const size_t count,
                   transfer_all("write", path_, bytes.size(), [&](size_t done_count) {
                     return pwrite(descriptor_, &bytes[done_count], bytes.size() - done_count,
                                   static_cast<off_t>(offset + done_count));
                   }));
  if (count == bytes.size()) return {};
  return make_error(ErrorCode::kIoError, "wrote {} of {} bytes to '{}'", count, bytes.size(),
                    path_.string());
}

Result<> File::sync() const {
  if (fsync(descriptor_) != 0) return make_file_error("sync", path_);
  return {};
}

Result<> File::close() {
  if (::close(std::exchange(descriptor_, -1)) != 0) return make_file_error("write", path_);
  return {};
}

void File::bypass_page_cache() const { fcntl(descriptor_, F_SETFL, O_DIRECT); }

Result<> File::lock() const {
  if (flock(descriptor_, LOCK_EX | LOCK_NB) == 0) return {};
  if (errno != EWOULDBLOCK) return make_file_error("lock", path_);
  return make_error(ErrorCode::kBusy, "'{}' is locked by another process", path_.string());
}

Result<std::string> read_file(const std::filesystem::path& path, size_t max_size) {
  ASSIGN_OR_RETURN(const File file, File::open(path, O_RDONLY));
  std::string bytes;
  std::array<char, 4096> block{};
  while (bytes.size() <= max_size) {
    ASSIGN_OR_RETURN(const size_t count, file.read(block));
    if (count == 0) return bytes;
    bytes.append(block.data(), count);
  }
  return make_error(ErrorCode::kInvalidArgument, "'{}' is larger than the limit of {} bytes",
                    path.string(), max_size);
}

Result<> write_file(const std::filesystem::path& path, std::string_view bytes, Overwrite overwrite,
                    mode_t mode) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const File file(mkostemp(temporary_path.data(), O_CLOEXEC), path);
  if (file.get_descriptor() < 0) return make_file_error("create", path);
  const ScopeExit remove_temporary([&] { unlink(temporary_path.c_str()); });
  if (fchmod(file.get_descriptor(), mode) != 0) return make_file_error("set the mode of", path);
  RETURN_IF_ERROR(file.write_at(0, bytes));
  RETURN_IF_ERROR(file.sync());
  const int status = overwrite == Overwrite::kYes
                         ? rename(temporary_path.c_str(), path.c_str())
                         : rename_without_replacing(AT_FDCWD, temporary_path, AT_FDCWD, path);
  if (status != 0) return make_file_error("create", path);
  return sync_directory(get_parent_directory(path));
}

int rename_without_replacing(int old_directory, const std::string& old_name, int new_directory,
                             const std::string& new_name) {
  const int status =
      renameat2(old_directory, old_name.c_str(), new_directory, new_name.c_str(), RENAME_NOREPLACE);
  if (status == 0 || errno != EINVAL) return status;
  // NFS and many FUSE file systems reject the flag, but only after the kernel has found that the
  // new name does not exist.
  return renameat(old_directory, old_name.c_str(), new_directory, new_name.c_str());
}

Result<> sync_directory(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const File directory, File::open(path, O_RDONLY | O_DIRECTORY));
  return directory.sync();
}

Result<> ensure_directory(const std::filesystem::path& path, mode_t mode) {
  std::error_code ignored;
  if (std::filesystem::is_directory(path, ignored)) return {};
  // A trailing separator makes parent_path() the directory itself.
  if (!path.has_filename() && path.has_relative_path()) {
    return ensure_directory(path.parent_path(), mode);
  }
  if (path.has_parent_path()) RETURN_IF_ERROR(ensure_directory(path.parent_path(), 0777));
  if (mkdir(path.c_str(), mode) != 0) {
    auto error = make_file_error("create directory", path);
    if (!std::filesystem::is_directory(path, ignored)) return error;
  }
  return sync_directory(get_parent_directory(path));
}

}  // namespace larkspur
