#pragma once

#include "common/platform/child_process.hpp"

// The conventions of the system's desktop.
namespace larkspur::platform {

// Returns the command that opens a file in the user's default application for it.
CommandLine make_open_command(const std::filesystem::path& path);

// Returns the directory of the user's own files, or the root if the environment names none.
std::filesystem::path get_user_directory();

// Returns whether the desktop mounts cards and external drives at `mount_point`.
bool is_drive_mount_point(const std::filesystem::path& mount_point);

// How the system runs a program from each login of this user on.
struct UserService {
  std::filesystem::path path;  // Of the file with `definition`. Empty if the system needs none.
  std::string definition;
  // Each may be empty.
  CommandLine enable_command;
  CommandLine disable_command;
  CommandLine start_command;
  CommandLine stop_command;
};

// `command_line` runs the program in the foreground, and with `detach_option` appended in the
// background. Fails with invalid_argument if the system's format cannot hold it.
SystemResult<UserService> describe_user_service(const std::string& name, CommandLine command_line,
                                                const std::string& detach_option);

// Returns false where the user types commands into cmd.exe or PowerShell.
bool has_posix_shell();

}  // namespace larkspur::platform
