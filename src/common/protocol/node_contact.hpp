#pragma once

#include <string>
#include <string_view>

#include "common/core/result.hpp"

namespace larkspur {

// Accepts the text by which the administrator reaches a node's volunteer: up to 200 bytes of UTF-8
// without control characters. It cannot start with '-', which a program would read as an option.
// Fails with kInvalidArgument.
Result<std::string> parse_node_contact(std::string_view text);

}  // namespace larkspur
