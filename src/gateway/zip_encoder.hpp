#pragma once

#include <string>

#include "archive/manifest.hpp"

namespace larkspur::gateway {

// Produces the bytes around the members' contents in a streamed ZIP64 archive without compression
// (PKWARE's APPNOTE 4.5). Their number depends only on the paths, so a dry run gives the size.
class ZipEncoder {
 public:
  // Returns what precedes the `size` bytes of a member. A symbolic link's content is its target.
  std::string start_member(std::string path, const Metadata& metadata, uint64_t size);
  // Returns what follows them.
  std::string finish_member(uint32_t crc32);
  // Returns the end of the archive. Call it once.
  std::string finish_archive();

  // Counts the contents too.
  uint64_t get_size() const { return size_; }

 private:
  struct Member {
    std::string path;
    Metadata metadata;
    uint64_t size = 0;
    uint64_t offset = 0;
  };

  // Returns the fields that the local and the central header share.
  std::string encode_common_fields(uint32_t crc32, const std::string& extra_fields) const;
  std::string encode_extra_fields(const std::string& zip64_fields) const;

  Member member_;
  std::string central_directory_;
  uint64_t member_count_ = 0;
  uint64_t size_ = 0;
};

}  // namespace larkspur::gateway
