#include "ledger/bank_import/csv_table.hpp"

#include <csv.h>
#include <fmt/format.h>

#include <cctype>
#include <regex>

#include "common/core/bytes.hpp"
#include "common/core/scope_exit.hpp"
#include "common/core/utf8.hpp"
#include "ledger/bank_import/entry.hpp"

namespace larkspur::bank_import {
namespace {

constexpr size_t kMaxColumnCount = 256;
constexpr size_t kMaxCellCount = 5'000'000;

std::string normalize_column_name(std::string_view text) {
  return fmt::to_string(fmt::join(split_words(text.substr(0, text.find_first_of("(["))), ""));
}

// Receives the cells and line ends from libcsv.
struct RowCollector {
  CsvRows file;
  CsvRow row{1};  // The one being read.
  size_t row_size = 0;
  size_t cell_count = 0;

  static void add_cell(void* bytes, size_t size, void* context) {
    auto& [file, row, row_size, cell_count] = *static_cast<RowCollector*>(context);
    if (!file.status) return;
    row_size += size;
    if (row_size <= kMaxRowSize && row.cells.size() < kMaxColumnCount &&
        file.rows.size() < kMaxRowCount && ++cell_count <= kMaxCellCount) {
      row.cells.emplace_back(trim_text({static_cast<const char*>(bytes), size}));
      return;
    }
    file.status = make_error(
        ErrorCode::kCorruptData,
        "row {} exceeds a limit: {} bytes and {} cells in a row, {} rows and {} cells in a file",
        row.number, kMaxRowSize, kMaxColumnCount, kMaxRowCount, kMaxCellCount);
  }

  static void end_row(int terminator, void* context) {
    auto& self = *static_cast<RowCollector*>(context);
    CsvRow row = std::exchange(self.row, {self.row.number + 1});
    self.row_size = 0;
    row.has_line_end = terminator != -1;
    if (row.get_width() > 0) self.file.rows.push_back(std::move(row));
  }
};

// A cell may have line breaks, but with them it cannot have the delimiters of a whole row.
bool has_joined_rows(const CsvRow& row, size_t column_count, char delimiter) {
  return std::ranges::any_of(row.cells, [&](const std::string& cell) {
    const size_t delimiter_count = std::ranges::count(cell, delimiter);
    return cell.find_first_of("\r\n") != std::string::npos &&
           row.cells.size() + delimiter_count + 1 >= 2 * column_count;
  });
}

}  // namespace

std::string CsvRow::get_cell(size_t index) const {
  return index < cells.size() ? decode_legacy_text(cells[index]) : "";
}

size_t CsvRow::get_width() const {
  return cells.rend() - std::ranges::find_if_not(cells.rbegin(), cells.rend(), &std::string::empty);
}

size_t CsvRow::count_filled_cells() const { return cells.size() - std::ranges::count(cells, ""); }

bool CsvRow::may_have_joined_cells() const {
  return std::ranges::any_of(cells, [](const std::string& cell) {
    return std::ranges::any_of(kCsvDelimiters, [&](char delimiter) {
      return cell.contains(std::string{'"', delimiter, '"'});
    });
  });
}

std::optional<size_t> CsvRow::find_column(std::span<const std::string_view> names) const {
  std::vector<std::string> columns(get_width());
  std::ranges::transform(std::span(cells).first(columns.size()), columns.begin(),
                         normalize_column_name, decode_legacy_text);
  for (const std::string_view name : names) {
    const auto found = std::ranges::find(columns, normalize_column_name(name));
    if (found != columns.end()) return found - columns.begin();
  }
  return std::nullopt;
}

CsvRows CsvRows::parse(std::string_view text, char delimiter) {
  csv_parser parser{};
  csv_init(&parser, CSV_REPALL_NL);
  const ScopeExit free_parser([&] { csv_free(&parser); });
  csv_set_delim(&parser, delimiter);
  // CRLF must end one row and not two, so with any LF in the text, CR counts as a space.
  if (text.contains('\n')) {
    csv_set_term_func(&parser, [](unsigned char byte) -> int { return byte == '\n'; });
    csv_set_space_func(&parser,
                       [](unsigned char byte) -> int { return byte == ' ' || byte == '\r'; });
  }
  RowCollector collector{{delimiter}};
  csv_parse(&parser, text.data(), text.size(), RowCollector::add_cell, RowCollector::end_row,
            &collector);
  csv_set_opts(&parser, CSV_STRICT | CSV_STRICT_FINI);
  if (csv_fini(&parser, RowCollector::add_cell, RowCollector::end_row, &collector) != 0) {
    collector.file.status = make_error(
        ErrorCode::kCorruptData, "row {}: a quotation mark is not closed", collector.row.number);
  }
  return std::move(collector.file);
}

Result<CsvTable> CsvTable::from_rows(CsvRows file, CsvRow header) {
  RETURN_IF_ERROR(file.status);
  CsvTable table{std::move(header), {}, {}, {}};
  for (CsvRow& row : file.rows) {
    if (row.number < table.header.number) {
      table.preamble.push_back(std::move(row));
    } else if (row.cells == table.header.cells) {
      if (row.number > table.header.number) table.repeated_header_numbers.push_back(row.number);
    } else if (has_joined_rows(row, table.header.cells.size(), file.delimiter)) {
      return make_error(ErrorCode::kCorruptData,
                        "row {}: a quotation mark joins it with later rows; remove that mark",
                        row.number);
    } else {
      table.rows.push_back(std::move(row));
    }
  }
  return table;
}

Result<CsvTable> CsvTable::parse(std::string_view bytes,
                                 const std::function<bool(const CsvRow&)>& is_header,
                                 std::string_view expected_header) {
  ASSIGN_OR_RETURN(const std::string text, extract_text(bytes));
  for (const char delimiter : kCsvDelimiters) {
    CsvRows file = CsvRows::parse(text, delimiter);
    const auto found = std::ranges::find_if(file.rows, is_header);
    if (found == file.rows.end()) continue;
    CsvRow header = *found;
    ASSIGN_OR_RETURN(CsvTable table, from_rows(std::move(file), std::move(header)));
    const auto other = std::ranges::find_if(table.rows, is_header);
    if (other == table.rows.end()) return table;
    return make_error(ErrorCode::kCorruptData,
                      "row {} is a header that differs from row {}; split the file there",
                      other->number, table.header.number);
  }
  return make_error(ErrorCode::kCorruptData, "no row is a header with {}", expected_header);
}

std::string format_text_cell(std::string_view text) {
  const auto first_byte = static_cast<unsigned char>(text.empty() ? 'a' : text.front());
  const bool starts_with_letter = first_byte >= 0x80 || std::isalpha(first_byte) != 0;
  // With another delimiter than the comma, the quotes do not enclose a cell and protect nothing.
  static const std::regex kInnerFormula(R"(([;\t|])(?=[ "]*[-=+@]))");
  const std::string content =
      (starts_with_letter ? "" : "'") + std::regex_replace(std::string(text), kInnerFormula, "$1'");
  std::string cell(csv_write(nullptr, 0, content.data(), content.size()), '\0');
  csv_write(cell.data(), cell.size(), content.data(), content.size());
  return cell;
}

}  // namespace larkspur::bank_import
