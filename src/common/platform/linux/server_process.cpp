#include "common/platform/server_process.hpp"

#include <malloc.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <iterator>
#include <sstream>

#include "system_call.hpp"

namespace larkspur::platform {
namespace {

// Returns the bytes that precede the end of the file or an error.
std::string read_from_start(const FileHandle& file) {
  std::string text;
  std::array<char, 4096> block{};
  while (const size_t count = read_some_at(file, text.size(), block).value_or(0)) {
    text.append(block.data(), count);
  }
  return text;
}

}  // namespace

uint32_t get_user_id() { return getuid(); }

uint32_t get_group_id() { return getgid(); }

bool is_superuser() { return geteuid() == 0; }

void configure_heap(size_t retained_size) {
  mallopt(M_ARENA_MAX, 1);
  mallopt(M_MMAP_THRESHOLD, static_cast<int>(retained_size));
  mallopt(M_TRIM_THRESHOLD, static_cast<int>(retained_size));
}

void trim_heap() { malloc_trim(0); }

uint64_t get_resident_bytes() {
  uint64_t mapped_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count >> resident_page_count;
  return resident_page_count * getpagesize();
}

SystemResult<ProgramOutput> run_program(const CommandLine& command_line) {
  const int descriptor = memfd_create("output", MFD_CLOEXEC);
  if (descriptor < 0) return get_last_error();
  const FileHandle output(descriptor);
  const auto id =
      spawn_program(command_line, {kNullDevice, descriptor, STDERR_FILENO}, Session::kShared);
  if (!id) return std::unexpected(id.error());
  int status = 0;
  waitpid(*id, &status, 0);
  return ProgramOutput{status == 0, read_from_start(output)};
}

std::optional<std::string> get_start_time(ProcessId id) {
  const auto file = open_file("/proc/" + std::to_string(id) + "/stat", FileAccess::kRead);
  if (!file) return std::nullopt;
  const std::string status = read_from_start(*file);
  // The fields after the parenthesized name start with number 3 of proc(5).
  constexpr size_t kState = 0;
  constexpr size_t kThreadCount = 17;
  constexpr size_t kStartTime = 19;
  std::istringstream stream(status.substr(status.rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(stream), {});
  if (fields.size() <= kStartTime || (fields[kState] == "Z" && fields[kThreadCount] == "1")) {
    return std::nullopt;
  }
  return fields[kStartTime];
}

void send_signal(ProcessId id, int signal_number) { kill(id, signal_number); }

bool is_termination_pending(ProcessId thread_id) {
  const auto file = open_file("/proc/" + std::to_string(thread_id) + "/status", FileAccess::kRead);
  if (!file) return false;
  uint64_t pending_mask = 0;
  std::istringstream stream(read_from_start(*file));
  for (std::string line; std::getline(stream, line);) {
    if (line.starts_with("SigPnd:") || line.starts_with("ShdPnd:")) {
      pending_mask |= std::stoull(line.substr(line.find(':') + 1), nullptr, 16);
    }
  }
  return std::ranges::any_of(std::array{SIGHUP, SIGINT, SIGQUIT, SIGABRT, SIGKILL, SIGTERM},
                             [&](int number) { return (pending_mask >> (number - 1) & 1) != 0; });
}

bool is_signal_ignored(int signal_number) {
  struct sigaction action{};
  sigaction(signal_number, nullptr, &action);
  return action.sa_handler == SIG_IGN;
}

}  // namespace larkspur::platform
