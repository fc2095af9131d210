#pragma once

#include <optional>
#include <string>

#include "common/core/hash.hpp"

namespace larkspur::cache {

inline std::string prepend_checksum(std::string_view content) {
  return compute_sha256({content}).to_bytes().append(content);
}

// Returns the content, or nothing if `bytes` is damaged.
inline std::optional<std::string_view> verify_checksum(std::string_view bytes) {
  const std::string_view content = bytes.substr(std::min(bytes.size(), Digest::kSize));
  if (bytes.starts_with(compute_sha256({content}).get_view())) return content;
  return std::nullopt;
}

}  // namespace larkspur::cache
