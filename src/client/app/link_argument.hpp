#pragma once

#include <string>

#include "common/core/result.hpp"

namespace larkspur::client_app {

// Returns `argument`, or for "-" the text on standard input, which no process list shows. From a
// terminal it takes one line.
Result<std::string> read_link_argument(std::string_view argument);

}  // namespace larkspur::client_app
