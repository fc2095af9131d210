#include "apps/ledger/export_currency.hpp"

#include <algorithm>

namespace larkspur::ledger_app {
namespace {

// ISO 4217, without the codes that are also common words or names, such as ALL and TOP.
constexpr std::string_view kCurrencyWords =
    "aed afn amd aoa ars aud awg azn bam bbd bdt bgn bhd bif bmd bnd brl bsd btn bwp byn bzd cad "
    "cdf chf clp cny cop crc cve czk djf dkk dop dzd egp ern etb eur fjd fkp gbp gel ghs gip gmd "
    "gnf gtq gyd hkd hnl htg huf idr ils inr iqd irr isk jmd jod jpy kes kgs khr kmf krw kwd kyd "
    "kzt lak lbp lkr lrd lsl lyd mad mdl mga mkd mmk mnt mru mur mvr mwk mxn myr mzn nad ngn nio "
    "nok npr nzd omr pab pen pgk php pkr pln pyg qar ron rsd rub rwf sar sbd scr sdg sek sgd shp "
    "sle srd ssp stn syp szl thb tjs tmt tnd try ttd twd tzs uah ugx usd uyu uzs ves vnd vuv wst "
    "xaf xcd xof xpf yer zar zmw kr ft kč zł lei dollars pounds";
constexpr auto kCurrencySymbols =
    std::to_array<std::string_view>({"€", "£", "¥", "$", "₹", "₽", "₩", "₺", "₴", "₪", "₦", "฿"});

std::vector<std::string> find_currencies(const std::string& text) {
  std::vector<std::string> names = split_words(text);
  std::erase_if(names, [](const std::string& word) { return !is_listed(word, kCurrencyWords); });
  for (const std::string_view symbol : kCurrencySymbols) {
    if (text.contains(symbol)) names.emplace_back(symbol);
  }
  return names;
}

std::string to_upper_case(std::string text) {
  std::ranges::transform(text, text.begin(), [](unsigned char byte) { return std::toupper(byte); });
  return text;
}

Result<> check_text(const std::string& text, size_t row_number, const Currency& currency) {
  if (!names_other_currency(text, currency)) return {};
  return make_error(ErrorCode::kCorruptData,
                    "'{}' in row {} names another currency than the network's; if the amounts "
                    "are not in that currency, remove it from that cell",
                    text, row_number);
}

Result<> check_row(const CsvRow& row, const Currency& currency) {
  for (size_t index = 0; index < row.cells.size(); ++index) {
    RETURN_IF_ERROR(check_text(row.get_cell(index), row.number, currency));
  }
  return {};
}

}  // namespace

bool is_money(const std::string& cell) {
  std::string text = cell;
  std::erase_if(text, [](unsigned char byte) { return std::isdigit(byte) != 0; });
  return split_words(text).size() <= 1 && !find_currencies(text).empty();
}

bool names_other_currency(const std::string& text, const Currency& currency) {
  return std::ranges::any_of(find_currencies(text), [&](const std::string& name) {
    // "Ron Weber" is a name.
    return (text.contains(to_upper_case(name)) || is_money(text)) &&
           !parse_amount("1 " + name, currency);
  });
}

Result<> check_export_currency(const CsvTable& table, std::span<const CsvRow> headings,
                               size_t amount_index, bool has_row_currencies,
                               const Currency& currency) {
  const CsvRow& header = table.header;
  const bool is_settled =
      has_row_currencies || !find_currencies(header.get_cell(amount_index)).empty();
  for (size_t index = 0; index < header.cells.size(); ++index) {
    if (is_settled && index != amount_index) continue;
    RETURN_IF_ERROR(check_text(to_upper_case(header.get_cell(index)), header.number, currency));
  }
  if (is_settled) return {};
  for (const CsvRow& row : headings) {
    // A total can also be stated in a second currency.
    if (row.number > header.number && has_digits(row.get_cell(amount_index))) continue;
    RETURN_IF_ERROR(check_row(row, currency));
  }
  return {};
}

}  // namespace larkspur::ledger_app
