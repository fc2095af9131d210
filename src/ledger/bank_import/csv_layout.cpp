#include "ledger/bank_import/csv_layout.hpp"

#include <algorithm>

#include "ledger/bank_import/entry.hpp"

namespace larkspur::bank_import {
namespace {

// The header is among so many rows at the start of a file.
constexpr size_t kMaxExaminedRowCount = 100;

// How well one delimiter explains a file. A greater one is better.
struct LayoutScore {
  bool has_profile = false;
  bool has_amount_column = false;
  bool has_transfer_below_header = false;
  size_t transfer_count = 0;
  size_t label_count = 0;

  auto operator<=>(const LayoutScore&) const = default;
};

struct Layout {
  CsvRow header{};
  LayoutScore score{};
};

struct RowShape {
  size_t label_count = 0;  // Cells that are no amount, date or account.
  bool has_amount = false;
  bool has_date_or_account = false;
};

RowShape examine_row(const CsvRow& row) {
  RowShape shape;
  for (size_t index = 0; index < row.cells.size(); ++index) {
    const std::string cell = row.get_cell(index);
    NamedAccounts accounts;
    find_accounts(cell, accounts);
    auto money = parse_money(cell, ".");
    if (!money) money = parse_money(cell, ",");
    if (!accounts.empty() || is_date(cell)) {
      shape.has_date_or_account = true;
    } else if (money && !money->may_be_id()) {
      shape.has_amount = true;
    } else if (!cell.empty()) {
      ++shape.label_count;
    }
  }
  return shape;
}

const CsvProfile* find_profile(std::span<const CsvProfile> profiles, const CsvRow& header) {
  const auto found = std::ranges::find(profiles, list_column_names(header), &CsvProfile::columns);
  return found == profiles.end() || found->has_header != (header.number != 0) ? nullptr : &*found;
}

Layout infer_layout(std::span<const CsvRow> rows) {
  Layout layout;
  const CsvRow* last_transfer = nullptr;
  std::map<size_t, size_t> transfer_counts;  // By the number of cells.
  for (const CsvRow& row : rows) {
    const RowShape shape = examine_row(row);
    if (shape.has_amount && shape.has_date_or_account) {
      ++layout.score.transfer_count;
      ++transfer_counts[row.cells.size()];
      last_transfer = &row;
    } else if (!shape.has_amount && !shape.has_date_or_account &&
               shape.label_count > std::max<size_t>(layout.score.label_count, 1)) {
      layout.header = row;
      layout.score.label_count = shape.label_count;
    }
  }
  if (last_transfer == nullptr) return layout;
  const size_t column_count = std::ranges::max_element(transfer_counts, {}, [](const auto& item) {
                                return item.first * item.second;
                              })->first;
  layout.score.has_transfer_below_header =
      2 * layout.header.get_width() > column_count && layout.header.number < last_transfer->number;
  if (!layout.score.has_transfer_below_header && layout.header.get_width() < column_count) {
    layout.header = {};
    layout.score.label_count = column_count;
    for (size_t number = 1; number <= column_count; ++number) {
      layout.header.cells.push_back(std::to_string(number));
    }
  }
  return layout;
}

Layout find_layout(std::span<const CsvRow> rows, std::span<const CsvProfile> profiles,
                   std::string_view amount_column) {
  rows = rows.first(std::min(rows.size(), kMaxExaminedRowCount));
  for (const CsvRow& row : rows) {
    if (find_profile(profiles, row) != nullptr) return {row, {.has_profile = true}};
  }
  Layout layout = infer_layout(rows);
  if (amount_column.find_first_not_of("0123456789") == std::string_view::npos) return layout;
  if (!layout.header.find_column(amount_column)) {
    const auto found = std::ranges::find_if(
        rows, [&](const CsvRow& row) { return row.find_column(amount_column).has_value(); });
    if (found == rows.end()) return layout;
    layout.header = *found;
  }
  layout.score.has_amount_column = true;
  return layout;
}

}  // namespace

Result<CsvExport> find_csv_table(std::string_view bytes, std::span<const CsvProfile> profiles,
                                 std::string_view amount_column) {
  ASSIGN_OR_RETURN(const std::string text, extract_text(bytes));
  CsvRows best_file;
  Layout best;
  for (const char delimiter : kCsvDelimiters) {
    CsvRows file = CsvRows::parse(text, delimiter);
    Layout layout = find_layout(file.rows, profiles, amount_column);
    if (delimiter != kCsvDelimiters[0] && layout.score <= best.score) continue;
    best = std::move(layout);
    best_file = std::move(file);
    if (best.score.has_profile) break;
  }
  CsvExport result;
  ASSIGN_OR_RETURN(result.table, CsvTable::from_rows(std::move(best_file), best.header));
  if (best.header.cells.empty()) {
    return make_error(ErrorCode::kCorruptData,
                      "it has no table whose columns are separated by commas, semicolons, tabs or "
                      "'|'");
  }
  if (const CsvProfile* profile = find_profile(profiles, best.header)) result.profile = *profile;
  return result;
}

}  // namespace larkspur::bank_import
