#pragma once

#include <string>
#include <string_view>

#include "common/protocol/types.hpp"

// An account's payment code is short enough for the remittance text of a bank transfer. It is an
// ISO 11649 creditor reference: "RF", two check digits, and the first 60 bits of the account's key
// in Crockford's base 32. It is derived and not stored, so no restore of the ledger changes it.
namespace larkspur {

inline constexpr size_t kPaymentCodeSize = 16;  // Without spaces.

// Returns the code in upper case and without spaces.
std::string format_payment_code(const AccountId& account);

bool has_payment_code_prefix(std::string_view text);

// Returns the hexadecimal digits with which the account's text form starts. Ignores letter case,
// spaces and hyphens, and reads O as 0, and I and L as 1.
Result<std::string> parse_payment_code(std::string_view text);

}  // namespace larkspur
