#pragma once

#include <string>
#include <string_view>

#include "platform/directory.hpp"

namespace larkspur {

// Returns the name under which a file system with `rules` stores the valid manifest name `name` as
// one ordinary entry. Each byte that it would reject, drop, or take for a separator, a stream or a
// device becomes %XX, as in a URL.
std::string get_output_name(std::string_view name, platform::NameRules rules);

}  // namespace larkspur
