#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "client/archive/manifest.hpp"
#include "common/core/file.hpp"

namespace larkspur {

// Gives restored entries their modes, times and link targets. What the drive cannot keep becomes
// one warning per kind instead of an error. Blocks; thread-safe.
class MetadataWriter {
 public:
  Result<> set_file_metadata(const File& file, const Metadata& metadata);
  // A directory got its mode at its creation, but with all permissions for its owner.
  Result<> set_directory_metadata(const File& directory, const Metadata& metadata);
  // With `may_exist`, accepts an existing link that has the same target.
  Result<> create_symbolic_link(const File& directory, const std::string& name,
                                const Metadata& metadata, bool may_exist);

  std::vector<std::string> list_warnings();

 private:
  struct Loss {
    uint64_t path_count = 0;
    std::filesystem::path first_path;
  };

  Result<> set_time(const File& file, const Metadata& metadata);
  // Returns the error of `result` unless it means that the drive cannot keep `attribute`.
  Result<> record_outcome(const platform::SystemResult<>& result, std::string_view attribute,
                          const std::filesystem::path& path);

  std::mutex mutex_;
  std::map<std::string_view, Loss> losses_;
};

}  // namespace larkspur
