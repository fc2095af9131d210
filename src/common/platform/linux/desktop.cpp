#include "common/platform/desktop.hpp"

#include <cstdlib>

namespace larkspur::platform {
namespace {

// See "Command lines" in systemd.service(5).
std::string quote_for_systemd(const std::string& argument) {
  std::string text = "\"";
  for (const char character : argument) {
    if (character == '%' || character == '$') text += character;
    if (character == '"' || character == '\\') text += '\\';
    text += character == '\n' ? "\\n" : character == '\r' ? "\\r" : std::string(1, character);
  }
  return text + '"';
}

}  // namespace

CommandLine make_open_command(const std::filesystem::path& path) { return {"xdg-open", path}; }

bool is_drive_mount_point(const std::filesystem::path& mount_point) {
  const std::string text = mount_point.string() + '/';
  return text.starts_with("/media/") || text.starts_with("/run/media/") ||
         text.starts_with("/mnt/");
}

SystemResult<UserService> describe_user_service(const std::string& name, CommandLine command_line,
                                                const std::string& /*detach_option*/) {
  const char* const config_home = std::getenv("XDG_CONFIG_HOME");
  const std::filesystem::path directory = config_home != nullptr && *config_home == '/'
                                              ? config_home
                                              : get_user_directory() / ".config";
  std::string command;
  for (const std::string& argument : command_line)
    command += (command.empty() ? "" : " ") + quote_for_systemd(argument);
  const std::string unit = name + ".service";
  return UserService{
      .path = directory / "systemd/user" / unit,
      .definition = "[Unit]\nDescription=Larkspur upload queue\n\n[Service]\nExecStart=" + command +
                    "\nRestart=on-failure\nRestartSec=10\n\n[Install]\nWantedBy=default.target\n",
      .enable_command = {"systemctl", "--user", "enable", unit},
      .disable_command = {"systemctl", "--user", "disable", unit},
      .start_command = {"systemctl", "--user", "start", unit},
      .stop_command = {"systemctl", "--user", "stop", unit}};
}

}  // namespace larkspur::platform
