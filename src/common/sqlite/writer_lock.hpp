#pragma once

#include <filesystem>
#include <optional>

#include "common/core/file.hpp"

namespace larkspur::sqlite {

// Before version 3.51.3, SQLite can lose committed pages if one connection commits while another
// starts a checkpoint (the "WAL-reset bug"). A commit runs its checkpoint after it has released
// SQLite's write lock, so writers also hold this one, on the file DATABASE-lock.
class WriterLock {
 public:
  WriterLock(const std::filesystem::path& database_path, Duration timeout)
      : path_(database_path.string() + "-lock"), timeout_(timeout) {}

  // Has no effect if the lock is held. Returns kBusy after the timeout.
  Result<> acquire();
  void release() { locked_file_.reset(); }

 private:
  std::filesystem::path path_;
  Duration timeout_;
  std::optional<File> locked_file_;
};

}  // namespace larkspur::sqlite
