#include "client/home/pasted_text.hpp"

#include <algorithm>
#include <ranges>

#include "common/core/unicode.hpp"
#include "common/http/syntax.hpp"

namespace larkspur {
namespace {

// Removes the '>' that matches a '<' at the start, and the punctuation of a sentence after it.
Result<std::string> remove_closing_bracket(std::string text) {
  if (!clean_pasted_text(text).starts_with('<') || !text.contains('>')) return text;
  const auto adjoins_slash = [&](size_t index) {
    return text[index - 1] == '/' || text[index + 1] == '/';
  };
  size_t index = text.find_first_of("<>", text.find('<') + 1);
  if (index == text.npos || text[index] == '<' || !adjoins_slash(index)) index = text.rfind('>');
  if (clean_pasted_token(text.substr(index)).empty()) return text.substr(0, index);
  if (adjoins_slash(index)) return text.erase(index, 1);
  return make_error(ErrorCode::kInvalidLink, "the text after the link's '>' is not a /PATH");
}

// Only the gateway's own queries are dropped. Any other '?' or '#' may be part of a name, and the
// path before it would name another entry.
Result<std::string> parse_url_path(std::string_view path) {
  for (const std::string_view query :
       {"?format=raw", "?format=download", "?format=zip", "?download"}) {
    if (path.ends_with(query)) path.remove_suffix(query.size());
  }
  const auto decoded = http::decode_percent(path);
  if (decoded && path.find_first_of("?#") == path.npos) return *decoded;
  return make_error(ErrorCode::kInvalidLink,
                    "the path in the URL has a '?', '#' or '%'; remove what is not part of a "
                    "name, and in a name write %3F, %23 or %25");
}

// A gateway behind a proxy may have further path components before the link.
Result<LinkPath> parse_gateway_url(std::string_view url) {
  url = http::trim_url_end(url);
  for (size_t index = url.find('/'); index != url.npos; index = url.find('/', index + 1)) {
    const std::string_view rest = url.substr(index + 1);
    const auto link = Link::from_text(
        http::decode_percent(rest.substr(0, rest.find_first_of("/?#"))).value_or(""));
    if (!link && link.error().code == ErrorCode::kInvalidLink) continue;
    RETURN_IF_ERROR(link);
    if (!rest.contains('/')) return LinkPath{.link = *link};
    ASSIGN_OR_RETURN(std::string path, parse_url_path(rest.substr(rest.find('/') + 1)));
    return LinkPath{*link, std::move(path)};
  }
  return make_error(ErrorCode::kInvalidLink, "no component of the URL is an intact link");
}

Result<LinkPath> parse_link_or_url(std::string_view text) {
  const std::string token = fold_case(clean_pasted_token(text));
  if (token.starts_with("http://") || token.starts_with("https://")) return parse_gateway_url(text);
  auto location = LinkPath::from_text(text.substr(0, text.find_last_not_of('\r') + 1));
  // A browser shows an address without its scheme.
  const std::string host = token.substr(0, token.find('/'));
  if (!location && (host == "localhost" || host.find_first_of(".:") != host.npos)) {
    if (auto url_location = parse_gateway_url(text)) return url_location;
  }
  return location;
}

}  // namespace

Result<LinkPath> parse_pasted_link(std::string_view pasted_text) {
  ASSIGN_OR_RETURN(const std::string text, remove_closing_bracket(std::string(pasted_text)));
  return parse_link_or_url(text);
}

Result<LinkPath> parse_untrimmed_link(std::string_view pasted_text) {
  ASSIGN_OR_RETURN(LinkPath location, parse_pasted_link(pasted_text));
  ASSIGN_OR_RETURN(const std::string text, remove_closing_bracket(std::string(pasted_text)));
  // Before a '/', nothing is trimmed.
  if (const auto untrimmed = parse_link_or_url(text + "/");
      untrimmed && untrimmed->path.size() > location.path.size()) {
    location.path = untrimmed->path.substr(0, untrimmed->path.size() - 1);
  }
  return location;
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

}  // namespace larkspur
