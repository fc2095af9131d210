#include "common/sqlite/writer_lock.hpp"

#include <thread>

namespace larkspur::sqlite {
namespace {

constexpr Duration kPollInterval = 1ms;

}  // namespace

Result<> WriterLock::acquire() {
  if (locked_file_) return {};
  ASSIGN_OR_RETURN(File file, File::open(path_, FileAccess::kCreate));
  const auto deadline = std::chrono::steady_clock::now() + timeout_;
  // A blocking flock would wait forever for a stopped process.
  for (Result<> locked = file.lock(); !locked; locked = file.lock()) {
    if (locked.error().code != ErrorCode::kBusy || std::chrono::steady_clock::now() >= deadline) {
      return locked;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  locked_file_ = std::move(file);
  return {};
}

}  // namespace larkspur::sqlite
