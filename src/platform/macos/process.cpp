#include "platform/process.hpp"

#include <unistd.h>

#include <array>
#include <cstdlib>
#include <mutex>
#include <thread>

#include "system_call.hpp"

namespace larkspur::platform {

// macOS has no affinity masks.
size_t count_usable_cores() { return std::thread::hardware_concurrency(); }

std::filesystem::path get_user_data_directory() {
  const char* home = std::getenv("HOME");
  if (home == nullptr || *home == '\0') return {};
  return std::filesystem::path(home) / "Library/Application Support";
}

std::string get_system_id() {
  std::array<unsigned char, 16> id{};
  const timespec timeout{.tv_sec = 5, .tv_nsec = 0};
  gethostuuid(id.data(), &timeout);
  return {id.begin(), id.end()};
}

// caffeinate(8) holds the power assertion until this process exits. Taking it directly would need
// the IOKit framework, which only Apple's SDK has.
void prevent_idle_sleep() {
  static std::once_flag flag;
  std::call_once(flag, [] {
    std::ignore = spawn_program({"/usr/bin/caffeinate", "-i", "-w", std::to_string(getpid())},
                                {kNullDevice, kNullDevice, kNullDevice}, Session::kShared);
  });
}

}  // namespace larkspur::platform
