#include "client/daemon/daemon_control.hpp"

#include <fmt/ranges.h>

#include <thread>

#include "common/core/hash.hpp"
#include "common/http/syntax.hpp"
#include "common/platform/desktop.hpp"

namespace larkspur::user_daemon {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kTransitionTimeout = 30s;
constexpr size_t kMaxLogSize = 64 * kKiB;

template <typename Attempt>
std::invoke_result_t<Attempt> retry_until_timeout(Duration timeout, Attempt attempt) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    auto result = attempt();
    if (result || std::chrono::steady_clock::now() >= deadline) return result;
    std::this_thread::sleep_for(kPollInterval);
  }
}

platform::CommandLine make_command_line(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), platform::get_invocation_path().string());
  return arguments;
}

// An inherited working directory could be on a card, which could then not be ejected.
Result<> start_detached(const platform::CommandLine& command_line, const Home& home) {
  const std::filesystem::path directory = platform::get_user_directory();
  RETURN_IF_ERROR(describe_failure(
      platform::start_daemon(
          command_line, home.get_directory() / "daemon.log",
          File::open(directory, FileAccess::kDirectory) ? directory : home.get_directory()),
      "start", command_line.front()));
  return {};
}

Result<> remove_file(const std::filesystem::path& path) {
  return describe_failure(platform::remove_tree(path), "remove", path);
}

Result<> run_command(const platform::CommandLine& command) {
  if (command.empty()) return {};
  ASSIGN_OR_RETURN(const auto process,
                   describe_failure(platform::start_process(command), "run", command.front()));
  ASSIGN_OR_RETURN(const auto status,
                   describe_failure(process->wait_for_exit(), "wait for", command.front()));
  if (status.number == 0) return {};
  return make_error(ErrorCode::kIoError, "`{}` ended with status {}", fmt::join(command, " "),
                    status.number);
}

// The command fails for a service that is not loaded.
void stop_service(const platform::UserService& service) {
  if (!is_absent(service.path)) std::ignore = run_command(service.stop_command);
}

// Each home has a service of its own.
Result<platform::UserService> describe_service(const Home& home,
                                               const std::vector<std::string>& arguments) {
  const std::filesystem::path& directory = home.get_directory();
  ASSIGN_OR_RETURN(const auto resolved,
                   describe_failure(platform::resolve_path(directory), "open", directory));
  const auto default_home = Home::locate({});
  std::string name = "larkspur";
  if (!default_home || platform::resolve_path(default_home->get_directory()) != resolved)
    name += fmt::format("-{:.8}", compute_sha256({resolved.string()}).to_hex());
  return describe_failure(
      platform::describe_user_service(name, make_command_line(arguments), "--detach"),
      "define the service", name);
}

}  // namespace

Result<File> lock_daemon(const Home& home, Duration timeout) {
  RETURN_IF_ERROR(ensure_directory(home.get_directory()));
  ASSIGN_OR_RETURN(File file,
                   File::open(home.get_directory() / "daemon.lock", FileAccess::kCreate));
  const Result<> locked = retry_until_timeout(timeout, [&] { return file.lock(); });
  if (locked) return file;
  if (locked.error().code != ErrorCode::kBusy) return std::unexpected(locked.error());
  return make_error(ErrorCode::kBusy, "a daemon is running for the home '{}'",
                    home.get_directory().string());
}

Result<DaemonAddress> ensure_daemon(const Home& home, const std::vector<std::string>& arguments) {
  const std::filesystem::path log_path = home.get_directory() / "daemon.log";
  Result<File> lock = lock_daemon(home, 0s);
  if (!lock && lock.error().code != ErrorCode::kBusy) return std::unexpected(lock.error());
  if (lock) {
    RETURN_IF_ERROR(remove_file(log_path));
    RETURN_IF_ERROR(lock->close());
    RETURN_IF_ERROR(start_detached(make_command_line(arguments), home));
  }
  auto address =
      retry_until_timeout(kTransitionTimeout, [&] { return DaemonAddress::find_running(home); });
  if (address) return address;
  return make_error(ErrorCode::kTimeout, "the daemon does not answer; '{}' says: {}",
                    log_path.string(), trim_text(read_file(log_path, kMaxLogSize).value_or("")));
}

Result<> stop_daemon(const Home& home) {
  if (is_absent(home.get_directory())) return {};
  // A daemon that is starting writes the file later.
  return retry_until_timeout(kTransitionTimeout, [&]() -> Result<> {
    RETURN_IF_ERROR(remove_file(DaemonAddress::get_path(home)));
    RETURN_IF_ERROR(lock_daemon(home, 0s));
    return {};
  });
}

// Every user can read the browser's arguments, so the token reaches it through a private file.
Result<> open_browser(const Home& home, const DaemonAddress& address) {
  const std::filesystem::path path = std::filesystem::absolute(home.get_directory() / "open.html");
  const std::string page = fmt::format(
      R"(<!doctype html><meta http-equiv="refresh" content="0;url={0}"><a href="{0}">Larkspur</a>)",
      http::escape_html(address.get_page_url()));
  RETURN_IF_ERROR(write_file(path, page, Overwrite::kYes));
  return start_detached(platform::make_open_command(path), home);
}

Result<std::filesystem::path> enable_service(const Home& home,
                                             const std::vector<std::string>& arguments) {
  ASSIGN_OR_RETURN(const platform::UserService service, describe_service(home, arguments));
  if (const std::filesystem::path program = platform::get_invocation_path(); is_absent(program)) {
    return make_error(ErrorCode::kNotFound,
                      "the program '{}' no longer exists; run `larkspur daemon install`",
                      program.string());
  }
  if (!service.path.empty()) {
    RETURN_IF_ERROR(ensure_directory(service.path.parent_path()));
    RETURN_IF_ERROR(write_file(service.path, service.definition, Overwrite::kYes));
  }
  RETURN_IF_ERROR(run_command(service.enable_command));
  return service.path;
}

Result<std::filesystem::path> install_service(const Home& home,
                                              const std::vector<std::string>& arguments) {
  RETURN_IF_ERROR(ensure_directory(home.get_directory()));
  ASSIGN_OR_RETURN(const platform::UserService service, describe_service(home, arguments));
  stop_service(service);
  RETURN_IF_ERROR(enable_service(home, arguments));
  RETURN_IF_ERROR(stop_daemon(home));
  RETURN_IF_ERROR(run_command(service.start_command));
  return service.path;
}

Result<std::filesystem::path> uninstall_service(const Home& home) {
  ASSIGN_OR_RETURN(const platform::UserService service, describe_service(home, {}));
  stop_service(service);
  RETURN_IF_ERROR(run_command(service.disable_command));
  if (!service.path.empty()) RETURN_IF_ERROR(remove_file(service.path));
  RETURN_IF_ERROR(stop_daemon(home));
  return service.path;
}

}  // namespace larkspur::user_daemon
