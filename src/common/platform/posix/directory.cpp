#include "common/platform/directory.hpp"

#include <dirent.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <memory>

#include "native_names.hpp"
#include "system_call.hpp"

namespace larkspur::platform {
namespace {

SystemResult<> check_absence(int directory, const char* name) {
  struct stat status{};
  if (fstatat(directory, name, &status, AT_SYMLINK_NOFOLLOW) == 0) {
    return make_failure(std::errc::file_exists);
  }
  if (errno != ENOENT) return get_last_error();
  return {};
}

// Runs `function`, which returns an errno value, in a child process that outlives this one.
SystemResult<> run_to_completion(const std::function<int()>& function) {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const int process_id = start_function([&] {
    setpgid(0, 0);  // A shell and timeout(1) kill the whole process group.
    return function();
  });
  const SystemResult<> started = check_call(process_id);
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  if (!started) return started;
  int status = 0;
  if (const auto waited = retry_transfer([&] { return waitpid(process_id, &status, 0); }); !waited)
    return std::unexpected(waited.error());
  if (status == 0) return {};
  return make_failure(std::errc{WIFEXITED(status) ? WEXITSTATUS(status) : EINTR});
}

SystemResult<> rename_over_reservation(int source, const char* old_name, int destination,
                                       const char* new_name) {
  return run_to_completion([&] {
    const int reservation =
        openat(destination, new_name, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
    if (reservation < 0) return errno;
    close(reservation);
    if (renameat(source, old_name, destination, new_name) == 0) return 0;
    const int error_number = errno;
    unlinkat(destination, new_name, 0);
    return error_number;
  });
}

// For NFS and the many FUSE file systems that have no exclusive rename. Only the creation of an
// entry is exclusive there, also among the computers of a share.
SystemResult<> rename_by_creation(int source, const char* old_name, int destination,
                                  const char* new_name) {
  if (const auto result = check_absence(destination, new_name); !result) return result;
  struct stat status{};
  if (fstatat(source, old_name, &status, AT_SYMLINK_NOFOLLOW) != 0) return get_last_error();
  // A directory can replace nothing but an empty directory.
  if (S_ISDIR(status.st_mode)) return check_call(renameat(source, old_name, destination, new_name));
  if (linkat(source, old_name, destination, new_name, 0) == 0) {
    return check_call(unlinkat(source, old_name, 0));
  }
  if (errno == EEXIST) return get_last_error();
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
    return rename_by_creation(source, old_name.c_str(), destination, new_name.c_str());
  }
  return check_call(renameat(source, old_name.c_str(), destination, new_name.c_str()));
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
