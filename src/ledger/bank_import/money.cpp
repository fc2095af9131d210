#include "ledger/bank_import/money.hpp"

#include <fmt/format.h>

#include <cctype>
#include <regex>
#include <utility>

#include "common/core/unicode.hpp"

namespace larkspur::bank_import {
namespace {

constexpr std::string_view kDigits = "0123456789";
constexpr size_t kMaxMoneySize = 64;
constexpr size_t kMaxIntegerDigitCount = 18;
constexpr size_t kMaxCurrencyNameSize = 6;

// ISO 4217, without the codes that are also common words, such as ALL and TOP.
constexpr std::string_view kCurrencyCodes =
    "AED AFN AMD AOA ARS AUD AWG AZN BAM BBD BDT BGN BHD BIF BMD BND BRL BSD BTN BWP BYN BZD CAD "
    "CDF CHF CLP CNY COP CRC CVE CZK DJF DKK DOP DZD EGP ERN ETB EUR FJD FKP GBP GEL GHS GIP GMD "
    "GNF GTQ GYD HKD HNL HTG HUF IDR ILS INR IQD IRR ISK JMD JOD JPY KES KGS KHR KMF KRW KWD KYD "
    "KZT LAK LBP LKR LRD LSL LYD MAD MDL MGA MKD MMK MNT MRU MUR MVR MWK MXN MYR MZN NAD NGN NIO "
    "NOK NPR NZD OMR PAB PEN PGK PHP PKR PLN PYG QAR RON RSD RUB RWF SAR SBD SCR SDG SEK SGD SHP "
    "SLE SRD SSP STN SYP SZL THB TJS TMT TND TRY TTD TWD TZS UAH UGX USD UYU UZS VES VND VUV WST "
    "XAF XCD XOF XPF YER ZAR ZMW";
constexpr auto kCurrencySymbols =
    std::to_array<std::string_view>({"€", "£", "¥", "$", "₹", "₽", "₩", "₺", "₴", "₪", "₦", "฿"});

// `number` has only digits and separators.
std::optional<Money> parse_number(const std::string& number, std::string_view decimal_separator) {
  static const std::regex kWithPeriod(
      R"((\d*|[1-9]\d{0,2}([,' ])\d{3}(?:\2\d{3})*|[1-9]\d?(?:,\d\d)+,\d{3})(?:\.(\d{1,12}))?)");
  static const std::regex kWithComma(
      R"((\d*|[1-9]\d{0,2}([.' ])\d{3}(?:\2\d{3})*)(?:,(\d{1,12}))?)");
  std::smatch match;
  if (!std::regex_match(number, match, decimal_separator == "." ? kWithPeriod : kWithComma)) {
    return std::nullopt;
  }
  std::string integer = match.str(1);
  std::erase_if(integer, [](char character) { return !kDigits.contains(character); });
  if (integer.size() > kMaxIntegerDigitCount) return std::nullopt;
  Money money{.decimal_separator = std::string(match[3].matched ? decimal_separator : ""),
              .decimal_place_count = match.str(3).size()};
  for (const char digit : fmt::format("{}{:0<12}", integer, match.str(3))) {
    money.value = money.value * 10 + (digit - '0');
  }
  return money;
}

// Removes the mark of the sign from the text around a number. Returns whether it is negative.
bool extract_sign(std::string& affixes) {
  std::erase(affixes, ' ');
  if (affixes == "CR" || affixes == "DR") return std::exchange(affixes, "") == "DR";
  if (affixes.contains('(') && affixes.contains(')')) {
    std::erase_if(affixes, [](char character) { return character == '(' || character == ')'; });
    return true;
  }
  const size_t index = affixes.find_first_of("+-");
  if (index == std::string::npos) return false;
  const bool is_negative = affixes[index] == '-';
  affixes.erase(index, 1);
  return is_negative;
}

bool is_letter(unsigned char byte) { return byte >= 0x80 || std::isalpha(byte) != 0; }

bool may_name_currency(std::string_view text) {
  return text.size() <= (is_ascii(text) ? 3 : kMaxCurrencyNameSize) &&
         std::ranges::all_of(text, [](char byte) { return byte == '$' || is_letter(byte); });
}

}  // namespace

std::optional<Money> parse_money(std::string_view text, std::string_view decimal_separator) {
  if (text.size() > kMaxMoneySize) return std::nullopt;
  const std::string clean = clean_pasted_text(text);
  const size_t start_index = clean.find_first_of("0123456789.,");
  const size_t end_index = clean.find_last_of(kDigits) + 1;
  if (end_index == 0) return std::nullopt;
  std::string affixes = clean.substr(0, start_index) + clean.substr(end_index);
  const bool is_negative = extract_sign(affixes);
  if (!may_name_currency(affixes)) return std::nullopt;

  const std::string number = clean.substr(start_index, end_index - start_index);
  auto money = parse_number(number, decimal_separator.empty() ? "." : decimal_separator);
  if (const auto other = decimal_separator.empty() ? parse_number(number, ",") : std::nullopt) {
    if (money && money->value != other->value) return std::nullopt;
    money = other;
  }
  if (!money) return std::nullopt;
  money->currency = affixes;
  if (is_negative) money->value = -money->value;
  return money;
}

std::string format_decimal(Decimal value) {
  const Decimal magnitude = value < 0 ? -value : value;
  std::string fraction = fmt::format("{:012}", magnitude % kDecimalScale);
  fraction.resize(std::max<size_t>(fraction.find_last_not_of('0') + 1, 2));
  return fmt::format("{}{}.{}", value < 0 ? "-" : "", magnitude / kDecimalScale, fraction);
}

Result<Amount> convert_to_units(Decimal value, int64_t unit_count) {
  constexpr Decimal kMaxProduct = Decimal{std::numeric_limits<int64_t>::max()} * kDecimalScale;
  if (value > kMaxProduct / unit_count) {
    return make_error(ErrorCode::kCorruptData, "its amount {} is too large", format_decimal(value));
  }
  if (value * unit_count % kDecimalScale != 0) {
    return make_error(ErrorCode::kCorruptData, "its amount {} is not a whole number of units",
                      format_decimal(value));
  }
  return Amount{static_cast<int64_t>(value * unit_count / kDecimalScale)};
}

bool is_currency_name(std::string_view name, const Currency& currency) {
  return !name.empty() && may_name_currency(name) &&
         parse_amount(fmt::format("1 {}", name), currency);
}

std::optional<std::string> find_foreign_currency(std::string_view text, const Currency& currency) {
  for (const std::string_view symbol : kCurrencySymbols) {
    if (text.contains(symbol) && !is_currency_name(symbol, currency)) return std::string(symbol);
  }
  while (!text.empty()) {
    const std::string_view word(text.begin(), std::ranges::find_if_not(text, is_letter));
    if (word.size() == 3 && kCurrencyCodes.contains(word) && word != currency.code) {
      return std::string(word);
    }
    text.remove_prefix(std::max<size_t>(word.size(), 1));
  }
  return std::nullopt;
}

}  // namespace larkspur::bank_import
