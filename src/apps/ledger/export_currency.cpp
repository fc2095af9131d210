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

Result<> check_cell(const CsvRow& row, size_t index, const Currency& currency) {
  const std::string cell = row.get_cell(index);
  for (const std::string& name : find_currencies(cell)) {
    if (parse_amount("1 " + name, currency)) continue;
    return make_error(ErrorCode::kCorruptData,
                      "'{}' in row {} names another currency than the network's; if the amounts "
                      "are not in that currency, remove it from that cell",
                      cell, row.number);
  }
  return {};
}

Result<> check_row(const CsvRow& row, const Currency& currency) {
  for (size_t index = 0; index < row.cells.size(); ++index) {
    RETURN_IF_ERROR(check_cell(row, index, currency));
  }
  return {};
}

}  // namespace

Result<> check_export_currency(const CsvTable& table, size_t amount_index, bool has_currency_column,
                               const Currency& currency) {
  if (has_currency_column || !find_currencies(table.header.get_cell(amount_index)).empty()) {
    return check_cell(table.header, amount_index, currency);
  }
  for (const CsvRow& row : table.preamble) RETURN_IF_ERROR(check_row(row, currency));
  return check_row(table.header, currency);
}

}  // namespace larkspur::ledger_app
