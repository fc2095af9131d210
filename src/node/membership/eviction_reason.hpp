#pragma once

#include <array>
#include <string_view>
#include <utility>

namespace larkspur::membership {

// The names are part of the log's format; see docs/design/failure-detector.md.
enum class EvictionReason { kRefused, kDropped, kStalled, kSilent, kRelayReports, kRevoked };

inline std::string_view get_reason_name(EvictionReason reason) {
  constexpr std::array<std::string_view, 6> kNames = {"refused", "dropped",       "stalled",
                                                      "silent",  "relay_reports", "revoked"};
  return kNames.at(std::to_underlying(reason));
}

}  // namespace larkspur::membership
