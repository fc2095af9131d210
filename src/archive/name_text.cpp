#include "archive/name_text.hpp"

#include <array>
#include <boost/locale/utf.hpp>
#include <ctime>

#include "core/bytes.hpp"

namespace larkspur {
namespace {

namespace utf = boost::locale::utf;

bool is_control_character(utf::code_point character) {
  return character < 0x20 || (character >= 0x7f && character < 0xa0);
}

}  // namespace

bool is_utf8(std::string_view bytes) {
  for (const auto* position = bytes.begin(); position != bytes.end();) {
    if (!utf::is_valid_codepoint(utf::utf_traits<char>::decode(position, bytes.end())))
      return false;
  }
  return true;
}

std::string escape_text(std::string_view bytes) {
  std::string text;
  while (!bytes.empty()) {
    const auto* end = bytes.begin();
    const utf::code_point character = utf::utf_traits<char>::decode(end, bytes.end());
    if (utf::is_valid_codepoint(character) && !is_control_character(character)) {
      text.append(bytes.begin(), end);
      bytes = {end, bytes.end()};
    } else {
      text += "\\x" + encode_hex(bytes.substr(0, 1));
      bytes.remove_prefix(1);
    }
  }
  return text;
}

std::string format_local_time(int64_t unix_time_s) {
  const std::time_t time = unix_time_s;
  std::tm fields{};
  std::array<char, 32> text{};
  if (localtime_r(&time, &fields) == nullptr) return std::to_string(unix_time_s);
  return {text.data(), std::strftime(text.data(), text.size(), "%F %R", &fields)};
}

}  // namespace larkspur
