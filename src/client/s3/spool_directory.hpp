#pragma once

#include <filesystem>
#include <map>

#include "common/core/result.hpp"
#include "wire/s3.pb.h"

namespace larkspur::s3 {

// The files of one multipart upload. Each method blocks, and makes its change durable.
struct SpoolDirectory {
  struct Content {
    wire::SpooledUpload upload;
    std::map<uint32_t, wire::SpooledPart> parts{};
  };

  Result<> create_upload(wire::SpooledUpload upload) const;
  // Also removes the files that no intact record names. Fails with kNotFound or kCorruptData if the
  // upload has no intact record.
  Result<Content> load_content() const;
  // Then removes the file `obsolete_name`, unless that is empty.
  Result<> write_part(uint32_t number, const wire::SpooledPart& part,
                      const std::string& obsolete_name) const;
  Result<> remove_upload() const;

  std::filesystem::path path;
};

Result<std::vector<std::string>> list_file_names(const std::filesystem::path& directory);

}  // namespace larkspur::s3
