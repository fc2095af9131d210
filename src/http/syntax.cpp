#include "http/syntax.hpp"

#include <fmt/chrono.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <ctime>
#include <iomanip>
#include <limits>
#include <ranges>
#include <sstream>

#include "core/bytes.hpp"
#include "core/endpoint.hpp"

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

std::optional<int64_t> parse_http_date(const std::string& text) {
  using namespace std::chrono;
  for (const char* format : kDateFormats) {
    // std::get_time accepts input that ends before the format does, so a character follows.
    std::istringstream stream(text + "$");
    std::tm fields{};
    std::string rest;
    if (!std::getline(stream >> std::get_time(&fields, format), rest) || rest != "$") continue;
    const sys_days date = year(1900 + fields.tm_year) / (fields.tm_mon + 1) / fields.tm_mday;
    return to_unix_seconds(date + hours(fields.tm_hour) + minutes(fields.tm_min) +
                           seconds(fields.tm_sec));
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
  std::string text;
  for (const char byte : bytes) {
    const auto value = static_cast<unsigned char>(byte);
    const bool is_unreserved = std::isalnum(value) != 0 || std::string_view("-._~").contains(byte);
    text += is_unreserved ? std::string(1, byte) : fmt::format("%{:02X}", value);
  }
  return text;
}

std::optional<std::string> decode_percent(std::string_view text) {
  std::string bytes;
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] != '%') {
      bytes += text[index];
      continue;
    }
    const auto byte = decode_hex(text.substr(index + 1, 2));
    if (!byte || byte->size() != 1) return std::nullopt;
    bytes += *byte;
    index += 2;
  }
  return bytes;
}

std::optional<std::string> find_parameter(std::string_view query, std::string_view name) {
  for (const auto item : std::views::split(query, '&')) {
    const std::string_view parameter(item.begin(), item.end());
    if (parameter.substr(0, parameter.find('=')) != name) continue;
    std::string value(parameter.substr(std::min(name.size() + 1, parameter.size())));
    std::ranges::replace(value, '+', ' ');
    return decode_percent(value).value_or(value);
  }
  return std::nullopt;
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
