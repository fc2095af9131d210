#include "ledger/bank_import/statement.hpp"

#include <set>

#include "common/core/bytes.hpp"
#include "common/core/utf8.hpp"
#include "ledger/bank_import/statement_formats.hpp"

namespace larkspur::bank_import {
namespace {

constexpr size_t kMaxOfxHeaderSize = 4096;
constexpr size_t kMaxBankAccountSize = 100;

Result<std::vector<Statement>> parse_statements(std::string_view text) {
  const size_t mt940_index = std::min(text.find(":60F:"), text.find(":60M:"));
  const size_t ofx_index = text.substr(0, std::min(mt940_index, kMaxOfxHeaderSize)).find("<OFX>");
  if (ofx_index != std::string_view::npos) return parse_ofx(text);
  if (trim_text(text).starts_with('<')) return parse_camt(text);
  if (mt940_index != std::string_view::npos) return parse_mt940(text);
  return {};
}

// Returns the currencies in which `statement` has both balances. Fails if its entries do not lead
// from one to the other, with or without those that are not booked.
Result<std::set<std::string>> check_balances(const Statement& statement, size_t number) {
  std::map<std::string, Decimal> booked_sums;
  std::map<std::string, Decimal> sums;
  for (const StatementEntry& entry : statement.entries) {
    sums[entry.currency] += entry.amount;
    if (entry.is_booked) booked_sums[entry.currency] += entry.amount;
  }
  std::set<std::string> currencies;
  for (const auto& [currency, balances] : statement.balances) {
    if (!balances.opening || !balances.closing) continue;
    const Decimal change = *balances.closing - *balances.opening;
    if (change != booked_sums[currency] && change != sums[currency]) {
      return make_error(ErrorCode::kCorruptData,
                        "the balance of statement {} goes from {} to {}, but its booked transfers "
                        "add up to {} in {}; download it again, without a filter",
                        number, format_decimal(*balances.opening),
                        format_decimal(*balances.closing), format_decimal(booked_sums[currency]),
                        quote_excerpt(currency));
    }
    currencies.insert(currency);
  }
  return currencies;
}

// Returns the balance in `currency` before each booking date's first entry, or nothing without an
// opening balance. It is equal in overlapping exports, and differs between two statements that each
// have a part of one day.
std::map<Date, Decimal> compute_day_balances(const Statement& statement,
                                             const std::string& currency) {
  const auto stated = statement.balances.find(currency);
  if (stated == statement.balances.end() || !stated->second.opening) return {};
  std::map<Date, Decimal> balances;
  for (const StatementEntry& entry : statement.entries) {
    if (entry.is_booked && !entry.dates.empty() && entry.currency == currency)
      balances[entry.dates[0]] += entry.amount;
  }
  Decimal balance = *stated->second.opening;
  for (auto& [date, value] : balances) balance += std::exchange(value, balance);
  return balances;
}

Date find_first_booking_date(const Statement& statement) {
  Date first_date = Date::max();
  for (const StatementEntry& entry : statement.entries) {
    if (entry.is_booked && !entry.dates.empty()) first_date = std::min(first_date, entry.dates[0]);
  }
  return first_date;
}

}  // namespace

Result<> check_transfer_count(size_t transfer_count) {
  if (transfer_count <= kMaxRowCount) return {};
  return make_error(ErrorCode::kCorruptData,
                    "it has more than {} transfers or statements; export a shorter period",
                    kMaxRowCount);
}

Result<BankExport> parse_statement_file(std::string_view bytes, const Currency& currency) {
  if (currency.code.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a statement needs a network that names a currency; set one with `publish "
                      "--param currency=CODE`");
  }
  ASSIGN_OR_RETURN(const std::string text, extract_text(bytes));
  ASSIGN_OR_RETURN(std::vector<Statement> statements, parse_statements(decode_legacy_text(text)));
  if (statements.empty()) {
    return make_error(ErrorCode::kCorruptData,
                      "it has no statement in camt.053, MT940 or OFX; pass a CSV file with --csv");
  }
  std::vector<Entry> entries;
  for (size_t number = 1; number <= statements.size(); ++number) {
    Statement& statement = statements[number - 1];
    ASSIGN_OR_RETURN(const auto balanced_currencies, check_balances(statement, number));
    std::map<Date, Decimal> day_balances = compute_day_balances(statement, currency.code);
    const Date first_date = find_first_booking_date(statement);
    for (Entry& entry : statement.entries) {
      const Date date = entry.dates.empty() ? Date() : entry.dates[0];
      if (!entry.dates.empty()) entry.booking_date = date;
      entry.number = entries.size() + 1;
      entry.source = statement.format + " " + statement.bank_account.substr(0, kMaxBankAccountSize);
      entry.content = fmt::format("{}\n{}\n{}\n{}\n{}\n{}", entry.source, format_date(date),
                                  format_decimal(day_balances[date]), format_decimal(entry.amount),
                                  entry.id, entry.content);
      // The statement would list an earlier transfer of this day, unless under another id.
      entry.may_change_id |= date > first_date;
      entry.balanced_statement_number = balanced_currencies.contains(entry.currency) ? number : 0;
      entries.push_back(std::move(entry));
    }
  }
  // Equal entries in two statements may come from overlapping exports in one file.
  std::map<std::string_view, size_t> first_numbers;
  for (Entry& entry : entries) {
    size_t& number = entry.balanced_statement_number;
    if (first_numbers.emplace(entry.content, number).first->second != number) number = 0;
  }
  return make_bank_export(std::move(entries), currency);
}

}  // namespace larkspur::bank_import
