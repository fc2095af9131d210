#include "common/platform/desktop.hpp"

#include <cstdlib>

namespace larkspur::platform {

std::filesystem::path get_user_directory() {
  const char* const directory = std::getenv("HOME");
  return directory == nullptr ? "/" : directory;
}

bool has_posix_shell() { return true; }

}  // namespace larkspur::platform
