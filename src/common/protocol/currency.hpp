#pragma once

#include <string>
#include <string_view>

#include "common/protocol/types.hpp"

namespace larkspur {

// What a network's amounts are worth. It affects only text: messages and JSON count units.
struct Currency {
  std::string code{};               // As in ISO 4217, or empty if the network names no currency.
  int64_t unit_count = 10'000'000;  // The units in one euro, for example. A power of ten.

  bool operator==(const Currency&) const = default;
};

// Returns the exact amount, such as "EUR 4.20" or "EUR 0.00001", or the bare integer if `currency`
// has no code. parse_amount reads a positive result back.
std::string format_amount(Amount amount, const Currency& currency);

// What a number without a currency and without decimal places counts.
enum class BareNumber { kUnits, kCurrency };

// Parses an amount that is not negative: "42000000", "EUR 4.20", "4,20 €", "1.234,50" or "4.20".
// Fails with kInvalidArgument for another currency, for a fraction of a unit, and for a number
// such as "EUR 1.500", whose separator could mark either decimals or thousands.
Result<Amount> parse_amount(std::string_view text, const Currency& currency,
                            BareNumber bare_number = BareNumber::kUnits);

}  // namespace larkspur
