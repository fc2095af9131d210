#pragma once

#include "ledger/bank_import/csv_profile.hpp"
#include "ledger/bank_import/entry.hpp"

namespace larkspur::bank_import {

NamedAccounts find_accounts(const CsvRow& row);

// Returns the cells that are not empty, as one line.
std::string join_cells(const CsvRow& row);

// Returns whether `text` looks like an id, and not like a part of a heading.
bool is_plain_id(std::string_view text);

// Reads single rows of `table` as `profile` describes them. Its arguments must outlive it.
class CsvRowReader {
 public:
  CsvRowReader(const CsvTable& table, const CsvProfile& profile, const Currency& currency);

  // Returns whether `row` names an account, or has all that the profile expects of a transfer. Any
  // other row may be a heading.
  bool is_transfer(const CsvRow& row) const;
  // Returns whether `row` has a positive amount, and the values of a settled incoming transfer.
  bool is_settled_credit(const CsvRow& row) const;

  // Returns whether `row` has a credit or a debit.
  bool has_amount(const CsvRow& row) const {
    return read_amount(row) || !list_amounts_in_other_columns(row).empty();
  }
  std::optional<Money> read_amount(const CsvRow& row) const;
  // Returns several dates if the file does not show whether the day or the month comes first.
  std::vector<Date> read_dates(const CsvRow& row) const;
  DateOrder get_booking_order() const { return booking_order_; }
  // A row without reference columns has no id.
  bool has_id(const CsvRow& row) const;
  bool has_excess_cells(const CsvRow& row) const;
  // Returns the labels of the cells that the profile does not ignore.
  std::set<std::string> list_labels(const CsvRow& row) const;

  Entry read_entry(const CsvRow& row) const;

 private:
  bool has_outgoing_value(const CsvRow& row) const;
  std::vector<Decimal> list_amounts_in_other_columns(const CsvRow& row) const;
  bool has_status(const CsvRow& row) const;
  std::optional<size_t> find_new_pattern(const CsvRow& row) const;
  std::string join_reference(const CsvRow& row) const;
  std::string describe_cell(const CsvRow& row, size_t index) const;
  // Each returns why `row` must not be credited, or an empty string.
  std::string find_value_defect(const CsvRow& row) const;
  std::string find_format_defect(const CsvRow& row) const;

  const CsvRow& header_;
  const CsvProfile& profile_;
  const Currency& currency_;
  std::vector<DateOrder> date_orders_;
  std::optional<size_t> booking_index_;
  DateOrder booking_order_ = DateOrder::kDayFirst;
  std::vector<DateOrder> undecided_orders_;  // Empty if the profile states an order.
  std::string source_;
};

}  // namespace larkspur::bank_import
