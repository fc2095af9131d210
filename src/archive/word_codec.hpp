#pragma once

#include <string>
#include <string_view>

#include "core/result.hpp"

namespace larkspur {

// The text form of links and recovery keys: a prefix, a version digit, and the base64url of a fixed
// number of bytes and their checksum.
struct WordCodec {
  std::string_view description;  // Names the value in error messages, which never quote it.
  std::string_view prefix;
  size_t byte_count;
  ErrorCode error_code;

  std::string encode(std::string_view bytes) const;
  // Ignores a byte-order mark and white space, which mail programs insert into long words.
  Result<std::string> decode(std::string_view text) const;
};

}  // namespace larkspur
