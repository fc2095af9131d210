#include "archive/output_name.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "archive/path_patterns.hpp"
#include "core/unicode.hpp"
#include "core/utf8.hpp"

namespace larkspur {
namespace {

// Windows ignores an extension, and spaces before it, when it looks for a device.
bool is_device_name(std::string_view name) {
  constexpr std::array kPatterns = {"aux",     "com[0-9¹²³]", "con", "conin$",
                                    "conout$", "lpt[0-9¹²³]", "nul", "prn"};
  const std::string_view stem = name.substr(0, name.find('.'));
  const std::string folded = fold_case(stem.substr(0, stem.find_last_not_of(' ') + 1));
  return std::ranges::any_of(kPatterns,
                             [&](const char* pattern) { return matches_glob(pattern, folded); });
}

bool is_forbidden_on_windows(std::string_view name, size_t index) {
  const char byte = name[index];
  return static_cast<unsigned char>(byte) < ' ' || std::string_view(R"("*:<>?\|)").contains(byte) ||
         (index + 1 == name.size() && (byte == '.' || byte == ' ')) ||
         (index == 0 && is_device_name(name));
}

}  // namespace

std::string get_output_name(std::string_view name, platform::NameRules rules) {
  if (rules == platform::NameRules::kAnyBytes) return std::string(name);
  const bool is_text = is_utf8(name);
  std::string output_name;
  for (size_t index = 0; index < name.size(); ++index) {
    const auto byte = static_cast<unsigned char>(name[index]);
    const bool is_escaped = (!is_text && byte >= 0x80) || (rules == platform::NameRules::kWindows &&
                                                           is_forbidden_on_windows(name, index));
    output_name += is_escaped ? fmt::format("%{:02X}", byte) : std::string(1, name[index]);
  }
  return output_name;
}

}  // namespace larkspur
