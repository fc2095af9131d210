#include "common/core/utf8.hpp"

#include <utf8proc.h>

#include <boost/locale/utf.hpp>

#include "common/core/bytes.hpp"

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

std::string decode_legacy_text(std::string_view bytes) {
  // Windows-1252 equals the first 256 code points, except for these, from 0x80.
  constexpr std::u16string_view kReplacements = u"€\x81‚ƒ„…†‡ˆ‰Š‹Œ\x8dŽ\x8f\x90‘’“”•–—˜™š›œ\x9džŸ";
  if (is_utf8(bytes)) return std::string(bytes);
  std::string text;
  for (const unsigned char byte : bytes) {
    const bool is_replaced = byte >= 0x80 && byte < 0x80 + kReplacements.size();
    std::array<utf8proc_uint8_t, 4> encoded{};
    const auto size =
        utf8proc_encode_char(is_replaced ? kReplacements[byte - 0x80] : byte, encoded.data());
    text.append(encoded.begin(), encoded.begin() + size);
  }
  return text;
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
