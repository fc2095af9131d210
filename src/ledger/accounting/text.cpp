#include "ledger/accounting/text.hpp"

#include <algorithm>
#include <cctype>

#include "common/core/utf8.hpp"

namespace larkspur::accounting {

Result<> validate_text(std::string_view text, std::string_view field_name) {
  constexpr size_t kMaxSize = 200;
  const auto is_control = [](unsigned char character) { return std::iscntrl(character) != 0; };
  if (text.size() <= kMaxSize && std::ranges::none_of(text, is_control) && is_utf8(text)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "{} must be at most {} bytes of UTF-8 without control characters", field_name,
                    kMaxSize);
}

Result<> validate_payout_reference(std::string_view reference) {
  constexpr size_t kMaxSize = 64;
  const auto is_allowed = [](char character) {
    return std::isalnum(static_cast<unsigned char>(character)) != 0 ||
           std::string_view("._-").contains(character);
  };
  if (!reference.empty() && reference.size() <= kMaxSize &&
      std::ranges::all_of(reference, is_allowed) && std::isalnum(reference.front()) != 0) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "payout reference '{}' must be 1 to {} ASCII letters, digits, '.', '_' or '-', "
                    "and start with a letter or digit",
                    reference, kMaxSize);
}

}  // namespace larkspur::accounting
