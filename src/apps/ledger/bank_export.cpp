#include "apps/ledger/bank_export.hpp"

#include <fmt/format.h>

#include <chrono>
#include <map>
#include <regex>

#include "apps/ledger/csv_table.hpp"
#include "apps/ledger/export_currency.hpp"
#include "apps/ledger/transfer_marks.hpp"
#include "core/hash.hpp"
#include "core/unicode.hpp"
#include "ledger/accounting/references.hpp"
#include "protocol/payment_code.hpp"

namespace larkspur::ledger_app {
namespace {

// Each list is in the order of preference.
constexpr auto kAmountColumns =
    std::to_array<std::string_view>({"amount", "credit", "credit amount", "paid in", "money in",
                                     "betrag", "montant", "importe", "importo", "bedrag"});
constexpr auto kReferenceColumns =
    std::to_array<std::string_view>({"transaction id", "bank reference", "transaction reference",
                                     "reference", "id", "referenz", "référence"});
// Other reference columns may hold the payer's text, or a row number.
constexpr auto kUniqueIdColumns =
    std::to_array<std::string_view>({"transaction id", "bank reference"});
constexpr std::string_view kDateColumnWords =
    "date *bookingdate *valuedate *datum buchungstag wertstellung fecha data day timestamp created";
constexpr std::string_view kHexDigits = "0123456789abcdef";

struct Columns {
  size_t amount = 0;
  std::vector<size_t> references{};
};

std::optional<Columns> find_columns(const CsvRow& header, const BankExportFormat& format) {
  const auto amount = format.amount_column.empty() ? header.find_column(kAmountColumns)
                                                   : header.find_column(format.amount_column);
  if (!amount) return std::nullopt;
  Columns columns{*amount};
  for (const std::string& name : format.reference_columns) {
    const auto index = header.find_column(name);
    if (!index) return std::nullopt;
    columns.references.push_back(*index);
  }
  if (!columns.references.empty()) return columns;
  const auto reference = header.find_column(kReferenceColumns);
  if (!reference) return std::nullopt;
  columns.references = {*reference};
  return columns;
}

// Adds the accounts and payment codes in free text, keyed by the digits that a code stands for.
void find_accounts(std::string_view cell, std::map<std::string, std::string>& accounts) {
  const size_t account_size = AccountId().to_text().size();
  // A bank may insert a space or a line break anywhere.
  std::string text = fold_case(clean_pasted_token(cell));
  std::erase(text, '-');
  for (size_t index = 0; index < text.size(); ++index) {
    const std::string_view rest = std::string_view(text).substr(index);
    if (rest.starts_with("rf")) {
      const std::string_view code = rest.substr(0, kPaymentCodeSize);
      if (const auto prefix = parse_payment_code(code)) accounts.emplace(*prefix, code);
    } else if (std::min(rest.find_first_not_of(kHexDigits), rest.size()) >= account_size) {
      if (const auto id = AccountId::from_text(rest.substr(0, account_size))) {
        accounts[*parse_payment_code(format_payment_code(*id))] = id->to_text();
      }
    }
  }
}

// A spreadsheet saves 50.00 as 50, so a bare integer alone does not say what it counts.
Result<BareNumber> detect_bare_number(const CsvTable& table, const Columns& columns,
                                      bool has_currency_column, const Currency& currency) {
  const auto is_bare = [&](const CsvRow& row) {
    const std::string cell = row.get_cell(columns.amount);
    const auto as_units = parse_amount(cell, currency);
    return !as_units || *as_units == Amount{} ||
           as_units != parse_amount(cell, currency, BareNumber::kCurrency);
  };
  if (currency.code.empty() || table.rows.empty()) return BareNumber::kUnits;
  if (has_currency_column || table.header.cells[columns.amount].contains(currency.code) ||
      !std::ranges::all_of(table.rows, is_bare)) {
    return BareNumber::kCurrency;
  }
  return make_error(
      ErrorCode::kCorruptData,
      "its amounts are whole numbers, which could count {} or the smallest unit; pass "
      "--amounts-in currency or --amounts-in units",
      currency.code);
}

// Returns whether `reference` is a payer's text or a placeholder such as NOTPROVIDED. Either recurs
// with the next transfer, which would then not be credited.
bool may_recur(std::string_view reference) {
  // A random id of this size can lack a digit by chance.
  constexpr size_t kMinRandomIdSize = 16;
  std::map<std::string, std::string> accounts;
  find_accounts(reference, accounts);
  return !accounts.empty() || (reference.find_first_of("0123456789") == std::string_view::npos &&
                               (reference.size() < kMinRandomIdSize || reference.contains(' ')));
}

// Identifies a row whichever of its columns serve as the reference.
std::string compute_row_reference(const CsvRow& row) {
  const std::string text = fmt::to_string(fmt::join(row.cells, "\n"));
  return "row:" + compute_sha256({trim_text(text)}).to_hex();
}

std::map<std::string, std::string> find_accounts(const CsvRow& row) {
  std::map<std::string, std::string> accounts;
  for (size_t index = 0; index < row.cells.size(); ++index) {
    find_accounts(row.get_cell(index), accounts);
  }
  return accounts;
}

// Returns the earliest time for which the row's dates can stand. Returns 0 if it has none, or one
// of an unknown format. Only a column's name tells a date from a sort code or the payer's text.
int64_t find_min_unix_time_s(const CsvRow& row, const CsvRow& header) {
  static const std::regex kDate(R"((\d{4}|\d\d?)([-./])(\d\d?)\2(\d{4}|\d\d?)(?!\d))");
  std::vector<std::chrono::sys_seconds> times;
  const auto add_date = [&](int year, int month, int day) {
    const auto date = std::chrono::year(year < 100 ? 2000 + year : year) / month / day;
    if (date.ok()) times.emplace_back(std::chrono::sys_days(date));
  };
  for (size_t index = 0; index < row.cells.size(); ++index) {
    const std::string cell = row.get_cell(index);
    if (!has_digits(cell) || !has_listed_word(header.get_cell(index), kDateColumnWords)) continue;
    std::smatch match;
    if (!std::regex_search(cell, match, kDate, std::regex_constants::match_continuous)) return 0;
    const int first = std::stoi(match[1]);
    const int second = std::stoi(match[3]);
    const int third = std::stoi(match[4]);
    if (match.length(1) == 4) {
      add_date(first, second, third);
    } else {
      add_date(third, second, first);
      if (match[2] != ".") add_date(third, first, second);
      if (match[2] == "-" && match.length(4) < 4) add_date(first, second, third);
    }
  }
  return times.empty() ? 0 : std::ranges::min(times).time_since_epoch().count();
}

class RowReader {
 public:
  RowReader(const CsvRow& header, Columns columns, const TransferMarks& marks, Currency currency,
            BareNumber bare_number)
      : header_(header),
        columns_(std::move(columns)),
        marks_(marks),
        currency_(std::move(currency)),
        bare_number_(bare_number),
        column_count_(header.cells.size()),
        // A list of account, amount and reference has nothing else to tell two transfers apart.
        has_unique_references_(
            column_count_ == 3 ||
            // The key omits separators, so different cells of several columns can have one key.
            (columns_.references.size() == 1 &&
             header.find_column(kUniqueIdColumns) == columns_.references.front())) {}

