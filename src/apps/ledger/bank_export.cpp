#include "apps/ledger/bank_export.hpp"

#include <fmt/format.h>

#include <map>
#include <regex>

#include "apps/ledger/csv_table.hpp"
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
constexpr auto kCurrencyColumns =
    std::to_array<std::string_view>({"currency", "währung", "waehrung", "devise"});
constexpr auto kDirectionColumns =
    std::to_array<std::string_view>({"debit/credit", "credit/debit", "CdtDbtInd", "d/c",
                                     "direction", "soll/haben", "af bij", "type"});
constexpr auto kDebitColumns =
    std::to_array<std::string_view>({"debit", "debit amount", "paid out", "money out"});
constexpr auto kDebitMarks =
    std::to_array<std::string_view>({"debit", "dbit", "d", "dr", "out", "soll", "s", "af"});
constexpr auto kStatusColumns =
    std::to_array<std::string_view>({"status", "state", "transaction status", "statut"});
constexpr auto kCompletedMarks = std::to_array<std::string_view>(
    {"", "completed", "complete", "booked", "book", "posted", "settled", "cleared", "paid",
     "success", "successful", "succeeded", "executed", "gebucht", "abgeschlossen", "terminé"});
constexpr std::string_view kHexDigits = "0123456789abcdef";

struct Columns {
  size_t amount = 0;
  std::vector<size_t> references{};
  std::optional<size_t> currency{};
  std::optional<size_t> direction{};
  std::optional<size_t> debit_amount{};
  std::optional<size_t> status{};
};

