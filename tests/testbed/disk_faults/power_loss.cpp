// Usage: testbed-power-loss DATA_DIRECTORY LOG_DIRECTORY
//
// Reverts the unsynced writes of a killed process, and prints their number.

#include <fcntl.h>

#include <cerrno>
#include <iostream>
#include <span>
#include <system_error>

#include "undo_log.hpp"

namespace {

std::size_t revert_directory(const std::filesystem::path& data_directory,
                             const std::filesystem::path& log_directory) {
  std::size_t write_count = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(data_directory)) {
    struct statx file{};
    if (::statx(AT_FDCWD, entry.path().c_str(), AT_SYMLINK_NOFOLLOW, testbed::kStatxMask, &file) !=
        0) {
      throw std::system_error(errno, std::generic_category(), entry.path().string());
    }
    write_count += testbed::UndoLog(log_directory, file).revert_writes(entry.path());
  }
  return write_count;
}

}  // namespace

int main(int argc, char** argv) {
  const std::span arguments(argv, static_cast<std::size_t>(argc));
  if (arguments.size() != 3) {
    std::cerr << "usage: testbed-power-loss DATA_DIRECTORY LOG_DIRECTORY\n";
    return 2;
  }
  try {
    std::cout << revert_directory(arguments[1], arguments[2]) << '\n';
    return 0;
  } catch (const std::exception& error) {
    std::cerr << "testbed-power-loss: " << error.what() << '\n';
    return 1;
  }
}
