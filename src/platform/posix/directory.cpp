#include "platform/directory.hpp"

#include <dirent.h>
#include <sys/file.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <memory>
#include <mutex>
#include <set>
#include <shared_mutex>
#include <thread>

#include "native_names.hpp"
#include "platform/pending_renames.hpp"
#include "system_call.hpp"

namespace larkspur::platform {
namespace {

constexpr int kLockAttemptCount = 100;
constexpr std::chrono::milliseconds kLockRetryInterval(5);

std::mutex timeout_mutex;
std::set<std::pair<uint64_t, uint64_t>> timed_out_directory_ids;
std::shared_timed_mutex reservation_mutex;
std::atomic<bool> is_exiting = false;

SystemResult<> check_absence(int directory, const char* name) {
  struct stat status{};
  if (fstatat(directory, name, &status, AT_SYMLINK_NOFOLLOW) == 0) {
    return make_failure(std::errc::file_exists);
  }
  if (errno != ENOENT) return get_last_error();
  return {};
}

// Another program, such as flock(1) around this one, may hold the lock indefinitely. After one
// timeout, calls for that directory do not wait until one of them gets the lock.
SystemResult<> lock_directory(const FileHandle& directory) {
  const SystemResult<FileStatus> status = get_status(directory);
  if (!status) return std::unexpected(status.error());
  const std::pair id(status->file_system_id, status->file_id);
  for (int attempt = 1;; ++attempt) {
    const SystemResult<> result = check_call(flock(get_descriptor(directory), LOCK_EX | LOCK_NB));
    {
      const std::scoped_lock lock(timeout_mutex);
      if (attempt == kLockAttemptCount) timed_out_directory_ids.insert(id);
      if (result) timed_out_directory_ids.erase(id);
      if (result || result.error() != std::errc::operation_would_block ||
          timed_out_directory_ids.contains(id)) {
        return result;
      }
    }
    std::this_thread::sleep_for(kLockRetryInterval);
  }
}

// For a drive that no other computer writes. The kernel releases the lock of a killed process.
SystemResult<> rename_under_lock(int source, const char* old_name, int destination,
                                 const char* new_name) {
  const auto lock = open_at(destination, ".", O_RDONLY | O_DIRECTORY);
  if (!lock) return std::unexpected(lock.error());
  if (const auto result = lock_directory(*lock); !result) return result;
  if (const auto result = check_absence(destination, new_name); !result) return result;
  return check_call(renameat(source, old_name, destination, new_name));
}

SystemResult<> rename_over_reservation(int source, const char* old_name, int destination,
                                       const char* new_name) {
  const std::shared_lock lock(reservation_mutex);
  if (is_exiting) return make_failure(std::errc::operation_canceled);
  if (const auto reservation = open_at(destination, new_name, O_WRONLY | O_CREAT | O_EXCL, 0600);
      !reservation) {
    return std::unexpected(reservation.error());
  }
  const SystemResult<> result = check_call(renameat(source, old_name, destination, new_name));
  if (!result) unlinkat(destination, new_name, 0);
  return result;
}

// For NFS and the many FUSE file systems that have no exclusive rename. Only the creation of an
// entry is exclusive there, also among the computers of a share.
SystemResult<> rename_by_creation(int source, const char* old_name, const FileHandle& new_directory,
                                  const char* new_name) {
  const int destination = get_descriptor(new_directory);
  if (const auto result = check_absence(destination, new_name); !result) return result;
  struct stat status{};
  if (fstatat(source, old_name, &status, AT_SYMLINK_NOFOLLOW) != 0) return get_last_error();
  // A directory can replace nothing but an empty directory.
  if (S_ISDIR(status.st_mode)) return check_call(renameat(source, old_name, destination, new_name));
  if (linkat(source, old_name, destination, new_name, 0) == 0) {
    return check_call(unlinkat(source, old_name, 0));
  }
  if (errno == EEXIST) return get_last_error();
  if (list_cached_devices(new_directory)) {
    const SystemResult<> result = rename_under_lock(source, old_name, destination, new_name);
    if (result || result.error() != std::errc::operation_would_block) return result;
  }
  return rename_over_reservation(source, old_name, destination, new_name);
}

}  // namespace

SystemResult<FileHandle> open_child(const FileHandle& directory, const std::string& name,
                                    FileAccess access) {
  return open_at(get_descriptor(directory), name.c_str(), access, FollowLink::kNo, 0600);
}

SystemResult<FileHandle> open_for_lookup(const FileHandle& directory, const std::string& name) {
  return open_at(get_descriptor(directory), name.c_str(), kLookupFlag | O_DIRECTORY | O_NOFOLLOW);
}

SystemResult<> create_child_directory(const FileHandle& directory, const std::string& name,
                                      FileMode mode) {
  return check_call(mkdirat(get_descriptor(directory), name.c_str(), mode));
}

SystemResult<> create_directory(const std::filesystem::path& path, FileMode mode) {
  return check_call(mkdir(path.c_str(), mode));
}

SystemResult<> create_symbolic_link(const FileHandle& directory, const std::string& name,
                                    const std::string& target) {
  return check_call(symlinkat(target.c_str(), get_descriptor(directory), name.c_str()));
}

SystemResult<> set_link_time(const FileHandle& directory, const std::string& name, Timestamp time) {
  return check_call(utimensat(get_descriptor(directory), name.c_str(), make_times(time).data(),
                              AT_SYMLINK_NOFOLLOW));
}

SystemResult<> make_writable(const FileHandle& directory, const std::string& name) {
  return check_call(fchmodat(get_descriptor(directory), name.c_str(), 0600, AT_SYMLINK_NOFOLLOW));
}

SystemResult<> rename_child(const FileHandle& old_directory, const std::string& old_name,
                            const FileHandle& new_directory, const std::string& new_name,
                            Overwrite overwrite) {
  const int source = get_descriptor(old_directory);
  const int destination = get_descriptor(new_directory);
  if (overwrite == Overwrite::kNo) {
    const int status = rename_exclusively(source, old_name.c_str(), destination, new_name.c_str());
    if (status == 0 || (errno != EINVAL && errno != ENOTSUP)) return check_call(status);
    return rename_by_creation(source, old_name.c_str(), new_directory, new_name.c_str());
  }
  return check_call(renameat(source, old_name.c_str(), destination, new_name.c_str()));
}

void finish_renames(std::chrono::milliseconds timeout) {
  is_exiting = true;
  const std::unique_lock lock(reservation_mutex, timeout);
}

SystemResult<std::vector<std::string>> list_names(const FileHandle& directory) {
  // The stream owns its descriptor and moves its position.
  const int descriptor = openat(get_descriptor(directory), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return get_last_error();
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(fdopendir(descriptor), closedir);
  if (!stream) {
    const FileHandle owner(descriptor);
    return get_last_error();
  }
  std::vector<std::string> names;
  while (true) {
    errno = 0;
    const dirent* entry = readdir(stream.get());
    if (entry == nullptr) break;
    const std::string_view name = entry->d_name;
    if (name != "." && name != "..") names.emplace_back(name);
  }
  if (errno != 0) return get_last_error();
  return names;
}

SystemResult<> remove_tree(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::remove_all(path, error);
  if (error) return std::unexpected(error);
  return {};
}

}  // namespace larkspur::platform
