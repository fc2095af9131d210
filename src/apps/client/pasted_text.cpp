#include "apps/client/pasted_text.hpp"

#include <ranges>

#include "core/unicode.hpp"
#include "http/syntax.hpp"

namespace larkspur::client_app {
namespace {

// A gateway behind a proxy may have further path components before the link.
Result<LinkPath> parse_gateway_url(std::string_view url) {
  url = url.substr(0, url.find_first_of("?#"));
  for (size_t index = url.find('/'); index != url.npos; index = url.find('/', index + 1)) {
    auto location = LinkPath::from_text(http::decode_percent(url.substr(index + 1)).value_or(""));
    if (location || location.error().code != ErrorCode::kInvalidLink) return location;
  }
  return make_error(ErrorCode::kInvalidLink, "no component of the URL is an intact link");
}

}  // namespace

Result<LinkPath> parse_pasted_link(std::string_view text) {
  const std::string cleaned = clean_pasted_text(text);
  if (cleaned.starts_with('<')) text = text.substr(0, text.rfind('>'));
  const std::string token = fold_case(clean_pasted_token(text));
  if (token.starts_with("http://") || token.starts_with("https://")) {
    return parse_gateway_url(clean_pasted_text(text));
  }
  return LinkPath::from_text(text.substr(0, text.find_last_not_of('\r') + 1));
}

bool may_disclose_key(std::string_view argument) {
  constexpr size_t kMinWordLength = 40;
  if (parse_pasted_link(argument)) return true;
  const std::string text = fold_case(clean_pasted_token(argument));
  return std::ranges::any_of(std::views::split(text, '/'), [](const auto& range) {
    const std::string_view word(range.begin(), range.end());
    return word.contains("lark") && word.size() - word.find("lark") >= kMinWordLength;
  });
}

std::string unwrap_lines(std::string_view text) {
  std::string joined;
  for (const auto range : std::views::split(text, '\n')) {
    std::string line = clean_pasted_text({range.begin(), range.end()});
    line.erase(0, line.find_first_not_of("> "));
    if (line.ends_with('=')) line.pop_back();
    joined += line;
  }
  return joined;
}

}  // namespace larkspur::client_app
