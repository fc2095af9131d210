#pragma once

#include <cstdlib>

namespace larkspur {

// Returns the number in the environment variable `name`, which selects an experimental design.
inline double get_setting(const char* name, double default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::strtod(text, nullptr);
}

}  // namespace larkspur