  void read_row(const CsvRow& row, BankExport& result) {
    const auto accounts = find_accounts(row);
    const auto direction = marks_.get_direction(row);
    if (std::ranges::any_of(std::span(row.cells).subspan(std::min(column_count_, row.cells.size())),
                            [](const std::string& cell) { return !cell.empty(); })) {
      result.rows.push_back(
          {row.number,
           refuse_row("it has more cells than the header; is a comma or semicolon not quoted?")});
    } else if (accounts.empty() && is_note(row)) {
      result.note_row_numbers.push_back(row.number);
    } else if (!direction) {
      result.rows.push_back({row.number, std::unexpected(direction.error())});
    } else if (*direction == Direction::kOutgoing) {
      result.outgoing_row_numbers.push_back(row.number);
    } else if (accounts.size() == 1) {
      result.rows.push_back({row.number, make_deposit(row, accounts.begin()->second)});
    } else {
      result.rows.push_back(
          {row.number, refuse_row(accounts.empty() ? "it has no valid payment code or account"
                                                   : "it names several accounts")});
    }
  }

 private:
  std::string join_reference(const CsvRow& row) const {
    std::string reference;
    for (const size_t index : columns_.references) reference += row.get_cell(index) + " ";
    return reference;
  }

  // A note has no amount, or nothing but an amount, or calls itself a total and has no id.
  bool is_note(const CsvRow& row) const {
    const bool has_id = columns_.references.size() == 1 && has_digits(join_reference(row));
    if (!has_digits(row.get_cell(columns_.amount))) return !has_id;
    const auto names_total = [&](const std::string& cell) {
      return !has_digits(cell) && has_listed_word(cell, kTotalWords);
    };
    return !has_id && (std::ranges::any_of(row.cells, names_total) ||
                       std::ranges::count(row.cells, "") + 1 == std::ssize(row.cells));
  }

