#include "ledger/bank_import/xml.hpp"

#include <algorithm>

#include "common/core/bytes.hpp"

namespace larkspur::bank_import {

Result<> check_tag_count(std::string_view text) {
  constexpr ptrdiff_t kMaxTagCount = 5'000'000;
  if (std::ranges::count(text, '<') <= kMaxTagCount) return {};
  return make_error(ErrorCode::kCorruptData, "it has more than {} tags; export a shorter period",
                    kMaxTagCount);
}

Result<pugi::xml_document> parse_xml(std::string_view text) {
  RETURN_IF_ERROR(check_tag_count(text));
  pugi::xml_document document;
  const auto result =
      document.load_buffer(text.data(), text.size(), pugi::parse_default, pugi::encoding_utf8);
  if (!result) {
    return make_error(ErrorCode::kCorruptData, "it is cut off or malformed in line {}: {}",
                      std::ranges::count(text.substr(0, result.offset), '\n') + 1,
                      result.description());
  }
  document.find_node([](pugi::xml_node node) {
    const std::string name = node.name();
    if (name.contains(':')) node.set_name(name.substr(name.find(':') + 1).c_str());
    return false;
  });
  return document;
}

std::string get_text(pugi::xml_node node, const char* path) {
  return std::string(trim_text(node.first_element_by_path(path).text().get()));
}

}  // namespace larkspur::bank_import
