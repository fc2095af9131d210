#pragma once

#include <optional>

#include "common/core/file.hpp"

// The locks by which the commands of one home exclude each other. All functions block.
namespace larkspur {

// An exclusive lock on a file that exists only for it.
class LockFile {
 public:
  // Returns kBusy if another process has the lock.
  static Result<LockFile> acquire(const std::filesystem::path& path);

  LockFile(LockFile&& other) noexcept : file_(std::exchange(other.file_, {})) {}
  ~LockFile();

 private:
  explicit LockFile(File file) : file_(std::move(file)) {}

  std::optional<File> file_;
};

// SQLite's WAL needs memory that all its users share. This marks `database_path` as used by this
// computer for as long as the result is open, and returns kBusy while another computer uses it.
Result<File> register_computer(const std::filesystem::path& database_path,
                               std::string_view system_id);

}  // namespace larkspur
