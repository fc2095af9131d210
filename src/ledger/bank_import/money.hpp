#pragma once

#include <optional>
#include <string>

#include "common/protocol/currency.hpp"

// Amounts as banks write them: signed, in any currency, and independent of the network's unit.
namespace larkspur::bank_import {

// A fixed-point number. No sum of one file's amounts overflows it.
using Decimal = __int128;
inline constexpr int64_t kDecimalScale = 1'000'000'000'000;

struct Money {
  Decimal value = 0;
  std::string currency{};           // The text before or after the number.
  std::string decimal_separator{};  // Empty for a whole number.
  size_t decimal_place_count = 0;

  // "TX50" has the form of "EUR50".
  bool may_be_id() const { return !currency.empty() && decimal_place_count == 0; }
};

// Parses "-1.234,50", "EUR 5", "5.00-", "(5.00)" or "5.00 DR". `decimal_separator` is ".", "," or
// empty for either. Returns nothing if `text` has no reading, or two as "1.500" has.
std::optional<Money> parse_money(std::string_view text, std::string_view decimal_separator = "");

// Returns, for example, "-1234.50".
std::string format_decimal(Decimal value);

// Fails with kCorruptData unless the positive `value` is a whole number of units that Amount holds.
Result<Amount> convert_to_units(Decimal value, int64_t unit_count);

// Returns whether `name` is the code or a symbol of `currency`.
bool is_currency_name(std::string_view name, const Currency& currency);

// Returns the first upper-case ISO 4217 code or currency symbol in `text` that is not `currency`.
std::optional<std::string> find_foreign_currency(std::string_view text, const Currency& currency);

}  // namespace larkspur::bank_import
