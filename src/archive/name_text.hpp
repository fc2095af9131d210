#pragma once

#include <cstdint>
#include <string>
#include <string_view>

// File names, which are arbitrary bytes, and file times as text for people.
namespace larkspur {

bool is_utf8(std::string_view bytes);

// Replaces control characters and bytes that are not UTF-8 by \xNN, so that a name is one line and
// cannot send commands to a terminal.
std::string escape_text(std::string_view bytes);

// Returns "YYYY-MM-DD HH:MM" in the local time zone.
std::string format_local_time(int64_t unix_time_s);

}  // namespace larkspur
