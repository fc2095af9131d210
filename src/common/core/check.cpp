#include "common/core/check.hpp"

#include <fmt/core.h>

#include <cstdlib>

namespace larkspur {

void abort_on_bug(std::string_view invariant, const std::source_location& location) {
  fmt::print(stderr, "{}:{}: invariant violated: {}\n", location.file_name(), location.line(),
             invariant);
  std::abort();
}

}  // namespace larkspur
