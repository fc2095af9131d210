#include "archive/output_tree.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <linux/limits.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "core/hash.hpp"
#include "core/units.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;

// FAT stores modification times in steps of this size.
constexpr int64_t kTimeResolutionSeconds = 2;

std::unexpected<Error> make_exists_error(const fs::path& path) {
  return make_error(ErrorCode::kAlreadyExists, "'{}' already exists, and is never overwritten",
                    path.string());
}

// Converts the return value of a system call.
Result<> check_call(int status, std::string_view verb, const fs::path& path) {
  if (status >= 0) return {};
  const int error_number = errno;
  if (error_number == EEXIST) return make_exists_error(path);
  return make_system_error(error_number, fmt::format("cannot {} '{}'", verb, path.string()));
}

Result<File> open_child(const File& directory, const std::string& name, int flags) {
  fs::path path = name == "." ? directory.get_path() : directory.get_path() / name;
  const int descriptor =
      openat(directory.get_descriptor(), name.c_str(), flags | O_NOFOLLOW | O_CLOEXEC, 0600);
  RETURN_IF_ERROR(check_call(descriptor, "open", path));
  return File(descriptor, std::move(path));
}

Result<File> open_writable(const File& directory, const std::string& name, bool is_resumed) {
  // An earlier run may have made the file read-only just before it was interrupted.
  if (is_resumed) fchmodat(directory.get_descriptor(), name.c_str(), 0600, AT_SYMLINK_NOFOLLOW);
  return open_child(directory, name, O_RDWR | O_CREAT);
}

std::array<timespec, 2> get_times(const Metadata& metadata) {
  constexpr timespec kUnchanged{0, UTIME_OMIT};
  const auto& time = metadata.modification_time;
  if (!time) return {kUnchanged, kUnchanged};
  // By default libfuse 2 ignores, without an error, a change of only one of the two times.
  return {timespec{0, UTIME_NOW}, timespec{time->seconds, time->nanoseconds}};
}

Result<> set_metadata(const File& file, const Metadata& metadata) {
  // FAT and exFAT have no permission bits, and answer EPERM.
  if (fchmod(file.get_descriptor(), metadata.mode) != 0 && errno != EPERM) {
    return check_call(-1, "set the mode of", file.get_path());
  }
  return check_call(futimens(file.get_descriptor(), get_times(metadata).data()), "set the time of",
                    file.get_path());
}

// syncfs(2) does not reach a FUSE driver or an SMB server, and on FAT and exFAT it does not flush
// the drive's cache.
bool has_durable_syncfs(const File& directory) {
  constexpr std::array<uint32_t, 5> kTypes = {EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC,
                                              TMPFS_MAGIC, OVERLAYFS_SUPER_MAGIC};
  struct statfs status{};
  return fstatfs(directory.get_descriptor(), &status) == 0 &&
         std::ranges::count(kTypes, static_cast<uint32_t>(status.f_type)) > 0;
}

Result<> check_free_space(const fs::path& directory, const Totals& totals) {
  struct statvfs status{};
  RETURN_IF_ERROR(check_call(statvfs(directory.c_str(), &status), "write into", directory));
  // A file system without a fixed number of blocks or inodes reports a total of zero.
  const uint64_t free_size = status.f_bavail * status.f_frsize;
  if (status.f_blocks > 0 && totals.size > free_size) {
    return make_error(ErrorCode::kDiskFull, "the disk of '{}' has {} free, but {} are needed",
                      directory.string(), format_size(free_size), format_size(totals.size));
  }
  if (status.f_files > 0 && totals.entry_count > status.f_favail) {
    return make_error(ErrorCode::kDiskFull,
                      "the disk of '{}' has {} free inodes, but {} are needed", directory.string(),
                      status.f_favail, totals.entry_count);
  }
  return {};
}

std::string compute_short_hash(std::string_view first, std::string_view second) {
  return compute_sha256({first, second}).to_hex().substr(0, 32);
}

// Threads that create files in one directory spin on its lock, so a partial file goes into the
// subdirectory that is named after the first digit of its own name.
Result<> create_staging_subdirectories(const File& staging) {
  for (const char digit : std::string_view("0123456789abcdef")) {
    const std::string name(1, digit);
    const int status = mkdirat(staging.get_descriptor(), name.c_str(), 0700);
    if (status != 0 && errno == EEXIST) continue;
    RETURN_IF_ERROR(check_call(status, "create directory", staging.get_path() / name));
  }
  return {};
}

bool is_present(const fs::path& path) {
  std::error_code ignored;
  return fs::exists(fs::symlink_status(path, ignored));
}

bool is_empty_directory(const fs::path& path) {
  std::error_code ignored;
  return fs::is_directory(path, ignored) && fs::is_empty(path, ignored);
}

}  // namespace

