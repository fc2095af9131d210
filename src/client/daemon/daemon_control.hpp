#pragma once

#include "client/daemon/daemon_address.hpp"
#include "common/core/file.hpp"

// Starts and stops the daemon of a home from another process. All functions block. `arguments`
// make this program run that daemon in the foreground.
namespace larkspur::user_daemon {

// The daemon holds this lock while it runs. Returns kBusy if it stays taken for `timeout`.
Result<File> lock_daemon(const Home& home, Duration timeout);

// Returns the address of the running daemon, or of a new one that logs to daemon.log.
Result<DaemonAddress> ensure_daemon(const Home& home, const std::vector<std::string>& arguments);
// Succeeds also if none runs.
Result<> stop_daemon(const Home& home);
Result<> open_browser(const Home& home, const DaemonAddress& address);

// These return the path of the service's definition, which is empty on Windows. The first takes
// effect at the next login, and the second also replaces a running daemon.
Result<std::filesystem::path> enable_service(const Home& home,
                                             const std::vector<std::string>& arguments);
Result<std::filesystem::path> install_service(const Home& home,
                                              const std::vector<std::string>& arguments);
Result<std::filesystem::path> uninstall_service(const Home& home);

}  // namespace larkspur::user_daemon
