#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>

#include "common/core/check.hpp"

namespace larkspur {

// A new directory that the destructor removes with its content.
class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(
      const std::filesystem::path& parent = std::filesystem::temp_directory_path()) {
    std::string path = parent / "larkspur-XXXXXX";
    check_invariant(mkdtemp(path.data()) != nullptr, "the parent directory is writable");
    path_ = path;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace larkspur