Result<std::shared_ptr<const OutputTree>> OutputTree::open(const fs::path& output_path,
                                                           const Entry& root) {
  const bool is_tree = root.metadata.type == EntryType::kDirectory;
  const bool exists = is_present(output_path);
  if (output_path.empty() || (!is_tree && !exists && !output_path.has_filename())) {
    return make_error(ErrorCode::kInvalidArgument, "output path '{}' has no file name",
                      output_path.string());
  }
  const fs::path base_path = is_tree ? output_path : get_parent_directory(output_path);
  const std::string root_name = is_tree ? "" : output_path.filename().string();
  // The manifest cannot contain this name, because the name depends on the manifest's hash.
  const std::string staging_name =
      ".larkspur-partial-" + compute_short_hash(Link{root.record}.to_text(), root_name);
  const fs::path staging_path = base_path / staging_name;
  const bool is_resumed = is_present(staging_path);
  if (exists && !(is_tree && (is_resumed || is_empty_directory(output_path)))) {
    return make_error(ErrorCode::kAlreadyExists,
                      "{}; the output path names the new {} itself, not its parent directory",
                      make_exists_error(output_path).error().message,
                      is_tree ? "directory" : "file");
  }
  RETURN_IF_ERROR(ensure_directory(get_parent_directory(output_path), 0777));
  if (!is_resumed) {
    RETURN_IF_ERROR(check_free_space(exists ? output_path : get_parent_directory(output_path),
                                     root.get_totals()));
  }
  if (is_tree) {
    RETURN_IF_ERROR(ensure_directory(base_path));
    RETURN_IF_ERROR(ensure_directory(staging_path));
  }
  ASSIGN_OR_RETURN(File base, File::open(base_path, O_RDONLY | O_DIRECTORY));
  // NFS locks a regular file only if it is open for writing.
  ASSIGN_OR_RETURN(File lock, is_tree ? open_child(base, staging_name, O_RDONLY | O_DIRECTORY)
                                      : open_writable(base, staging_name, is_resumed));
  RETURN_IF_ERROR(lock.lock());
  if (is_tree) RETURN_IF_ERROR(create_staging_subdirectories(lock));
  return std::make_shared<OutputTree>(std::move(base), root_name, std::move(lock), staging_name,
                                      is_resumed);
}

OutputTree::OutputTree(File base, std::string root_name, File lock, std::string staging_name,
                       bool is_resumed)
    : base_(std::move(base)),
      root_name_(std::move(root_name)),
      lock_(std::move(lock)),
      staging_name_(std::move(staging_name)),
      is_resumed_(is_resumed),
      uses_syncfs_(is_tree() && has_durable_syncfs(base_)) {}

Result<OutputTree::Location> OutputTree::locate_path(const std::string& path) const {
  ASSIGN_OR_RETURN(File directory, open_child(base_, ".", O_PATH | O_DIRECTORY));
  if (path.empty()) return Location{std::move(directory), is_tree() ? "." : root_name_};
  const fs::path relative_path(path);
  for (const fs::path& name : relative_path.parent_path()) {
    ASSIGN_OR_RETURN(directory, open_child(directory, name, O_PATH | O_DIRECTORY));
  }
  return Location{std::move(directory), relative_path.filename()};
}

Result<File> OutputTree::open_directory(const std::string& path) const {
  ASSIGN_OR_RETURN(const Location location, locate_path(path));
  return open_child(location.directory, location.name, O_RDONLY | O_DIRECTORY);
}

std::string OutputTree::get_partial_name(const std::string& path) const {
  if (!is_tree()) return staging_name_;
  const std::string hash = compute_short_hash(path, "");
  return fmt::format("{}/{}/{}", staging_name_, hash.front(), hash);
}

Result<File> OutputTree::open_partial(const std::string& path) const {
  return open_writable(base_, get_partial_name(path), is_resumed_);
}

Result<> OutputTree::finish_entry(const File& file, const Metadata& metadata) const {
  RETURN_IF_ERROR(set_metadata(file, metadata));
  return uses_syncfs_ ? Result<>() : file.sync();
}

Result<> OutputTree::check_completed_file(const std::string& path, const Metadata& metadata,
                                          uint64_t size) const {
  ASSIGN_OR_RETURN(const Location location, locate_path(path));
  struct stat status{};
  RETURN_IF_ERROR(check_call(fstatat(location.directory.get_descriptor(), location.name.c_str(),
                                     &status, AT_SYMLINK_NOFOLLOW),
                             "stat", location.get_path()));
  const auto& time = metadata.modification_time;
  const bool has_same_time = time && time->seconds >= status.st_mtim.tv_sec &&
                             time->seconds < status.st_mtim.tv_sec + kTimeResolutionSeconds;
  if (S_ISREG(status.st_mode) && std::cmp_equal(status.st_size, size) && has_same_time) return {};
  return make_exists_error(location.get_path());
}

