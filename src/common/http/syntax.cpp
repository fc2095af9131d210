#include "common/http/syntax.hpp"

#include <fmt/chrono.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <boost/url/encode.hpp>
#include <boost/url/pct_string_view.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <charconv>
#include <ctime>
#include <iomanip>
#include <limits>
#include <ranges>
#include <sstream>

#include "common/core/bytes.hpp"
#include "common/core/endpoint.hpp"

namespace larkspur::http {
namespace {

// The preferred format of a date, and the two obsolete ones.
constexpr std::array kDateFormats = {"%a, %d %b %Y %T GMT", "%A, %d-%b-%y %T GMT",
                                     "%a %b %e %T %Y"};

// A number too large for 64 bits is beyond the end of any file, so it saturates.
std::optional<uint64_t> parse_position(std::string_view text) {
  uint64_t value = std::numeric_limits<uint64_t>::max();
  const char* end = text.data() + text.size();
  if (text.empty() || std::from_chars(std::to_address(text.begin()), end, value).ptr != end) {
    return std::nullopt;
  }
  return value;
}

}  // namespace

std::optional<ByteRange> parse_range(std::string_view header, uint64_t size) {
  constexpr std::string_view kUnit = "bytes=";
  const size_t separator = header.find('-');
  if (!boost::istarts_with(header, kUnit) || separator == header.npos) return std::nullopt;
  const auto first_text = trim_text(header.substr(kUnit.size(), separator - kUnit.size()));
  const auto last_text = trim_text(header.substr(separator + 1));
  const auto first = parse_position(first_text);
  const auto last = parse_position(last_text);
  if (first_text.empty() && last) {
    // An empty file satisfies a suffix range, but Content-Range cannot express the result.
    if (size == 0 && *last > 0) return std::nullopt;
    return ByteRange{size - std::min(*last, size), std::min(*last, size)};
  }
  if (!first || (!last_text.empty() && (!last || *last < *first))) return std::nullopt;
  if (*first >= size) return ByteRange{};
  return ByteRange{*first, std::min(last.value_or(size), size - 1) - *first + 1};
}

bool matches_entity_tag(std::string_view header, std::string_view entity_tag,
                        TagComparison comparison) {
  if (header == "*") return true;
  return std::ranges::any_of(std::views::split(header, ','), [&](const auto& item) {
    std::string_view tag = trim_text({item.begin(), item.end()});
    if (comparison == TagComparison::kWeak && tag.starts_with("W/")) tag.remove_prefix(2);
    return tag == entity_tag;
  });
}

bool is_allowed_host(std::string_view header, const std::vector<std::string>& allowed_names) {
  // Browsers always send the header; an HTTP/1.0 client may not.
  if (header.empty()) return true;
  const bool has_port = header.contains(':') && !header.ends_with(']');
  const auto host_port = HostPort::from_text(std::string(header) + (has_port ? "" : ":80"));
  if (!host_port) return false;
  const auto is_same_name = [&](std::string_view name) {
    return boost::iequals(name, host_port->host);
  };
  return IpAddress::from_text(host_port->host) || is_same_name("localhost") ||
         std::ranges::any_of(allowed_names, is_same_name);
}

std::optional<std::string> format_http_date(int64_t unix_time_s) {
  constexpr int64_t kMaxUnixTime = 253'402'300'799;
  if (unix_time_s < 0 || unix_time_s > kMaxUnixTime) return std::nullopt;
  return fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", fmt::gmtime(unix_time_s));
}

std::optional<int64_t> parse_utc_time(const std::string& text, const char* format) {
  using namespace std::chrono;
  // std::get_time accepts input that ends before the format does, so a character follows.
  std::istringstream stream(text + "$");
  std::tm fields{};
  std::string rest;
  if (!std::getline(stream >> std::get_time(&fields, format), rest) || rest != "$")
    return std::nullopt;
  const sys_days date = year(1900 + fields.tm_year) / (fields.tm_mon + 1) / fields.tm_mday;
  return to_unix_seconds(date + hours(fields.tm_hour) + minutes(fields.tm_min) +
                         seconds(fields.tm_sec));
}

std::optional<int64_t> parse_http_date(const std::string& text) {
  for (const char* format : kDateFormats) {
    if (const auto time_s = parse_utc_time(text, format)) return time_s;
  }
  return std::nullopt;
}

std::string_view trim_url_end(std::string_view url) {
  constexpr std::array<std::string_view, 12> kSuffixes = {" ",      "\t",     "\r",     "\n",
                                                          "\u00a0", "\u200b", "\u200e", "\u200f",
                                                          "\u202c", "\u2060", "\u3000", "\ufeff"};
  for (size_t previous_size = 0; std::exchange(previous_size, url.size()) != url.size();) {
    for (const std::string_view suffix : kSuffixes) {
      if (url.ends_with(suffix)) url.remove_suffix(suffix.size());
    }
  }
  return url;
}

std::string encode_percent(std::string_view bytes) {
  return boost::urls::encode(bytes, boost::urls::unreserved_chars);
}

std::string encode_path(std::string_view bytes) {
  return boost::urls::encode(bytes, boost::urls::unreserved_chars + '/');
}

std::optional<std::string> decode_percent(std::string_view text) {
  const auto encoded = boost::urls::make_pct_string_view(text);
  return encoded ? std::optional(encoded->decode()) : std::nullopt;
}

Parameters parse_parameters(std::string_view query) {
  // boost::urls::parse_query refuses characters that browsers do not escape, such as "|".
  const auto decode = [](std::string_view text) {
    const std::string spaced = boost::replace_all_copy(std::string(text), "+", " ");
    return decode_percent(spaced).value_or(spaced);
  };
  Parameters parameters;
  for (const auto item : std::views::split(query, '&')) {
    const std::string_view text(item.begin(), item.end());
    const std::string_view name = text.substr(0, text.find('='));
    if (!text.empty())
      parameters.emplace(decode(name), decode(text.substr(std::min(name.size() + 1, text.size()))));
  }
  return parameters;
}

std::optional<std::string> find_parameter(std::string_view query, std::string_view name) {
  const Parameters parameters = parse_parameters(query);
  const auto [first, end] = parameters.equal_range(name);
  return first == end ? std::nullopt : std::optional(first->second);
}

std::string escape_html(std::string_view text) {
  std::string html;
  for (const char character : text) {
    const bool is_markup = std::string_view("&<>\"'").contains(character);
    html += is_markup ? fmt::format("&#{};", int{character}) : std::string(1, character);
  }
  return html;
}

}  // namespace larkspur::http
