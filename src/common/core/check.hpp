#pragma once

#include <source_location>
#include <string_view>

namespace larkspur {

[[noreturn]] void abort_on_bug(std::string_view invariant, const std::source_location& location);

// Aborts, in every build type, unless `condition` holds. For bugs only: operating errors and
// invalid input are a Result.
inline void check_invariant(bool condition, std::string_view invariant,
                            std::source_location location = std::source_location::current()) {
  if (!condition) [[unlikely]] {
    abort_on_bug(invariant, location);
  }
}

}  // namespace larkspur
