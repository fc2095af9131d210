#include "common/protocol/currency.hpp"

#include <charconv>

#include "common/core/unicode.hpp"

namespace larkspur {
namespace {

constexpr std::string_view kDigits = "0123456789";
constexpr size_t kGroupSize = 3;
// Each symbol with the codes for which it can stand.
constexpr std::array<std::pair<std::string_view, std::string_view>, 4> kSymbols = {
    {{"€", "EUR"}, {"£", "GBP"}, {"¥", "JPY CNY"}, {"$", "USD CAD AUD NZD SGD HKD MXN"}}};

struct Decimal {
  std::string integer_digits;
  std::string fraction_digits{};
};

size_t count_decimal_places(const Currency& currency) {
  return std::to_string(currency.unit_count).size() - 1;
}

bool is_digits(std::string_view text) {
  return !text.empty() && text.find_first_not_of(kDigits) == std::string_view::npos;
}

// Returns the digits of "1234567", or of "1,234,567" with any one group separator.
std::optional<std::string> remove_grouping(std::string text) {
  if (is_digits(text)) return text;
  const size_t first_index = text.find_first_of(".,' ");
  if (first_index == 0 || first_index > kGroupSize || text.starts_with('0')) return std::nullopt;
  const char separator = text[first_index];
  for (size_t index = first_index; index != text.size(); index += kGroupSize) {
    if (index > text.size() || text[index] != separator) return std::nullopt;
    text.erase(index, 1);
  }
  return is_digits(text) ? std::optional(text) : std::nullopt;
}

// Reads the last period or comma of `number` as its decimal mark.
std::optional<Decimal> split_fraction(const std::string& number) {
  const size_t mark_index = number.find_last_of(".,");
  if (mark_index == std::string::npos || number.find(number[mark_index]) != mark_index) {
    return std::nullopt;
  }
  const auto integer = remove_grouping(number.substr(0, mark_index));
  const std::string fraction = number.substr(mark_index + 1);
  return integer && is_digits(fraction) ? std::optional(Decimal{*integer, fraction}) : std::nullopt;
}

bool names_currency(std::string_view name, const Currency& currency) {
  return fold_case(name) == fold_case(currency.code) ||
         std::ranges::any_of(kSymbols, [&](const auto& symbol) {
           return symbol.first == name && symbol.second.contains(currency.code);
         });
}

std::unexpected<Error> make_amount_error(std::string_view text, std::string_view defect) {
  return make_error(ErrorCode::kInvalidArgument, "amount '{}' {}", text, defect);
}

Result<Amount> scale_decimal(Decimal decimal, size_t place_count, std::string_view text) {
  if (decimal.fraction_digits.find_first_not_of('0', place_count) != std::string::npos) {
    return make_amount_error(text, fmt::format("has more than {} decimal places", place_count));
  }
  decimal.fraction_digits.resize(place_count, '0');
  const std::string digits = decimal.integer_digits + decimal.fraction_digits;
  Amount amount;
  const auto result = std::from_chars(digits.data(), digits.data() + digits.size(), amount.value);
  if (result.ec == std::errc()) return amount;
  return make_amount_error(text, "is too large");
}

}  // namespace

std::string format_amount(Amount amount, const Currency& currency) {
  if (currency.code.empty()) return std::to_string(amount.value);
  const auto [integer, remainder] = std::div(amount.value, currency.unit_count);
  std::string fraction = fmt::format("{:0{}}", std::abs(remainder), count_decimal_places(currency));
  fraction.resize(std::max<size_t>(fraction.find_last_not_of('0') + 1, 2), '0');
  // Three decimal places could be read as thousands.
  if (fraction.size() == kGroupSize && integer != 0) fraction += '0';
  return fmt::format("{} {}{}.{}", currency.code, amount.value < 0 ? "-" : "", std::abs(integer),
                     fraction);
}

Result<Amount> parse_amount(std::string_view text, const Currency& currency,
                            BareNumber bare_number) {
  const std::string clean = clean_pasted_text(text);
  const size_t first_index = std::min(clean.find_first_of(kDigits), clean.size());
  const size_t end_index = std::max(clean.find_last_of(kDigits) + 1, first_index);
  const std::string number = clean.substr(first_index, end_index - first_index);
  std::string name = clean.substr(0, first_index) + clean.substr(end_index);
  std::erase_if(name, [](char character) { return character == ' ' || character == '+'; });
  const auto integer = remove_grouping(number);
  const auto decimal = split_fraction(number);

  if (currency.code.empty()) {
    if (name.empty() && integer && !decimal) return scale_decimal({*integer}, 0, clean);
    return make_amount_error(
        clean, "is not a whole number of units, such as 5000000; this network names no currency");
  }
  if ((!name.empty() && !names_currency(name, currency)) || (!integer && !decimal)) {
    return make_amount_error(
        clean, fmt::format("is not a positive amount of {0}, such as '{0} 4.20'", currency.code));
  }
  if (integer && decimal) {
    // Without the code, the first one could be a number of units.
    return make_amount_error(clean, fmt::format("is ambiguous; write '{0} {1}' or '{0} {2}0'",
                                                currency.code, *integer, number));
  }
  if (decimal) return scale_decimal(*decimal, count_decimal_places(currency), clean);
  const bool is_units = name.empty() && bare_number == BareNumber::kUnits;
  return scale_decimal({*integer}, is_units ? 0 : count_decimal_places(currency), clean);
}

}  // namespace larkspur
