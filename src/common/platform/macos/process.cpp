#include "common/platform/process.hpp"

#include <libproc.h>
#include <mach-o/dyld.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <thread>

#include "common/platform/child_process.hpp"
#include "common/platform/memory.hpp"
#include "system_call.hpp"

namespace larkspur::platform {

int start_function(std::function<int()> function) {
  const int process_id = fork();
  if (process_id == 0) _exit(function());
  return process_id;
}

std::vector<int> list_process_ids() {
  // Every process id is below 100,000.
  std::vector<int> ids(100'000);
  ids.resize(std::max(proc_listallpids(ids.data(), static_cast<int>(ids.size() * sizeof(int))), 0));
  return ids;
}

uint64_t get_usable_memory_bytes() { return get_physical_memory_bytes(); }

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

// caffeinate(8) holds the power assertion at most until this process exits. Taking it directly
// would need the IOKit framework, which only Apple's SDK has.
std::shared_ptr<void> prevent_idle_sleep() {
  auto process = start_process({"/usr/bin/caffeinate", "-i", "-w", std::to_string(getpid())});
  if (!process) return nullptr;
  const std::shared_ptr<ChildProcess> child = std::move(*process);
  return {child.get(), [child](void*) { child->request_exit(); }};
}

std::filesystem::path get_executable_path() {
  uint32_t size = 0;
  _NSGetExecutablePath(nullptr, &size);
  std::string path(size, '\0');
  _NSGetExecutablePath(path.data(), &size);
  return std::filesystem::absolute(path.c_str());
}

std::filesystem::path get_invocation_path() { return get_executable_path(); }

}  // namespace larkspur::platform
