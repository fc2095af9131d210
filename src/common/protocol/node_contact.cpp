#include "common/protocol/node_contact.hpp"

#include "common/core/utf8.hpp"

namespace larkspur {

Result<std::string> parse_node_contact(std::string_view text) {
  constexpr size_t kMaxSize = 200;
  if (text.size() <= kMaxSize && !text.starts_with('-') && escape_text(text) == text)
    return std::string(text);
  return make_error(ErrorCode::kInvalidArgument,
                    "a contact has at most {} bytes of UTF-8 without control characters, and does "
                    "not start with '-'",
                    kMaxSize);
}

}  // namespace larkspur
