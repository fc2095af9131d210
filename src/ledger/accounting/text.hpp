#pragma once

#include <string_view>

#include "common/core/result.hpp"

// Limits on the text that the administrator stores. Both return kInvalidArgument.
namespace larkspur::accounting {

// Accepts up to 200 bytes of UTF-8 without control characters. `field_name` is for the error.
Result<> validate_text(std::string_view text, std::string_view field_name);

// A payout's reference is also a file name and a spreadsheet cell, so it has few characters.
Result<> validate_payout_reference(std::string_view reference);

}  // namespace larkspur::accounting
