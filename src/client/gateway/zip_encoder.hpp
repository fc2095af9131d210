#pragma once

#include <string>

#include "client/archive/manifest.hpp"

namespace larkspur::gateway {

// Produces a streamed ZIP64 archive without compression (PKWARE's APPNOTE 4.5). Its size does not
// depend on the files' bytes, so a dry run without encode_content gives it.
class ZipEncoder {
 public:
  // Returns the name that the entry at `path` gets. Two paths can get the same name.
  static std::string get_member_name(std::string path);

  // Returns what precedes the content of a file, or all of any other entry.
  std::string start_member(std::string name, const Entry& entry);
  // Returns the encoding of the file's next bytes.
  std::string encode_content(std::string_view bytes);
  // Returns what follows the content.
  std::string finish_member();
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
    // A reader that streams finds the end of a member only if its checksum precedes it, or if it is
    // a deflate stream. So a file is one, of stored blocks.
    bool is_deflated = false;
    uint64_t encoded_size = 0;
    uint64_t consumed_size = 0;
    uint32_t crc32 = 0;

    bool is_large() const { return encoded_size > UINT32_MAX; }
  };

  // Returns the fields that the local and the central header share.
  std::string encode_common_fields(uint32_t size_field, const std::string& extra_fields) const;
  std::string encode_extra_fields(const std::string& zip64_fields) const;

  Member member_;
  std::string central_directory_;
  uint64_t member_count_ = 0;
  uint64_t size_ = 0;
};

}  // namespace larkspur::gateway
