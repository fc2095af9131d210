#include "gateway/http_syntax.hpp"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <ctime>
#include <limits>
#include <ranges>

#include "core/bytes.hpp"
#include "core/endpoint.hpp"

namespace larkspur::gateway {
namespace {

// The preferred format of a date, and the two obsolete ones.
constexpr std::array kDateFormats = {"%a, %d %b %Y %T GMT", "%A, %d-%b-%y %T GMT",
                                     "%a %b %e %T %Y"};

// A number too large for 64 bits is beyond the end of any file, so it saturates.
std::optional<uint64_t> parse_position(std::string_view text) {
  uint64_t value = std::numeric_limits<uint64_t>::max();
  if (text.empty() || std::from_chars(text.begin(), text.end(), value).ptr != text.end()) {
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
  const std::time_t time = unix_time_s;
  std::tm fields{};
  if (gmtime_r(&time, &fields) == nullptr) return std::nullopt;
  std::array<char, 64> text{};
  return std::string(text.data(),
                     std::strftime(text.data(), text.size(), kDateFormats.front(), &fields));
}

std::optional<int64_t> parse_http_date(const std::string& text) {
  for (const char* format : kDateFormats) {
    std::tm fields{};
    if (strptime(text.c_str(), format, &fields) == text.c_str() + text.size())
      return timegm(&fields);
  }
  return std::nullopt;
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

std::string escape_html(std::string_view text) {
  std::string html;
  for (const char character : text) {
    const bool is_markup = std::string_view("&<>\"'").contains(character);
    html += is_markup ? fmt::format("&#{};", int{character}) : std::string(1, character);
  }
  return html;
}

std::string_view get_media_type(std::string_view file_name) {
  using Rule = std::pair<std::string_view, std::string_view>;
  constexpr std::array kRules = {Rule{"video/mp4", ".mp4 .m4v"},
                                 Rule{"video/quicktime", ".mov"},
                                 Rule{"video/webm", ".webm"},
                                 Rule{"video/x-matroska", ".mkv"},
                                 Rule{"video/mp2t", ".mts .m2ts"},
                                 Rule{"application/mxf", ".mxf"},
                                 Rule{"audio/wav", ".wav"},
                                 Rule{"audio/mpeg", ".mp3"},
                                 Rule{"audio/flac", ".flac"},
                                 Rule{"audio/mp4", ".m4a"},
                                 Rule{"image/jpeg", ".jpg .jpeg .thm"},
                                 Rule{"image/png", ".png"},
                                 Rule{"image/webp", ".webp"},
                                 Rule{"text/plain; charset=utf-8",
                                      ".txt .xml .xmp .json .csv .srt .edl .ale .mhl .html .svg"}};
  for (const auto& [type, extensions] : kRules) {
    for (const auto extension : std::views::split(extensions, ' ')) {
      if (boost::iends_with(file_name, std::string_view(extension.begin(), extension.end())))
        return type;
    }
  }
  return "application/octet-stream";
}

}  // namespace larkspur::gateway
