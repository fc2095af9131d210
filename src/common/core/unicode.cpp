#include "common/core/unicode.hpp"

#include <utf8proc.h>

#include <cstdlib>

#include "common/core/bytes.hpp"
#include "common/core/scope_exit.hpp"

namespace larkspur {
namespace {

constexpr std::string_view kSurroundingPunctuation = "<>()[]\"'`*.,;:!?";

// Returns the ASCII space, hyphen or quote that `code_point` stands for, or else `code_point`.
utf8proc_int32_t map_to_ascii(utf8proc_int32_t code_point, void* /*context*/) {
  const auto character = static_cast<char32_t>(code_point);
  if ((character >= '\t' && character <= '\r') || character == 0x85) return ' ';
  if (character == U'\u2212') return '-';
  if (character >= U'\u2018' && character <= U'\u201b') return '\'';
  if (character == U'\u201e') return '"';
  switch (utf8proc_category(code_point)) {
    case UTF8PROC_CATEGORY_ZS:
    case UTF8PROC_CATEGORY_ZL:
    case UTF8PROC_CATEGORY_ZP:
      return ' ';
    case UTF8PROC_CATEGORY_PD:
      return '-';
    case UTF8PROC_CATEGORY_PI:
    case UTF8PROC_CATEGORY_PF:
      return '"';
    default:
      return code_point;
  }
}

// Composes `text` with the additional utf8proc `options`. Returns `text` if it is not UTF-8.
std::string map_text(std::string_view text, unsigned options,
                     utf8proc_custom_func map_character = nullptr) {
  utf8proc_uint8_t* output = nullptr;
  const utf8proc_ssize_t size = utf8proc_map_custom(
      get_unsigned_data(text), std::ssize(text), &output,
      static_cast<utf8proc_option_t>(options | UTF8PROC_STABLE | UTF8PROC_COMPOSE), map_character,
      nullptr);
  const ScopeExit free_output([&] { std::free(output); });
  if (size < 0) return std::string(text);
  return {reinterpret_cast<const char*>(output), static_cast<size_t>(size)};
}

}  // namespace

bool is_ascii(std::string_view text) {
  return std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; });
}

std::string normalize_unicode(std::string_view text) {
  return is_ascii(text) ? std::string(text) : map_text(text, 0);
}

std::string fold_case(std::string_view text) {
  std::string folded = is_ascii(text) ? std::string(text) : map_text(text, UTF8PROC_CASEFOLD);
  for (char& byte : folded) {
    if (byte >= 'A' && byte <= 'Z') byte = static_cast<char>(byte - 'A' + 'a');
  }
  return folded;
}

std::string fold_each_character(std::string_view text) {
  return map_text(normalize_unicode(text), 0, [](utf8proc_int32_t code_point, void* /*data*/) {
    return utf8proc_tolower(utf8proc_toupper(code_point));
  });
}

std::string clean_pasted_text(std::string_view text) {
  std::string cleaned(trim_text(map_text(text, UTF8PROC_COMPAT | UTF8PROC_IGNORE, map_to_ascii)));
  const auto repeated_spaces = std::ranges::unique(
      cleaned, [](char left, char right) { return left == ' ' && right == ' '; });
  cleaned.erase(repeated_spaces.begin(), repeated_spaces.end());
  return cleaned;
}

std::string clean_pasted_token(std::string_view text) {
  std::string token = clean_pasted_text(text);
  std::erase(token, ' ');
  token.erase(token.find_last_not_of(kSurroundingPunctuation) + 1);
  token.erase(0, token.find_first_not_of(kSurroundingPunctuation));
  return token;
}

}  // namespace larkspur