Result<Payload> OutputTree::read_partial(const std::string& path, uint64_t offset,
                                         size_t length) const {
  ASSIGN_OR_RETURN(const File file, open_partial(path));
  // After a failed write-back the page cache holds bytes that no later sync writes to the disk.
  posix_fadvise(file.get_descriptor(), static_cast<off_t>(offset), static_cast<off_t>(length),
                POSIX_FADV_DONTNEED);
  PayloadBuffer buffer(length);
  ASSIGN_OR_RETURN(const size_t count, file.read_at(offset, buffer.get_span()));
  return count == length ? std::move(buffer).to_payload() : Payload();
}

Result<> OutputTree::write_partial(const std::string& path, uint64_t offset,
                                   const Payload& bytes) const {
  ASSIGN_OR_RETURN(File file, open_partial(path));
  RETURN_IF_ERROR(file.write_at(offset, bytes.get_bytes()));
  if (bytes.get_size() == kPieceSize) {
    // Starting the writeback now overlaps it with the download, and keeps the final sync short.
    RETURN_IF_ERROR(check_call(sync_file_range(file.get_descriptor(), static_cast<off_t>(offset),
                                               kPieceSize, SYNC_FILE_RANGE_WRITE),
                               "write", file.get_path()));
  }
  return file.close();
}

Result<> OutputTree::finish_partial(const std::string& path, const Metadata& metadata,
                                    uint64_t size, const Payload& prefix) const {
  ASSIGN_OR_RETURN(const File file, open_partial(path));
  RETURN_IF_ERROR(file.write_at(0, prefix.get_bytes()));
  if (is_resumed_) {
    RETURN_IF_ERROR(check_call(ftruncate(file.get_descriptor(), static_cast<off_t>(size)),
                               "truncate", file.get_path()));
  }
  return finish_entry(file, metadata);
}

Result<> OutputTree::publish_partial(const std::string& path) const {
  ASSIGN_OR_RETURN(const Location location, locate_path(path));
  return check_call(rename_without_replacing(base_.get_descriptor(), get_partial_name(path),
                                             location.directory.get_descriptor(), location.name),
                    "create", location.get_path());
}

Result<> OutputTree::create_directory(const std::string& path) const {
  ASSIGN_OR_RETURN(const Location location, locate_path(path));
  return check_call(mkdirat(location.directory.get_descriptor(), location.name.c_str(), 0700),
                    "create directory", location.get_path());
}

Result<OutputTree::NameSet> OutputTree::list_names(const std::string& path) const {
  ASSIGN_OR_RETURN(const File directory, open_directory(path));
  dirent** entries = nullptr;
  const int count = scandirat(directory.get_descriptor(), ".", &entries, nullptr, nullptr);
  RETURN_IF_ERROR(check_call(count, "list", directory.get_path()));
  NameSet names;
  for (dirent* entry : std::span(entries, count)) {
    names.emplace(entry->d_name);
    std::free(entry);
  }
  std::free(static_cast<void*>(entries));
  return names;
}

Result<> OutputTree::create_symbolic_link(const std::string& path, const Metadata& metadata,
                                          bool is_listed) const {
  ASSIGN_OR_RETURN(const Location location, locate_path(path));
  const int directory = location.directory.get_descriptor();
  const char* name = location.name.c_str();
  std::array<char, PATH_MAX + 1> target{};
  if (is_listed) readlinkat(directory, name, target.data(), PATH_MAX);
  if (metadata.link_target != target.data()) {
    RETURN_IF_ERROR(check_call(symlinkat(metadata.link_target.c_str(), directory, name),
                               "create symbolic link", location.get_path()));
  }
  return check_call(utimensat(directory, name, get_times(metadata).data(), AT_SYMLINK_NOFOLLOW),
                    "set the time of", location.get_path());
}

Result<> OutputTree::set_directory_metadata(const std::string& path,
                                            const Metadata& metadata) const {
  ASSIGN_OR_RETURN(const File directory, open_directory(path));
  return finish_entry(directory, metadata);
}

Result<> OutputTree::sync_all() const {
  if (uses_syncfs_) return check_call(syncfs(base_.get_descriptor()), "sync", base_.get_path());
  return base_.sync();
}

Result<> OutputTree::remove_staging() const {
  std::error_code error;
  fs::remove_all(lock_.get_path(), error);
  if (!error) return {};
  return make_system_error(error.value(),
                           fmt::format("cannot remove '{}'", lock_.get_path().string()));
}

}  // namespace larkspur
