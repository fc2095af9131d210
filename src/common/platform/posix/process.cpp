#include "common/platform/process.hpp"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>

#include "native_names.hpp"
#include "system_call.hpp"

namespace larkspur::platform {

void prepare_process() {
  // The next file to be opened would take the place of a closed stream. Each use of these fails.
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0)
      open("/dev/null", descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY);
  }
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = std::max(limit.rlim_cur, std::min(limit.rlim_max, kMaxDescriptorLimit));
  setrlimit(RLIMIT_NOFILE, &limit);
}

void emulate_default_stop_signals() {
  if (getpid() != 1) return;
  for (const int signal_number : {SIGINT, SIGTERM}) {
    struct sigaction action{};
    sigaction(signal_number, nullptr, &action);
    if (action.sa_handler == SIG_DFL) std::signal(signal_number, exit_by_signal);
  }
}

uint64_t get_physical_memory_bytes() {
  return static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) *
         static_cast<uint64_t>(sysconf(_SC_PAGESIZE));
}

size_t get_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

SystemResult<int> spawn_program(std::vector<std::string> command_line,
                                const StandardDescriptors& descriptors, Session session,
                                std::vector<std::string> variables,
                                const std::filesystem::path& working_directory) {
  // While this signal is ignored, as a parent may have left it, the system discards exit statuses.
  std::signal(SIGCHLD, SIG_DFL);
  // Of two definitions of a name, a shell takes the last.
  std::vector<char*> environment;
  for (char** variable = environ; *variable != nullptr; ++variable)
    environment.push_back(*variable);
  for (std::string& variable : variables) environment.push_back(variable.data());
  environment.push_back(nullptr);
  std::vector<char*> arguments(command_line.size() + 1);
  std::ranges::transform(command_line, arguments.begin(), [](auto& word) { return word.data(); });
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (int stream = 0; const int descriptor : descriptors) {
    if (descriptor == kNullDevice) {
      posix_spawn_file_actions_addopen(&actions, stream++, "/dev/null", O_RDWR, 0);
    } else {
      posix_spawn_file_actions_adddup2(&actions, descriptor, stream++);
    }
  }
  if (!working_directory.empty())
    posix_spawn_file_actions_addchdir_np(&actions, working_directory.c_str());
  const int flags = close_other_descriptors(actions) | POSIX_SPAWN_SETSIGDEF |
                    (session == Session::kNew ? POSIX_SPAWN_SETSID : 0);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  // A child would inherit that prepare_process ignores these.
  sigset_t default_signals;
  sigemptyset(&default_signals);
  sigaddset(&default_signals, SIGPIPE);
  sigaddset(&default_signals, SIGXFSZ);
  posix_spawnattr_setsigdefault(&attributes, &default_signals);
  posix_spawnattr_setflags(&attributes, static_cast<short>(flags));
  pid_t id = 0;
  const int error_number = posix_spawnp(&id, arguments.front(), &actions, &attributes,
                                        arguments.data(), environment.data());
  posix_spawn_file_actions_destroy(&actions);
  posix_spawnattr_destroy(&attributes);
  if (error_number != 0) return make_failure(std::errc{error_number});
  return id;
}

bool is_regular_file(const FileHandle& stream) {
  const auto status = get_status(stream);
  return status && status->type == FileType::kRegular;
}

bool is_terminal(StandardStream stream) { return isatty(std::to_underlying(stream)) != 0; }

SystemResult<> write_standard_stream(StandardStream stream, std::string_view bytes) {
  pollfd request{.fd = std::to_underlying(stream), .events = POLLOUT};
  while (!bytes.empty()) {
    const auto count =
        retry_transfer([&] { return write(request.fd, bytes.data(), bytes.size()); });
    if (count) {
      bytes.remove_prefix(*count);
    } else if (count.error() == std::errc::operation_would_block) {
      // Another process that shares the stream has made it non-blocking.
      poll(&request, 1, -1);
    } else {
      return std::unexpected(count.error());
    }
  }
  return {};
}

void exit_by_signal(int signal_number) {
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
  std::_Exit(128 + signal_number);
}

bool is_owned_by_user(const std::filesystem::path& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 && status.st_uid == geteuid();
}

bool is_world_readable(const std::filesystem::path& path) {
  using std::filesystem::perms;
  std::error_code error;
  perms needed = perms::others_read;
  for (auto entry = std::filesystem::canonical(path, error); entry.has_relative_path();
       entry = entry.parent_path()) {
    if ((std::filesystem::status(entry, error).permissions() & needed) == perms::none) return false;
    needed = perms::others_exec;
  }
  return !error;
}

void exit_if_pipe_is_broken() {
  if (errno == EPIPE) exit_by_signal(SIGPIPE);
}

}  // namespace larkspur::platform
