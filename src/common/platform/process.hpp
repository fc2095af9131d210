#pragma once

#include <filesystem>
#include <memory>
#include <string_view>

#include "common/platform/file.hpp"

// The running process and its user.
namespace larkspur::platform {

// Makes the standard streams binary and the console UTF-8, initializes sockets, turns SIGPIPE into
// an error of the write, and raises the limit on open files to the hard limit. Idempotent.
void prepare_process();
// The kernel drops a signal that has its default action in PID 1, as in a container. This gives
// SIGINT and SIGTERM a handler there that ends the process, unless they have another action.
void emulate_default_stop_signals();

// Returns how many files and sockets the process can have open.
size_t get_descriptor_limit();
// Unlike std::thread::hardware_concurrency, omits the cores that this process may not use.
size_t count_usable_cores();
uint64_t get_physical_memory_bytes();
// Returns the directory for the data of this user's applications, or an empty path if the
// environment names none.
std::filesystem::path get_user_data_directory();
// Returns a text that all processes of the running system share, and no other computer has.
std::string get_system_id();
// Returns whether the permission bits let every user read the file. Windows has no such bits.
bool is_world_readable(const std::filesystem::path& path);
// Returns whether the file belongs to the effective user. Always true on Windows.
bool is_owned_by_user(const std::filesystem::path& path);
// Keeps the machine from sleeping while idle, for as long as the result exists. At most one may
// exist at a time. Has no effect on Linux.
[[nodiscard]] std::shared_ptr<void> prevent_idle_sleep();

enum class StandardStream { kInput, kOutput, kError };

bool is_terminal(StandardStream stream);
// Unlike get_status, it needs nothing of an inherited `stream` but its type.
bool is_regular_file(const FileHandle& stream);
// Blocks until all bytes are written. It neither buffers nor allocates.
SystemResult<> write_standard_stream(StandardStream stream, std::string_view bytes);

// Ends the process as if it had no handler for `signal_number`, which tells a shell to leave a
// loop.
[[noreturn]] void exit_by_signal(int signal_number);
// Ends the process silently if the last failed write to stdout found its pipe without a reader.
void exit_if_pipe_is_broken();

}  // namespace larkspur::platform