  static std::unexpected<Error> refuse_row(std::string_view reason) {
    return make_error(ErrorCode::kCorruptData, "{}", reason);
  }

  Result<wire::DepositRequest> make_deposit(const CsvRow& row, const std::string& account) {
    const std::string reference = join_reference(row);
    wire::DepositRequest deposit;
    deposit.set_account(account);
    ASSIGN_OR_RETURN(*deposit.mutable_reference(), accounting::parse_reference(reference));
    deposit.set_alternative_reference(compute_row_reference(row));
    deposit.set_may_repeat_reference(!has_unique_references_);
    deposit.set_min_unix_time_s(find_min_unix_time_s(row, header_));
    if (columns_.references.size() == 1 && may_recur(deposit.reference())) {
      return refuse_row(
          "its reference is the payer's text or a placeholder; name the column of the bank's "
          "unique id, or several such as the date and the text, with --reference-column");
    }
    static const std::regex kRoundedNumber(R"(\dE\+\d)");
    if (std::regex_search(deposit.reference(), kRoundedNumber)) {
      return refuse_row("a spreadsheet has rounded its reference; use the bank's original file");
    }
    const auto [earlier, is_new] =
        row_numbers_.emplace(accounting::compute_reference_key(reference), row.number);
    if (!is_new)
      return refuse_row(fmt::format("it has the same reference as row {}", earlier->second));

    ASSIGN_OR_RETURN(const Amount amount, parse_cell_amount(row.get_cell(columns_.amount)));
    deposit.set_amount(amount.value);
    return deposit;
  }

  // A spreadsheet may add decimal places to a number of units, which must not make it currency.
  Result<Amount> parse_cell_amount(const std::string& cell) const {
    const std::string text = clean_pasted_text(cell);
    if (bare_number_ == BareNumber::kCurrency || currency_.code.empty() ||
        text.find_first_not_of("0123456789+.,' ") != std::string::npos) {
      return parse_amount(text, currency_, bare_number_);
    }
    // "50.00" could also be the currency, in a file that has both.
    const auto units = parse_amount(text, {});
    if (units) return units;
    return refuse_row(fmt::format("its amount '{}' is not a plain whole number of units", text));
  }

  const CsvRow& header_;
  Columns columns_;
  const TransferMarks& marks_;
  Currency currency_;
  BareNumber bare_number_;
  size_t column_count_;
  bool has_unique_references_;
  std::map<std::string, size_t> row_numbers_;  // By reference key.
};

}  // namespace

Result<BankExport> parse_bank_export(std::string_view text, const BankExportFormat& format,
                                     const Currency& currency) {
  const auto is_header = [&](const CsvRow& row) { return find_columns(row, format).has_value(); };
  ASSIGN_OR_RETURN(const CsvTable table,
                   CsvTable::parse(text, is_header,
                                   "columns for the amount and the reference; name them with "
                                   "--amount-column and --reference-column"));
  const Columns columns = *find_columns(table.header, format);
  if (currency.code.empty() && format.bare_number == BareNumber::kCurrency) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--amounts-in currency needs a network that names a currency");
  }
  std::vector<CsvRow> lines = table.preamble;
  std::ranges::copy_if(table.rows, std::back_inserter(lines),
                       [](const CsvRow& row) { return find_accounts(row).empty(); });
  const SectionHeadings headings(table, lines, columns.amount, columns.references, currency,
                                 format.accepted_cells);
  const TransferMarks marks(table, headings, columns.amount, columns.references, currency,
                            format.accepted_cells);
  const bool has_currency_column = marks.has_column(ColumnRole::kCurrency);
  const bool has_row_currencies = std::ranges::all_of(table.rows, [&](const CsvRow& row) {
    return marks.has_currency(row) || find_accounts(row).empty();
  });
  RETURN_IF_ERROR(check_export_currency(table, headings.get_text_lines(), columns.amount,
                                        has_row_currencies, currency));
  ASSIGN_OR_RETURN(const BareNumber bare_number,
                   format.bare_number
                       ? *format.bare_number
                       : detect_bare_number(table, columns, has_currency_column, currency));
  BankExport result;
  for (const CsvRow& row : table.preamble) {
    if (find_accounts(row).empty()) continue;
    result.rows.push_back(
        {row.number, make_error(ErrorCode::kCorruptData, "it stands above the header in row {}",
                                table.header.number)});
  }
  RowReader reader(table.header, columns, marks, currency, bare_number);
  for (const CsvRow& row : table.rows) reader.read_row(row, result);
  return result;
}

}  // namespace larkspur::ledger_app
