#pragma once

#include <string>
#include <string_view>

namespace larkspur {

bool is_utf8(std::string_view bytes);

// Returns `bytes` if they are UTF-8, and otherwise converts them from Windows-1252.
std::string decode_legacy_text(std::string_view bytes);

// Replaces control characters and bytes that are not UTF-8 by \xNN, so that a file name is one line
// and cannot send commands to a terminal.
std::string escape_text(std::string_view bytes);

}  // namespace larkspur
