#include "core/utf8.hpp"

#include <boost/locale/utf.hpp>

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

}  // namespace larkspur