std::optional<Columns> find_columns(const CsvRow& header, const BankExportFormat& format) {
  const auto amount = format.amount_column.empty() ? header.find_column(kAmountColumns)
                                                   : header.find_column(format.amount_column);
  if (!amount) return std::nullopt;
  Columns columns{*amount,
                  {},
                  header.find_column(kCurrencyColumns),
                  header.find_column(kDirectionColumns),
                  header.find_column(kDebitColumns),
                  header.find_column(kStatusColumns)};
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

bool is_incoming(const CsvRow& row, const Columns& columns) {
  const std::string amount = clean_pasted_text(row.get_cell(columns.amount));
  const std::string direction =
      columns.direction ? fold_case(row.get_cell(*columns.direction)) : "";
  if (columns.debit_amount &&
      row.get_cell(*columns.debit_amount).find_first_of("123456789") != std::string::npos)
    return false;
  return amount.find_first_of("-(") == std::string::npos &&
         std::ranges::count(kDebitMarks, direction) == 0;
}

// A spreadsheet saves 50.00 as 50, so a bare integer alone does not say what it counts.
Result<BareNumber> detect_bare_number(const CsvTable& table, const Columns& columns,
                                      const Currency& currency) {
  const auto is_bare = [&](const CsvRow& row) {
    const std::string cell = row.get_cell(columns.amount);
    const auto as_units = parse_amount(cell, currency);
    return !as_units || *as_units == Amount{} ||
           as_units != parse_amount(cell, currency, BareNumber::kCurrency);
  };
  if (currency.code.empty() || table.rows.empty()) return BareNumber::kUnits;
  if (columns.currency || table.header.cells[columns.amount].contains(currency.code) ||
      !std::ranges::all_of(table.rows, is_bare)) {
    return BareNumber::kCurrency;
  }
  return make_error(
      ErrorCode::kCorruptData,
      "its amounts are whole numbers, which could count {} or the smallest unit; pass "
      "--amounts-in currency or --amounts-in units",
      currency.code);
}

// Fails if the name of the amount column has another currency, as "Amount (USD)" may.
Result<> check_header_currency(const std::string& name, const Currency& currency) {
  static const std::regex kRemark(R"([(\[](?:in )?([A-Z]{3}|€|£|¥|\$)[)\]])");
  std::smatch match;
  if (!std::regex_search(name, match, kRemark) || parse_amount("1 " + match.str(1), currency))
    return {};
  return make_error(ErrorCode::kCorruptData,
                    "its amounts are in {}, which is not the network's currency", match.str(1));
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

class RowReader {
 public:
  RowReader(Columns columns, Currency currency, BareNumber bare_number, size_t column_count)
      : columns_(std::move(columns)),
        currency_(std::move(currency)),
        bare_number_(bare_number),
        column_count_(column_count) {}

  // Returns nothing for an outgoing transfer, a total or a note.
  std::optional<BankRow> read_row(const CsvRow& row) {
    if (std::ranges::any_of(std::span(row.cells).subspan(std::min(column_count_, row.cells.size())),
                            [](const std::string& cell) { return !cell.empty(); })) {
      return BankRow{
          row.number,
          refuse_row("it has more cells than the header; is a comma or semicolon not quoted?")};
    }
    if (!is_incoming(row, columns_)) return std::nullopt;
    std::map<std::string, std::string> accounts;
    for (const std::string& cell : row.cells) find_accounts(cell, accounts);
    std::string reference;
    for (const size_t index : columns_.references) reference += row.get_cell(index) + " ";
    if (accounts.size() == 1)
      return BankRow{row.number, make_deposit(row, accounts.begin()->second, reference)};
    if (accounts.empty() && trim_text(reference).empty()) return std::nullopt;
    return BankRow{row.number,
                   refuse_row(accounts.empty() ? "it has no valid payment code or account"
                                               : "it names several accounts")};
  }

 private:
  static std::unexpected<Error> refuse_row(std::string_view reason) {
    return make_error(ErrorCode::kCorruptData, "{}", reason);
  }

  Result<wire::DepositRequest> make_deposit(const CsvRow& row, const std::string& account,
                                            std::string_view reference) {
    wire::DepositRequest deposit;
    deposit.set_account(account);
    ASSIGN_OR_RETURN(*deposit.mutable_reference(), accounting::parse_reference(reference));
    deposit.set_alternative_reference(compute_row_reference(row));
    const std::string status = columns_.status ? row.get_cell(*columns_.status) : "";
    if (std::ranges::count(kCompletedMarks, fold_case(status)) == 0) {
      return refuse_row(
          fmt::format("its status '{}' is not that of a completed transfer; if the money has "
                      "arrived, empty that cell",
                      status));
    }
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

    if (columns_.currency && !parse_amount("1 " + row.get_cell(*columns_.currency), currency_)) {
      return refuse_row(
          fmt::format("its currency {} is not the network's", row.get_cell(*columns_.currency)));
    }
    ASSIGN_OR_RETURN(const Amount amount,
                     parse_amount(row.get_cell(columns_.amount), currency_, bare_number_));
    deposit.set_amount(amount.value);
    return deposit;
  }

  Columns columns_;
  Currency currency_;
  BareNumber bare_number_;
  size_t column_count_;
  std::map<std::string, size_t> row_numbers_;  // By reference key.
};

}  // namespace

Result<std::vector<BankRow>> parse_bank_export(std::string_view text,
                                               const BankExportFormat& format,
                                               const Currency& currency) {
  const auto is_header = [&](const CsvRow& row) { return find_columns(row, format).has_value(); };
  ASSIGN_OR_RETURN(const CsvTable table,
                   CsvTable::parse(text, is_header,
                                   "columns for the amount and the reference; name them with "
                                   "--amount-column and --reference-column"));
  const Columns columns = *find_columns(table.header, format);
  RETURN_IF_ERROR(check_header_currency(table.header.cells[columns.amount], currency));
  ASSIGN_OR_RETURN(
      const BareNumber bare_number,
      format.bare_number ? *format.bare_number : detect_bare_number(table, columns, currency));
  RowReader reader(columns, currency, bare_number, table.header.cells.size());
  std::vector<BankRow> rows;
  for (const CsvRow& row : table.rows) {
    if (auto incoming = reader.read_row(row)) rows.push_back(std::move(*incoming));
  }
  return rows;
}

}  // namespace larkspur::ledger_app
