#include "ledger/bank_import/csv_export.hpp"

#include "ledger/bank_import/csv_row_reader.hpp"

namespace larkspur::bank_import {
namespace {

// Adds the numbers of the profile's titles at the end of `rows`, which a header follows. The last
// title introduces the table, so another known one cannot take its place.
void find_titles(std::span<const CsvRow> rows, const CsvProfile& profile,
                 std::set<size_t>& numbers) {
  for (auto row = rows.rbegin(); row != rows.rend(); ++row) {
    const auto& patterns = row == rows.rbegin() ? profile.last_titles : profile.titles;
    if (!patterns.contains(make_line_pattern(join_cells(*row))) ||
        !numbers.insert(row->number).second) {
      return;
    }
  }
}

class ExportReader {
 public:
  ExportReader(const CsvTable& table, const CsvProfile& profile, const Currency& currency)
      : header_number_(table.header.number), profile_(profile), reader_(table, profile, currency) {
    find_titles(table.preamble, profile, title_numbers_);
    for (const size_t number : table.repeated_header_numbers) {
      const auto end = std::ranges::lower_bound(table.rows, number, {}, &CsvRow::number);
      find_titles({table.rows.begin(), end}, profile, title_numbers_);
    }
  }

  void read_row(const CsvRow& row) {
    Entry& entry = entries_.emplace_back(reader_.read_entry(row));
    const bool is_below_header = row.number > header_number_;
    if (!entry.accounts.empty()) {
      if (!is_below_header) {
        entry.defect = fmt::format("it stands above the header in row {}", header_number_);
      } else if (entry.defect.empty()) {
        entry.defect = section_defect_;
      }
      return;
    }
    const std::string line = join_cells(row);
    const std::string pattern = make_line_pattern(line);
    if (profile_.settled_headings.contains(pattern)) {
      section_defect_.clear();
    } else if (!profile_.notes.contains(pattern)) {
      if (is_below_header && reader_.is_transfer(row)) return;
      if (!title_numbers_.contains(row.number)) {
        if (!pattern.empty()) start_unknown_section(row.number, line);
        if (is_below_header && may_be_deposit(row, entry)) return;
      }
    }
    entries_.pop_back();
    if (is_below_header) entries_.push_back({.number = row.number});
  }

  std::vector<Entry> take_entries() { return std::move(entries_); }

 private:
  // For an unknown line, in which a payer may have mistyped the code. A total has only a label.
  bool may_be_deposit(const CsvRow& row, const Entry& entry) const {
    const bool has_details = row.count_filled_cells() > 2;
    if (!has_digits(row.get_cell(profile_.amount_index)))
      return has_details && !entry.dates.empty();
    return entry.amount >= 0 && (has_details || !entry.dates.empty() || reader_.has_id(row));
  }

  void start_unknown_section(size_t row_number, const std::string& line) {
    section_defect_ = fmt::format(
        "the profile does not know the possible heading in row {}, {}; if it is harmless, save "
        "the profile with this file, and with --note or --settled-heading for that line",
        row_number, quote_excerpt(line));
  }

  size_t header_number_;
  const CsvProfile& profile_;
  CsvRowReader reader_;
  std::set<size_t> title_numbers_;
  std::string section_defect_;  // Why the current section is held back, or empty.
  std::vector<Entry> entries_;
};

}  // namespace

BankExport read_csv_export(const CsvTable& table, const CsvProfile& profile,
                           const Currency& currency) {
  ExportReader reader(table, profile, currency);
  for (const CsvRow& row : table.preamble) reader.read_row(row);
  for (const CsvRow& row : table.rows) reader.read_row(row);
  return make_bank_export(reader.take_entries(), currency);
}

}  // namespace larkspur::bank_import
