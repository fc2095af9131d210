#include "common/platform/desktop.hpp"

#include <cstdlib>

#include "system_call.hpp"

namespace larkspur::platform {
namespace {

// Unlike a scheduled task at logon, this key needs no administrator.
constexpr const char* kRunKey = R"(HKCU\Software\Microsoft\Windows\CurrentVersion\Run)";
constexpr size_t kMaxRunCommandLength = 260;

}  // namespace

CommandLine make_open_command(const std::filesystem::path& path) {
  return {"explorer.exe", std::filesystem::path(path).make_preferred().string()};
}

std::filesystem::path get_user_directory() {
  const wchar_t* const directory = _wgetenv(L"USERPROFILE");
  return directory == nullptr ? L"\\" : directory;
}

bool is_drive_mount_point(const std::filesystem::path& mount_point) {
  const wchar_t* const system_drive = _wgetenv(L"SystemDrive");
  return system_drive == nullptr || mount_point.has_relative_path() ||
         mount_point.root_name() != system_drive;
}

SystemResult<UserService> describe_user_service(const std::string& name, CommandLine command_line,
                                                const std::string& detach_option) {
  command_line.push_back(detach_option);
  const std::string command = join_arguments(command_line);
  if (command.size() > kMaxRunCommandLength) return make_failure(std::errc::invalid_argument);
  return UserService{.enable_command = {"reg.exe", "add", kRunKey, "/f", "/v", name, "/d", command},
                     .disable_command = {"reg.exe", "delete", kRunKey, "/f", "/v", name},
                     .start_command = std::move(command_line)};
}

bool has_posix_shell() { return false; }

}  // namespace larkspur::platform
