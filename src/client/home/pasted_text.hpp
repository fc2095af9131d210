#pragma once

#include <string>
#include <string_view>

#include "client/archive/link.hpp"

// Links and recovery kits as they arrive by mail or from a browser's address bar.
namespace larkspur {

// Parses "LINK[/PATH]" or a gateway's URL of it, either one optionally in angle brackets. Only
// the link is cleaned: a changed or shortened path could name another entry.
Result<LinkPath> parse_pasted_link(std::string_view pasted_text);
// The same, but the path keeps the white space at its end, which may be part of a name.
Result<LinkPath> parse_untrimmed_link(std::string_view pasted_text);

// Joins the lines of `text`, without the quotation marks and soft line breaks of a mail program.
std::string unwrap_lines(std::string_view text);

// Returns whether `argument` may disclose a link or a recovery key, even a damaged one.
bool may_disclose_key(std::string_view argument);

}  // namespace larkspur
