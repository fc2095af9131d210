#pragma once

#include <array>
#include <string>
#include <string_view>

#include "common/core/result.hpp"

namespace larkspur {

// The text form of links and recovery keys: a prefix, a version digit, and the base64url of a fixed
// number of bytes and their checksum.
struct WordCodec {
  std::string_view description;  // Names the value in error messages, which never quote it.
  std::string_view prefix;
  // The size of the value in version 1, 2 and so on. The sizes differ, and 0 is no version.
  std::array<size_t, 2> byte_counts;
  ErrorCode error_code;

  // The size of `bytes` selects the version.
  std::string encode(std::string_view bytes) const;
  // Accepts `text` as it was pasted: see clean_pasted_token.
  Result<std::string> decode(std::string_view text) const;
};

}  // namespace larkspur
