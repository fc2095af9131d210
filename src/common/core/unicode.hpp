#pragma once

#include <string>
#include <string_view>

// Canonical forms of text that people type or paste. Bytes that are not UTF-8 are preserved.
namespace larkspur {

bool is_ascii(std::string_view text);

// Returns Normalization Form C, in which a name stored by macOS equals the same name as typed.
std::string normalize_unicode(std::string_view text);

// Returns the case-folded Normalization Form C, for comparisons that ignore letter case.
std::string fold_case(std::string_view text);
// The same, but each character stays one character: a sharp s does not become "ss".
std::string fold_each_character(std::string_view text);

// Undoes what mail programs, word processors and spreadsheets do to a line of text: applies
// Normalization Form KC, removes invisible characters, replaces typographic dashes and quotes by
// ASCII ones and each run of white space by one space, and trims both ends.
std::string clean_pasted_text(std::string_view text);

// Cleans a token that contains no white space, such as a link, an account or an invitation. Applies
// clean_pasted_text, then removes all spaces and the punctuation around the token.
std::string clean_pasted_token(std::string_view text);

}  // namespace larkspur
