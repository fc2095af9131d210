#include "ledger/bank_import/csv_row_reader.hpp"

#include <fmt/format.h>

#include "common/core/hash.hpp"
#include "common/core/unicode.hpp"

namespace larkspur::bank_import {
namespace {

std::optional<Date> parse_cell_date(std::string_view cell, DateOrder order,
                                    const CsvProfile& profile) {
  return parse_date(cell, order, parse_date_order(profile.date_order) == order);
}

// Returns the orders that make the most cells of column `index` a date.
std::vector<DateOrder> find_date_orders(const CsvTable& table, const CsvProfile& profile,
                                        size_t index) {
  std::set<std::string> cells;
  for (const CsvRow& row : table.rows) cells.insert(row.get_cell(index));
  std::map<ptrdiff_t, std::vector<DateOrder>> orders;  // By the number of dates.
  for (const DateOrder order : kDateOrders) {
    const auto is_valid = [&](const std::string& cell) {
      return parse_cell_date(cell, order, profile).has_value();
    };
    orders[std::ranges::count_if(cells, is_valid)].push_back(order);
  }
  return orders.rbegin()->second;
}

// A profile of release 0.4.0 may have its dates only in one of several reference columns.
std::optional<size_t> find_booking_index(const CsvTable& table, const CsvProfile& profile) {
  if (!profile.date_indexes.empty()) return profile.date_indexes[0];
  if (profile.reference_indexes.size() < 2) return std::nullopt;
  for (const size_t index : profile.reference_indexes) {
    const auto has_date = [&](const CsvRow& row) { return is_date(row.get_cell(index)); };
    if (2 * std::ranges::count_if(table.rows, has_date) > std::ssize(table.rows)) return index;
  }
  return std::nullopt;
}

// Returns the reading of column `index`: what its cells show, or else the profile's, or else the
// custom of the currency's country.
DateOrder choose_date_order(const CsvTable& table, const CsvProfile& profile, size_t index,
                            const Currency& currency) {
  const std::vector<DateOrder> orders = find_date_orders(table, profile, index);
  const DateOrder stated =
      parse_date_order(profile.date_order)
          .value_or(currency.code == "USD" ? DateOrder::kMonthFirst : DateOrder::kDayFirst);
  return std::ranges::count(orders, stated) > 0 ? stated : orders[0];
}

// Returns the first of `columns` in which `row` has none of the values.
std::optional<size_t> find_other_value(const CsvRow& row, const ColumnValues& columns) {
  for (const auto& [index, values] : columns) {
    if (!values.contains(normalize_cell(row.get_cell(index)))) return index;
  }
  return std::nullopt;
}

// Returns whether `cell` is another currency or an amount in it, and no text that mentions one.
bool is_foreign_money(const std::string& cell, const Currency& currency) {
  // "Ron" is a name, and "ron" a currency.
  const std::string text = fold_case(cell) == cell ? convert_to_upper_case(cell) : cell;
  const auto name = find_foreign_currency(text, currency);
  return name && (*name == text || parse_money(cell, ".") || parse_money(cell, ","));
}

}  // namespace

NamedAccounts find_accounts(const CsvRow& row) {
  NamedAccounts accounts;
  for (size_t index = 0; index < row.cells.size(); ++index) {
    find_accounts(row.get_cell(index), accounts);
  }
  return accounts;
}

std::string join_cells(const CsvRow& row) {
  std::vector<std::string> cells;
  for (size_t index = 0; index < row.cells.size(); ++index) {
    if (!row.cells[index].empty()) cells.push_back(row.get_cell(index));
  }
  return fmt::to_string(fmt::join(cells, ", "));
}

bool is_plain_id(std::string_view text) {
  const bool is_number = text.find_first_not_of("0123456789") == std::string_view::npos;
  return is_usable_id(text) && !text.contains(' ') && (is_number || !is_date(text));
}

CsvRowReader::CsvRowReader(const CsvTable& table, const CsvProfile& profile,
                           const Currency& currency)
    : header_(table.header),
      profile_(profile),
      currency_(currency),
      booking_index_(find_booking_index(table, profile)),
      source_(compute_sha256({fmt::format("CSV\n{}\n{}\n{}", fmt::join(profile.columns, "\n"),
                                          fmt::join(profile.reference_indexes, " "),
                                          fmt::join(profile.date_indexes, " "))})
                  .to_hex()) {
  if (!profile.date_indexes.empty())
    date_orders_ = find_date_orders(table, profile, profile.date_indexes[0]);
  if (booking_index_) booking_order_ = choose_date_order(table, profile, *booking_index_, currency);
  if (booking_index_ && profile.date_order.empty())
    undecided_orders_ = find_date_orders(table, profile, *booking_index_);
}

bool CsvRowReader::is_transfer(const CsvRow& row) const {
  if (!find_accounts(row).empty()) return true;
  if (!has_amount(row)) return false;
  // A pending transfer often has no date or id yet.
  if (has_status(row)) return true;
  const bool needs_id = !profile_.reference_indexes.empty() && !profile_.has_rows_without_id;
  return (profile_.date_indexes.empty() || !read_dates(row).empty()) && (!needs_id || has_id(row));
}

bool CsvRowReader::is_settled_credit(const CsvRow& row) const {
  return read_amount(row).value_or(Money()).value > 0 && !has_outgoing_value(row) &&
         !find_other_value(row, profile_.settled_values);
}

std::optional<Money> CsvRowReader::read_amount(const CsvRow& row) const {
  return parse_money(row.get_cell(profile_.amount_index), profile_.decimal_separator);
}

std::vector<Date> CsvRowReader::read_dates(const CsvRow& row) const {
  std::vector<Date> dates;
  for (const DateOrder order : date_orders_) {
    const auto date = parse_cell_date(row.get_cell(profile_.date_indexes[0]), order, profile_);
    if (date) dates.push_back(*date);
  }
  return dates;
}

bool CsvRowReader::has_id(const CsvRow& row) const {
  const std::string reference = join_reference(row);
  return profile_.reference_indexes.size() == 1 ? is_plain_id(reference) : has_digits(reference);
}

bool CsvRowReader::has_excess_cells(const CsvRow& row) const {
  return row.get_width() > header_.cells.size() ||
         row.cells.size() > std::max(header_.cells.size(), profile_.max_cell_count);
}

std::set<std::string> CsvRowReader::list_labels(const CsvRow& row) const {
  std::set<std::string> labels;
  for (size_t index = 0; index < row.cells.size(); ++index) {
    if (!profile_.ignored_indexes.contains(index)) labels.insert(find_label(row.get_cell(index)));
  }
  labels.erase("");
  return labels;
}

Entry CsvRowReader::read_entry(const CsvRow& row) const {
  const Money money = read_amount(row).value_or(Money());
  Entry entry{.number = row.number,
              .amount = money.value,
              .is_in_units = profile_.has_amounts_in_units && money.currency.empty(),
              .currency = money.currency,
              .dates = read_dates(row),
              .accounts = find_accounts(row),
              .source = source_,
              .content = std::string(trim_text(fmt::to_string(fmt::join(row.cells, "\n")))),
              .id = join_reference(row),
              // The key of a reference omits spaces, so different cells can join to one key.
              .may_repeat_id = profile_.reference_indexes.size() > 1};
  if (booking_index_)
    entry.booking_date = parse_cell_date(row.get_cell(*booking_index_), booking_order_, profile_);
  for (const DateOrder order : undecided_orders_) {
    entry.latest_booking_date =
        std::max(entry.latest_booking_date, parse_date(row.get_cell(*booking_index_), order));
  }
  entry.may_change_id = entry.may_repeat_id && !entry.dates.empty();
  // If its cells may have shifted, even its sign is unknown.
  if (has_excess_cells(row)) {
    entry.amount = 0;
    entry.defect = "it has more cells than the header; is a comma or semicolon not quoted?";
  } else if (row.cells.size() < profile_.min_cell_count) {
    entry.amount = 0;
    entry.defect = fmt::format(
        "it has {} cells, but the profile expects {}; is the file cut off, or a quotation mark not "
        "doubled?",
        row.cells.size(), profile_.min_cell_count);
  } else if (auto amounts = list_amounts_in_other_columns(row); !amounts.empty()) {
    // One of them may be a balance.
    entry.amount = -std::ranges::min(amounts);
    entry.other_amounts = std::move(amounts);
  } else if (has_outgoing_value(row)) {
    entry.amount = -std::max({entry.amount, -entry.amount, Decimal{1}});
  } else if (entry.amount >= 0) {
    if (const auto index = find_other_value(row, profile_.settled_values)) {
      entry.defect = describe_cell(row, *index) + ", which the profile's --settled does not list";
    }
    if (entry.defect.empty()) entry.defect = find_format_defect(row);
    if (entry.defect.empty()) entry.defect = find_value_defect(row);
  }
  return entry;
}

bool CsvRowReader::has_outgoing_value(const CsvRow& row) const {
  return std::ranges::any_of(profile_.outgoing_values, [&](const auto& column) {
    return column.second.contains(normalize_cell(row.get_cell(column.first)));
  });
}

// With separate columns for debits and credits, a debit's amount column is empty or 0.
std::vector<Decimal> CsvRowReader::list_amounts_in_other_columns(const CsvRow& row) const {
  if (profile_.amount_index >= row.cells.size()) return {};
  const std::string cell = row.get_cell(profile_.amount_index);
  const auto amount = read_amount(row);
  if (amount ? amount->value != 0 : !cell.empty() && cell != "-") return {};
  std::vector<Decimal> amounts;
  for (size_t index = 0; index < row.cells.size(); ++index) {
    const auto money = parse_money(row.get_cell(index), profile_.decimal_separator);
    if (money && money->value != 0 && !money->may_be_id() &&
        std::ranges::count(profile_.reference_indexes, index) == 0 &&
        std::ranges::count(profile_.date_indexes, index) == 0) {
      amounts.push_back(std::max(money->value, -money->value));
    }
  }
  return amounts;
}

// A heading can also have text in the status column, but it fills few cells.
bool CsvRowReader::has_status(const CsvRow& row) const {
  const auto index = find_other_value(row, profile_.settled_values);
  return index && !row.get_cell(*index).empty() &&
         2 * row.count_filled_cells() > profile_.columns.size();
}

// A bank can mark a pending transfer in any column, as by a missing booking date, id or balance.
std::optional<size_t> CsvRowReader::find_new_pattern(const CsvRow& row) const {
  if (find_accounts(row).empty()) return std::nullopt;
  for (size_t index = 0; index < header_.cells.size(); ++index) {
    if (!profile_.checks_patterns(index)) continue;
    const std::string cell = row.get_cell(index);
    const auto known = profile_.known_patterns.find(index);
    if (known != profile_.known_patterns.end() && known->second.contains(make_cell_pattern(cell))) {
      continue;
    }
    NamedAccounts accounts;
    find_accounts(cell, accounts);
    if (index < profile_.columns.size() ? accounts.empty() : !cell.empty()) return index;
  }
  return std::nullopt;
}

std::string CsvRowReader::join_reference(const CsvRow& row) const {
  std::string reference;
  for (const size_t index : profile_.reference_indexes) reference += row.get_cell(index) + " ";
  return std::string(trim_text(reference));
}

std::string CsvRowReader::describe_cell(const CsvRow& row, size_t index) const {
  return fmt::format("its column {} has {}", quote_excerpt(header_.get_cell(index)),
                     quote_excerpt(row.get_cell(index)));
}

std::string CsvRowReader::find_value_defect(const CsvRow& row) const {
  for (size_t index = 0; index < row.cells.size(); ++index) {
    if (!profile_.ignored_indexes.contains(index) &&
        std::ranges::count(profile_.reference_indexes, index) == 0 &&
        is_foreign_money(row.get_cell(index), currency_)) {
      return describe_cell(row, index) +
             ", which is another currency than the network's; if the amount is converted, save "
             "the profile with --ignore-column";
    }
  }
  auto index = find_other_value(row, profile_.known_values);
  if (!index) index = find_new_pattern(row);
  if (index) {
    return describe_cell(row, *index) +
           ", which is new; if such rows are settled deposits, save the profile with this file";
  }
  for (const std::string& label : list_labels(row)) {
    if (profile_.accepts_label(label) || find_accounts(row).empty()) continue;
    return fmt::format(
        "its text has the label {}, which may mean that it is pending; if such rows are settled "
        "deposits, save the profile with this file",
        quote_excerpt(label));
  }
  return "";
}

std::string CsvRowReader::find_format_defect(const CsvRow& row) const {
  const auto money = read_amount(row);
  if (!money || money->decimal_place_count > profile_.max_decimal_place_count) {
    return fmt::format("{}, which is ambiguous, or no amount such as the profile's '1234{}50'",
                       describe_cell(row, profile_.amount_index), profile_.decimal_separator);
  }
  if (!row.has_line_end && profile_.amount_index + 1 == row.cells.size() &&
      money->decimal_place_count < profile_.min_decimal_place_count) {
    return describe_cell(row, profile_.amount_index) +
           ", which may be cut off; if it is complete, end the file with a line break";
  }
  // A spreadsheet may add decimal places to a number of units, but "50.00" may also be currency.
  if (profile_.has_amounts_in_units && money->currency.empty() && money->decimal_place_count > 0) {
    return describe_cell(row, profile_.amount_index) + ", which is no plain whole number of units";
  }
  if (!profile_.date_indexes.empty() && read_dates(row).empty()) {
    return describe_cell(row, profile_.date_indexes[0]) + ", which is no date";
  }
  return "";
}

}  // namespace larkspur::bank_import
