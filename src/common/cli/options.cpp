#include "common/cli/options.hpp"

#include <charconv>

#include "common/core/bytes.hpp"

namespace larkspur {

Result<int64_t> parse_decimal(std::string_view text) {
  text = trim_text(text);
  int64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error == std::errc() && end == text.end() && value >= 0) return value;
  return make_error(ErrorCode::kInvalidArgument, "'{}' is not a decimal integer from 0 to {}", text,
                    std::numeric_limits<int64_t>::max());
}

}  // namespace larkspur
