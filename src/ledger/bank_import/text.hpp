#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/core/result.hpp"

namespace larkspur::bank_import {

inline constexpr size_t kMaxFileSize = 64 << 20;

// Removes a byte order mark, and converts UTF-16 to UTF-8. Other bytes stay as they are. Fails with
// kCorruptData for an archive, a spreadsheet or a PDF, and above kMaxFileSize.
Result<std::string> extract_text(std::string_view bytes);

// Accounts or payment codes, keyed by the digits that a code stands for.
using NamedAccounts = std::map<std::string, std::string>;

// Adds those in the free `text`, in which a bank may have inserted spaces and line breaks.
void find_accounts(std::string_view text, NamedAccounts& accounts);

// Returns whether one of `accounts` is named by its payment code, which is for incoming transfers.
bool has_payment_code(const NamedAccounts& accounts);

bool has_digits(std::string_view text);

// Returns the case-folded runs of letters and digits. Every character beyond ASCII is a letter.
std::vector<std::string> split_words(std::string_view text);

// Converts only ASCII letters.
std::string convert_to_upper_case(std::string text);

// Returns the start of a file's `text`, escaped and in quotes, for a message.
std::string quote_excerpt(std::string_view text);

}  // namespace larkspur::bank_import
