// The request headers and paths that the HTTP servers parse.

#include "common/http/syntax.hpp"
#include "fuzz_target.hpp"

namespace larkspur::fuzz {

using namespace http;

std::vector<std::string> generate_seeds() {
  return {"bytes=10-99", "bytes=-5",       "W/\"other\", \"tag\"",
          "[::1]:8080",  "clip%20%31.mov", "Sun, 06 Nov 1994 08:49:37 GMT"};
}

bool run_input(std::string_view input) {
  constexpr uint64_t kFileSize = 1000;
  const std::optional<ByteRange> range = parse_range(input, kFileSize);
  if (range && range->length > 0) {
    check_invariant(range->offset < kFileSize && range->length <= kFileSize - range->offset,
                    "a range lies inside the file");
  }
  check_invariant(decode_percent(encode_percent(input)) == input, "a path survives a round trip");
  check_invariant(escape_html(input).find_first_of("<>\"") == std::string::npos,
                  "escaped text has no markup");
  const bool is_tag = matches_entity_tag(input, "\"tag\"", TagComparison::kWeak);
  const bool is_date = parse_http_date(std::string(input)).has_value();
  const bool is_host = is_allowed_host(input, {});
  return range || is_tag || is_date || is_host || find_parameter(input, "link") ||
         decode_percent(input).value_or(std::string(input)) != input;
}

}  // namespace larkspur::fuzz
