#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

// The parts of HTTP and HTML syntax that the servers read and write.
namespace larkspur::http {

struct ByteRange {
  uint64_t offset = 0;
  uint64_t length = 0;  // Zero if the range cannot be satisfied.
  bool operator==(const ByteRange&) const = default;
};

// Returns nullopt for a Range header that is to be ignored: malformed, or of several ranges.
std::optional<ByteRange> parse_range(std::string_view header, uint64_t size);

// A weak comparison also accepts a tag with the prefix W/.
enum class TagComparison { kStrong, kWeak };

// Returns whether the If-Match or If-None-Match `header` lists `entity_tag`.
bool matches_entity_tag(std::string_view header, std::string_view entity_tag,
                        TagComparison comparison);

// Returns whether the Host `header` names an IP address, localhost or one of `allowed_names`. Any
// other name may be a web page's own, rebound to this computer's address.
bool is_allowed_host(std::string_view header, const std::vector<std::string>& allowed_names);

// Returns nothing for a time outside the years 1970 to 9999.
std::optional<std::string> format_http_date(int64_t unix_time_s);
// Returns the Unix time in seconds of a date in any of HTTP's three formats.
std::optional<int64_t> parse_http_date(const std::string& text);
// The same for a `format` of std::get_time.
std::optional<int64_t> parse_utc_time(const std::string& text, const char* format);

// Removes the white space and invisible characters that a page or mail adds after a URL.
std::string_view trim_url_end(std::string_view url);

// Encodes every byte but the unreserved ASCII characters.
std::string encode_percent(std::string_view bytes);
// The same, but it keeps the slashes.
std::string encode_path(std::string_view bytes);
std::optional<std::string> decode_percent(std::string_view text);

using Parameters = std::multimap<std::string, std::string, std::less<>>;

// Decodes the names and values. One with a malformed escape stays as it is.
Parameters parse_parameters(std::string_view query);
// Returns the value of the first parameter with `name`.
std::optional<std::string> find_parameter(std::string_view query, std::string_view name);

std::string escape_html(std::string_view text);

}  // namespace larkspur::http
