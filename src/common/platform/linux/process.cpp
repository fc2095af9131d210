#include "common/platform/process.hpp"

#include <sched.h>
#include <sys/auxv.h>
#include <sys/resource.h>

#include <algorithm>
#include <bit>
#include <csignal>
#include <cstdlib>
#include <fstream>

#include "common/platform/child_process.hpp"
#include "common/platform/memory.hpp"
#include "system_call.hpp"

namespace larkspur::platform {

// The child shares the descriptors: closing copies of them would flush the files of NFS and FUSE,
// and consume their write errors.
int start_function(std::function<int()> function) {
  std::vector<char> stack(size_t{64} * 1024);
  const auto call_function = [](void* argument) {
    return (*static_cast<std::function<int()>*>(argument))();
  };
  return clone(call_function, stack.data() + stack.size(),
               CLONE_VM | CLONE_VFORK | CLONE_FILES | SIGCHLD, &function);
}

std::vector<int> list_process_ids() {
  std::vector<int> ids;
  std::error_code error;
  for (std::filesystem::directory_iterator item("/proc", error), end; !error && item != end;
       item.increment(error)) {
    if (const auto id = std::strtol(item->path().filename().c_str(), nullptr, 10); id > 0)
      ids.push_back(static_cast<int>(id));
  }
  return ids;
}

size_t count_usable_cores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof(cores), &cores);
  return CPU_COUNT(&cores);
}

// Each line of /proc/self/cgroup is ID:CONTROLLERS:PATH, and the limits of all ancestors apply.
uint64_t get_usable_memory_bytes() {
  rlimit address_space{RLIM_INFINITY, RLIM_INFINITY};
  getrlimit(RLIMIT_AS, &address_space);
  uint64_t byte_count = std::min<uint64_t>(get_physical_memory_bytes(), address_space.rlim_cur);
  std::ifstream groups("/proc/self/cgroup");
  for (std::string id, controllers, path; std::getline(groups, id, ':') &&
                                          std::getline(groups, controllers, ':') &&
                                          std::getline(groups, path);) {
    if (!controllers.empty() && controllers != "memory") continue;
    std::filesystem::path directory = "/sys/fs/cgroup/" + controllers;
    for (const std::filesystem::path& name : std::filesystem::path("." + path)) {
      directory /= name;
      std::ifstream file(directory /
                         (controllers.empty() ? "memory.max" : "memory.limit_in_bytes"));
      if (uint64_t limit = 0; file >> limit) byte_count = std::min(byte_count, limit);
    }
  }
  return byte_count;
}

std::filesystem::path get_user_data_directory() {
  const char* data_home = std::getenv("XDG_DATA_HOME");
  if (data_home != nullptr && *data_home == '/') return data_home;
  const char* home = std::getenv("HOME");
  if (home == nullptr || *home == '\0') return {};
  return std::filesystem::path(home) / ".local/share";
}

std::string get_system_id() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

// Linux has no such call: the desktop decides, and users run the command under systemd-inhibit.
std::shared_ptr<void> prevent_idle_sleep() { return nullptr; }

std::filesystem::path get_executable_path() {
  return std::filesystem::read_symlink("/proc/self/exe");
}

std::filesystem::path get_invocation_path() {
  std::error_code error;
  return std::filesystem::absolute(std::bit_cast<const char*>(getauxval(AT_EXECFN)), error);
}

}  // namespace larkspur::platform
