#pragma once

#include <string_view>

#include "common/core/bytes.hpp"
#include "common/core/result.hpp"

namespace larkspur {

// A token is the prefix and that many random bytes in hex.
inline constexpr std::string_view kInvitationTokenPrefix = "lsi_";
inline constexpr size_t kInvitationTokenEntropySize = 16;

inline Result<> validate_invitation_token(std::string_view token) {
  if (token.starts_with(kInvitationTokenPrefix)) {
    const auto bytes = decode_hex(token.substr(kInvitationTokenPrefix.size()));
    if (bytes && bytes->size() == kInvitationTokenEntropySize) return {};
  }
  return make_error(ErrorCode::kInvalidInvitation,
                    "the invitation token is malformed: expected '{}' and {} hexadecimal digits; "
                    "copy the whole token again",
                    kInvitationTokenPrefix, 2 * kInvitationTokenEntropySize);
}

}  // namespace larkspur
