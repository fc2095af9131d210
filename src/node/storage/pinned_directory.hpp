#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "common/core/file.hpp"

namespace larkspur::storage {

// A directory that is held open, so that its files stay the same if its path leads elsewhere: to
// the empty mount point of an unmounted disk, or to another disk. Copies share the descriptor.
class PinnedDirectory {
 public:
  static Result<PinnedDirectory> open(const std::filesystem::path& path);

  const std::filesystem::path& get_path() const { return directory_->get_path(); }
  // Fails with kIoError unless the path still leads to this directory. It precedes each operation
  // by path, and each write, which a restarted node would not find.
  Result<> check_attached() const;
  // As File::lock.
  Result<> lock() const { return directory_->lock(); }

  Result<File> open_file(const std::string& name, FileAccess access) const;
  // Returns whether the process lacks the permission to read the file.
  bool is_forbidden(const std::string& name) const;
  Result<> remove_file(const std::string& name) const;

 private:
  explicit PinnedDirectory(File directory)
      : directory_(std::make_shared<File>(std::move(directory))) {}

  std::shared_ptr<const File> directory_;
};

}  // namespace larkspur::storage
