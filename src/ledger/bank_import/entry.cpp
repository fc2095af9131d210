#include "ledger/bank_import/entry.hpp"

#include <fmt/format.h>

#include <regex>
#include <set>
#include <span>

#include "common/core/hash.hpp"
#include "ledger/accounting/references.hpp"
#include "ledger/bank_import/returned_transfers.hpp"

namespace larkspur::bank_import {
namespace {

using accounting::compute_reference_key;

// Returns the first and the last booking date of each source.
std::map<std::string_view, std::pair<Date, Date>> find_periods(std::span<const Entry> entries) {
  std::map<std::string_view, std::pair<Date, Date>> periods;
  for (const Entry& entry : entries) {
    if (!entry.booking_date) continue;
    const Date date = *entry.booking_date;
    auto& [first, last] = periods.try_emplace(entry.source, date, date).first->second;
    first = std::min(first, date);
    last = std::max(last, date);
  }
  return periods;
}

int32_t get_unix_day(Date date) { return static_cast<int32_t>(date.time_since_epoch().count()); }

// Banks reuse ids, and some generate them anew for each export.
void assess_ids(std::vector<Entry>& entries) {
  constexpr size_t kMaxRowNumberSize = 5;
  std::map<std::string, std::multiset<size_t>> statement_numbers;  // By the key of the id.
  for (Entry& entry : entries) {
    if (!is_usable_id(entry.id)) entry.id.clear();
    statement_numbers[compute_reference_key(entry.id)].insert(entry.balanced_statement_number);
  }
  for (Entry& entry : entries) {
    const std::string key = compute_reference_key(entry.id);
    if (const auto& numbers = statement_numbers[key]; numbers.size() > 1) {
      entry.may_repeat_id = true;
      if (*numbers.begin() != 0 && *numbers.begin() == *numbers.rbegin()) entry.id.clear();
    }
    if (entry.dates.empty()) continue;
    const bool may_be_row_number =
        key.size() <= kMaxRowNumberSize && key.find_first_not_of("0123456789") == std::string::npos;
    if (entry.id.empty() || may_be_row_number) entry.may_repeat_id = entry.may_change_id = true;
  }
}

// Returns why an entry that is not simply outgoing must not be credited, or an empty string.
std::string find_defect(const Entry& entry, const Currency& currency) {
  if (!entry.defect.empty()) return entry.defect;
  if (entry.is_reversal) {
    return entry.amount < 0 ? "the bank takes an incoming transfer back; if that was credited, "
                              "`reverse` its deposit"
                            : "it returns an outgoing transfer, and is no deposit";
  }
  if (entry.amount < 0) {
    return "it counts as outgoing, but has a payment code; if it returns or refunds a credited "
           "deposit, `reverse` that, and if it is incoming, correct the profile's --outgoing or "
           "enter it by hand";
  }
  if (!entry.currency.empty() && !is_currency_name(entry.currency, currency)) {
    return fmt::format("its currency {} is not the network's", quote_excerpt(entry.currency));
  }
  if (entry.accounts.empty()) return "it has no valid payment code or account";
  if (entry.accounts.size() > 1) return "it names several accounts";
  if (entry.id.empty() && entry.dates.empty()) {
    return "it has neither a date nor a unique id, so it would look like the payer's next transfer";
  }
  static const std::regex kRoundedNumber(R"(\dE\+\d)");
  if (std::regex_search(entry.id, kRoundedNumber)) {
    return "a spreadsheet has rounded its reference; use the bank's original file";
  }
  return "";
}

std::string describe_entry(const Entry& entry) {
  std::vector<std::string> parts;
  if (!entry.dates.empty()) parts.push_back(format_date(entry.dates[0]));
  if (entry.amount != 0 && !entry.has_unknown_amount) parts.push_back(format_decimal(entry.amount));
  if (!entry.id.empty()) parts.push_back(quote_excerpt(entry.id));
  return fmt::to_string(fmt::join(parts, ", "));
}

// `copy_index` counts the earlier entries with the same content.
Result<wire::DepositRequest> make_deposit(const Entry& entry, size_t copy_index,
                                          const Currency& currency) {
  constexpr size_t kShortHashSize = 12;
  if (const std::string defect = find_defect(entry, currency); !defect.empty()) {
    return make_error(ErrorCode::kCorruptData, "{}", defect);
  }
  ASSIGN_OR_RETURN(const Amount amount,
                   convert_to_units(entry.amount, entry.is_in_units ? 1 : currency.unit_count));
  // The ledger stores these hashes, those of CSV rows since release 0.2.0.
  const std::string content_hash = compute_sha256({entry.content}).to_hex();
  const std::string row_hash =
      copy_index == 0 ? content_hash
                      : compute_sha256({content_hash, std::to_string(copy_index)}).to_hex();
  wire::DepositRequest deposit;
  deposit.set_account(entry.accounts.begin()->second);
  deposit.set_amount(amount.value);
  deposit.set_reference(entry.id);
  if (entry.id.empty()) {
    // Possible copies share a reference, so the ledger holds back all but the first.
    const std::string& hash = entry.balanced_statement_number != 0 ? row_hash : content_hash;
    deposit.set_reference(format_date(entry.dates[0]) + "-" + hash.substr(0, kShortHashSize));
  }
  deposit.set_alternative_reference("row:" + row_hash);
  deposit.set_return_reason(entry.return_reason);
  deposit.set_returns_debit(entry.returns_debit);
  deposit.set_is_return_of_credit(entry.is_return_of_credit);
  deposit.set_may_repeat_reference(entry.may_repeat_id);
  deposit.set_may_change_reference(entry.may_change_id);
  deposit.set_source(compute_sha256({entry.source}).get_prefix());
  for (const Date date : entry.dates) {
    const auto day = get_unix_day(date);
    if (std::ranges::count(deposit.unix_days(), day) == 0) deposit.add_unix_days(day);
  }
  return deposit;
}

// Returns nothing if `entry` shows no return, or lacks what the ledger would compare.
// `last_date` is the latest booking date of its source in the file.
std::vector<wire::DepositRequest> make_refused_returns(Entry entry, std::optional<Date> last_date,
                                                       size_t copy_index,
                                                       const Currency& currency) {
  if (entry.return_reason.empty() || entry.has_unknown_amount) return {};
  std::set<Decimal> amounts = {std::max(entry.amount, -entry.amount)};
  if (entry.is_return_of_credit)
    amounts.insert(entry.other_amounts.begin(), entry.other_amounts.end());
  if (entry.dates.empty() && last_date) entry.dates = {*last_date};
  const bool is_unidentified = entry.dates.empty() && entry.id.empty();
  // A request needs a reference. That of a row which may be pending is never compared.
  if (is_unidentified) entry.id = "unidentified";
  const bool may_be_pending = !std::exchange(entry.defect, "").empty() || is_unidentified;
  entry.is_reversal = false;
  std::vector<wire::DepositRequest> requests;
  for (const Decimal amount : amounts) {
    entry.amount = amount;
    if (const auto deposit = make_deposit(entry, copy_index, currency))
      requests.push_back(mark_refused(*deposit, may_be_pending));
  }
  return requests;
}

}  // namespace

bool is_usable_id(std::string_view text) {
  // A random id of this size can lack a digit by chance.
  constexpr size_t kMinRandomIdSize = 16;
  if (!accounting::parse_reference(text)) return false;
  NamedAccounts accounts;
  find_accounts(text, accounts);
  return accounts.empty() &&
         (has_digits(text) ? text.find_first_not_of('0') != std::string_view::npos
                           : text.size() >= kMinRandomIdSize && !text.contains(' '));
}

wire::DepositRequest mark_refused(wire::DepositRequest deposit, bool may_be_pending) {
  deposit.set_is_refused(true);
  // The booked row may have another id, like that of another source.
  if (may_be_pending) deposit.clear_source();
  return deposit;
}

BankExport make_bank_export(std::vector<Entry> entries, const Currency& currency) {
  hold_returned_transfers(entries);
  assess_ids(entries);
  const auto periods = find_periods(entries);
  BankExport result;
  std::map<std::string_view, size_t> copy_counts;
  for (const Entry& entry : entries) {
    if (entry.amount < 0 && !entry.is_reversal && !has_payment_code(entry.accounts) &&
        (entry.defect.empty() || entry.accounts.empty())) {
      result.outgoing_row_numbers.push_back(entry.number);
    } else if (entry.amount == 0 && entry.defect.empty()) {
      result.note_row_numbers.push_back(entry.number);
    } else {
      BankRow& row =
          result.rows.emplace_back(entry.number, describe_entry(entry),
                                   make_deposit(entry, copy_counts[entry.content], currency),
                                   std::max(entry.booking_date, entry.latest_booking_date));
      const auto period = periods.find(entry.source);
      if (!row.deposit) {
        const auto last_date =
            period == periods.end() ? std::nullopt : std::optional(period->second.second);
        row.refused_returns =
            make_refused_returns(entry, last_date, copy_counts[entry.content], currency);
        continue;
      }
      ++copy_counts[entry.content];
      if (period != periods.end()) {
        row.deposit->set_first_listed_unix_day(get_unix_day(period->second.first));
        row.deposit->set_last_listed_unix_day(get_unix_day(period->second.second));
      }
    }
  }
  return result;
}

}  // namespace larkspur::bank_import
