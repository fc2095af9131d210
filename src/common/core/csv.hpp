#pragma once

#include <string>
#include <string_view>

namespace larkspur {

// Returns a quoted field that a spreadsheet shows as one line of text, and never runs as a formula.
std::string format_csv_text(std::string_view bytes);

}  // namespace larkspur
