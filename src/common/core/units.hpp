#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/core/result.hpp"

namespace larkspur {

// Parses a byte count with an optional binary suffix: "512", "30M", "1.5 GiB", "2TB".
Result<uint64_t> parse_size(std::string_view text);
// Returns the bytes per second, at least 64K, of "2M", "2MB/s" or "20Mbit". "off" is no limit.
Result<std::optional<uint64_t>> parse_rate_limit(std::string_view text);
// Parses a duration such as "90s", "30min", "1h30m" or "2d". A bare number is seconds.
Result<Duration> parse_duration(std::string_view text);

// Returns, for example, "1 chunk" or "2 chunks".
std::string format_count(uint64_t count, std::string_view singular_noun);
// Returns, for example, "1.5 GiB".
std::string format_size(uint64_t byte_count);
// Returns, for example, "2h05m", "3m20s" or "12s".
std::string format_duration(Duration duration);
// Returns "YYYY-MM-DD HH:MM" in the local time zone.
std::string format_local_time(int64_t unix_time_s);
// Returns "YYYY-MM-DDTHH:MM:SSZ". A time before 1970 or after 2999 becomes that limit.
std::string format_utc_time(int64_t unix_time_s);

}  // namespace larkspur
