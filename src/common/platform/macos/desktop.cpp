#include "common/platform/desktop.hpp"

#include <unistd.h>

namespace larkspur::platform {
namespace {

std::string format_string_element(const std::string& value) {
  std::string text = "<string>";
  for (const char character : value) {
    const bool is_markup = character == '&' || character == '<' || character == '>';
    text += is_markup ? "&#" + std::to_string(character) + ';' : std::string(1, character);
  }
  return text + "</string>\n";
}

}  // namespace

CommandLine make_open_command(const std::filesystem::path& path) { return {"/usr/bin/open", path}; }

bool is_drive_mount_point(const std::filesystem::path& mount_point) {
  return mount_point.parent_path() == "/Volumes";
}

SystemResult<UserService> describe_user_service(const std::string& name, CommandLine command_line,
                                                const std::string& /*detach_option*/) {
  std::string definition =
      "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<plist version=\"1.0\"><dict>\n"
      "<key>Label</key>" +
      format_string_element(name) + "<key>ProgramArguments</key><array>\n";
  for (const std::string& argument : command_line) definition += format_string_element(argument);
  definition +=
      "</array>\n<key>RunAtLoad</key><true/>\n"
      "<key>KeepAlive</key><dict><key>SuccessfulExit</key><false/></dict>\n"
      // Any other type throttles the reads of a card.
      "<key>ProcessType</key><string>Interactive</string>\n</dict></plist>\n";
  const auto path = get_user_directory() / "Library/LaunchAgents" / (name + ".plist");
  const std::string domain = "gui/" + std::to_string(getuid());
  return UserService{.path = path,
                     .definition = std::move(definition),
                     .start_command = {"/bin/launchctl", "bootstrap", domain, path},
                     .stop_command = {"/bin/launchctl", "bootout", domain, path}};
}

}  // namespace larkspur::platform
