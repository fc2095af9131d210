#include "ledger/app/payout_file.hpp"

#include <fmt/format.h>

#include <regex>

#include "common/core/unicode.hpp"
#include "ledger/accounting/text.hpp"
#include "ledger/bank_import/csv_table.hpp"

namespace larkspur::ledger_app {
namespace {

constexpr auto kColumns = std::to_array<std::string_view>(
    {"account", "amount", "reference", "payout_number", "payout_total"});

constexpr std::string_view kSpentEarningsColumn = "spent_earnings";

// Accepts a spreadsheet's formats of an integer, such as "1,234" and "1.234,00".
Result<int64_t> parse_integer(const std::string& cell) {
  static const std::regex kFormatting(R"([.,]00?$|[.,' ](?=\d{3}(\D|$)))");
  ASSIGN_OR_RETURN(const Amount amount,
                   parse_amount(std::regex_replace(cell, kFormatting, ""), {}));
  return amount.value;
}

// `cells` are in the order of kColumns, followed by that of kSpentEarningsColumn if there is one.
Result<> add_row(PayoutFile& file, const std::vector<std::string>& cells) {
  ASSIGN_OR_RETURN(const AccountId account, AccountId::from_text(cells[0]));
  ASSIGN_OR_RETURN(const int64_t amount, parse_integer(cells[1]));
  RETURN_IF_ERROR(accounting::validate_payout_reference(cells[2]));
  ASSIGN_OR_RETURN(const int64_t number, parse_integer(cells[3]));
  ASSIGN_OR_RETURN(const int64_t total_amount, parse_integer(cells[4]));
  wire::Payout payout;
  payout.set_reference(cells[2]);
  payout.set_number(number);
  payout.set_total_amount(total_amount);
  if (!file.items.empty() && payout.SerializeAsString() != file.payout.SerializeAsString()) {
    return make_error(ErrorCode::kCorruptData, "it belongs to another payout than the first row");
  }
  file.payout = payout;
  wire::PayoutItem& item = file.items.emplace_back();
  item.set_account(account.to_text());
  item.set_amount(amount);
  if (cells.size() > kColumns.size()) {
    ASSIGN_OR_RETURN(const int64_t spent_earnings, parse_integer(cells.back()));
    item.set_spent_earnings(spent_earnings);
  }
  return {};
}

bool is_header(const bank_import::CsvRow& row) {
  return std::ranges::all_of(kColumns,
                             [&](auto name) { return row.find_column(name).has_value(); });
}

}  // namespace

Result<PayoutFile> PayoutFile::from_csv(std::string_view text) {
  ASSIGN_OR_RETURN(const bank_import::CsvTable table,
                   bank_import::CsvTable::parse(
                       text, is_header, fmt::format("the columns {}", fmt::join(kColumns, ", "))));
  std::vector<size_t> indexes(kColumns.size());
  std::ranges::transform(kColumns, indexes.begin(),
                         [&](auto name) { return *table.header.find_column(name); });
  if (const auto index = table.header.find_column(kSpentEarningsColumn)) indexes.push_back(*index);
  PayoutFile file;
  __int128 sum = 0;
  for (const bank_import::CsvRow& row : table.rows) {
    std::vector<std::string> cells(indexes.size());
    std::ranges::transform(indexes, cells.begin(),
                           [&](size_t index) { return clean_pasted_text(row.get_cell(index)); });
    // A row without a reference is a total or a note. The sum below detects a damaged item.
    if (cells[2].empty()) continue;
    if (const auto result = add_row(file, cells); !result) {
      return make_error(ErrorCode::kCorruptData, "row {}: {}", row.number, result.error().message);
    }
    sum += file.items.back().amount();
  }
  if (sum == file.payout.total_amount()) return file;
  return make_error(ErrorCode::kCorruptData, "the amounts add up to {}, but payout_total is {}",
                    sum, file.payout.total_amount());
}

std::string PayoutFile::to_csv(const Currency& currency) const {
  const bool has_currency = !currency.code.empty();
  const bool has_labels =
      std::ranges::any_of(items, [](const auto& item) { return !item.label().empty(); });
  const bool has_spent_earnings =
      std::ranges::any_of(items, [](const auto& item) { return item.spent_earnings() > 0; });
  std::string text =
      fmt::format("{}{}{}", fmt::join(kColumns, ","),
                  has_currency ? ",currency,currency_amount" : "", has_labels ? ",label" : "");
  text += has_spent_earnings ? fmt::format(",{}\n", kSpentEarningsColumn) : "\n";
  for (const wire::PayoutItem& item : items) {
    text += fmt::format("{},{},{},{},{}", item.account(), item.amount(), payout.reference(),
                        payout.number(), payout.total_amount());
    if (has_currency) {
      text += "," + format_amount({item.amount()}, currency).replace(currency.code.size(), 1, ",");
    }
    if (has_labels) text += "," + bank_import::format_text_cell(item.label());
    text += has_spent_earnings ? fmt::format(",{}\n", item.spent_earnings()) : "\n";
  }
  return text;
}

Result<> PayoutFile::verify_reference(std::string_view file_name) const {
  // Any one word may be a month in some language, or the exponent's letter.
  static const std::regex kDateOrNumber("[-.0-9]*[a-z]*[-.0-9]*", std::regex::icase);
  const std::string& reference = payout.reference();
  if (reference.find_first_of("0123456789") == std::string::npos ||
      !std::regex_match(reference, kDateOrNumber)) {
    return {};
  }
  // A valid reference has no special character but the period.
  const std::regex whole_reference(
      fmt::format("(^|[^-.0-9]|[^0-9][-.]){}($|[^-.0-9]|[-.][^0-9])", reference));
  if (std::regex_search(file_name.begin(), file_name.end(), whole_reference)) return {};
  return make_error(
      ErrorCode::kCorruptData,
      "a spreadsheet may have rewritten its reference '{0}' as a date or number. Use "
      "the original file, or restore the reference; if it is right, name the file {0}.csv",
      reference);
}

}  // namespace larkspur::ledger_app
