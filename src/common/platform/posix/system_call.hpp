#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>
#include <functional>
#include <string>
#include <vector>

#include "common/platform/file.hpp"

// What the files of posix/, linux/ and macos/ share.
namespace larkspur::platform {

inline int get_descriptor(const FileHandle& file) {
  return static_cast<int>(file.get_native_value());
}

inline std::unexpected<std::error_code> get_last_error() { return make_failure(std::errc{errno}); }

// Converts the return value of a call that sets errno.
inline SystemResult<> check_call(int status) {
  if (status < 0) return get_last_error();
  return {};
}

// Repeats a read, write or wait that a signal interrupts.
template <typename Transfer>
SystemResult<size_t> retry_transfer(Transfer transfer) {
  while (true) {
    if (const ssize_t count = transfer(); count >= 0) return count;
    if (errno != EINTR) return get_last_error();
  }
}

// Returns the argument of futimens(2). It sets the access time too, because by default libfuse 2
// ignores, without an error, a change of only one of the two times.
inline std::array<timespec, 2> make_times(Timestamp modification_time) {
  return {timespec{0, UTIME_NOW},
          timespec{modification_time.seconds, modification_time.nanoseconds}};
}

SystemResult<FileHandle> open_at(int directory, const char* name, int flags, FileMode mode = 0);
SystemResult<FileHandle> open_at(int directory, const char* name, FileAccess access,
                                 FollowLink follow_link, FileMode mode);

// The descriptors that become a child's standard streams; kNullDevice stands for /dev/null.
using StandardDescriptors = std::array<int, 3>;
inline constexpr int kNullDevice = -1;
enum class Session { kShared, kNew };

// Searches PATH for a program name without '/'. Returns the process id. For `variables`, see
// ProcessGroup::start.
SystemResult<int> spawn_program(std::vector<std::string> command_line,
                                const StandardDescriptors& descriptors, Session session,
                                std::vector<std::string> variables = {},
                                const std::filesystem::path& working_directory = {});

// linux/ and macos/ each define the following.

// As fork(2), but the child exits with the result of `function`, which may only make system calls.
int start_function(std::function<int()> function);
std::vector<int> list_process_ids();
// Implements FileAccess::kReadUncached for an open file.
SystemResult<> disable_caching(const FileHandle& file);
// As renameat(2), but fails with EEXIST if `new_name` exists.
int rename_exclusively(int old_directory, const char* old_name, int new_directory,
                       const char* new_name);

}  // namespace larkspur::platform
