#include "apps/ledger/csv_table.hpp"

#include <csv.h>
#include <fmt/format.h>

#include <cctype>
#include <regex>

#include "core/bytes.hpp"
#include "core/scope_exit.hpp"
#include "core/unicode.hpp"
#include "core/utf8.hpp"

namespace larkspur::ledger_app {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

std::string normalize_column_name(std::string_view text) {
  return fmt::to_string(fmt::join(split_words(text.substr(0, text.find_first_of("(["))), ""));
}

// The last of `rows` is the one being read.
void add_cell(void* bytes, size_t size, void* rows) {
  static_cast<std::vector<CsvRow>*>(rows)->back().cells.emplace_back(
      trim_text({static_cast<const char*>(bytes), size}));
}

void start_row(int /*terminator*/, void* context) {
  auto& rows = *static_cast<std::vector<CsvRow>*>(context);
  rows.push_back({rows.size() + 1});
}

struct ParsedRows {
  std::vector<CsvRow> rows = {{1}};
  bool ends_inside_quotes = false;
};

ParsedRows split_rows(std::string_view text, char delimiter) {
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
  ParsedRows parsed;
  csv_parse(&parser, text.data(), text.size(), add_cell, start_row, &parsed.rows);
  csv_set_opts(&parser, CSV_STRICT | CSV_STRICT_FINI);
  parsed.ends_inside_quotes = csv_fini(&parser, add_cell, start_row, &parsed.rows) != 0;
  return parsed;
}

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

std::optional<size_t> CsvRow::find_column(std::span<const std::string_view> names) const {
  std::vector<std::string> columns(cells.size());
  std::ranges::transform(cells, columns.begin(), normalize_column_name, decode_legacy_text);
  for (const std::string_view name : names) {
    const auto found = std::ranges::find(columns, normalize_column_name(name));
    if (found != columns.end()) return found - columns.begin();
  }
  return std::nullopt;
}

Result<CsvTable> CsvTable::parse(std::string_view text,
                                 const std::function<bool(const CsvRow&)>& is_header,
                                 std::string_view expected_header) {
  if (text.contains('\0')) {
    return make_error(ErrorCode::kCorruptData,
                      "it is in UTF-16 or a spreadsheet's own format; save it as CSV in UTF-8");
  }
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  for (const char delimiter : {',', ';', '\t', '|'}) {
    const ParsedRows parsed = split_rows(text, delimiter);
    const auto header = std::ranges::find_if(parsed.rows, is_header);
    if (header == parsed.rows.end()) continue;
    if (parsed.ends_inside_quotes) {
      return make_error(ErrorCode::kCorruptData, "row {}: a quotation mark is not closed",
                        parsed.rows.size());
    }
    CsvTable table{*header, {}, {parsed.rows.begin(), header}};
    table.has_repeated_header = std::ranges::count(parsed.rows, header->cells, &CsvRow::cells) > 1;
    std::copy_if(header, parsed.rows.end(), std::back_inserter(table.rows), [&](const CsvRow& row) {
      return row.cells != header->cells && !std::ranges::all_of(row.cells, &std::string::empty);
    });
    for (const CsvRow& row : table.rows) {
      if (is_header(row)) {
        return make_error(ErrorCode::kCorruptData,
                          "row {} is a header that differs from row {}; split the file there",
                          row.number, header->number);
      }
      if (has_joined_rows(row, header->cells.size(), delimiter)) {
        return make_error(ErrorCode::kCorruptData,
                          "row {}: a quotation mark joins it with later rows; remove that mark",
                          row.number);
      }
    }
    return table;
  }
  return make_error(ErrorCode::kCorruptData, "no row is a header with {}", expected_header);
}

bool has_digits(std::string_view text) {
  return text.find_first_of("0123456789") != std::string_view::npos;
}

std::vector<std::string> split_words(std::string_view text) {
  std::vector<std::string> words(1);
  for (const unsigned char byte : fold_case(clean_pasted_text(text))) {
    if (byte >= 0x80 || std::isalnum(byte) != 0) {
      words.back() += static_cast<char>(byte);
    } else {
      words.emplace_back();
    }
  }
  std::erase(words, "");
  return words;
}

bool is_listed(std::string_view word, std::string_view list) {
  while (!list.empty()) {
    std::string_view entry = list.substr(0, list.find(' '));
    list.remove_prefix(std::min(entry.size() + 1, list.size()));
    const bool allows_prefix = entry.starts_with('*');
    const bool allows_suffix = entry.ends_with('*');
    entry.remove_prefix(allows_prefix ? 1 : 0);
    entry.remove_suffix(allows_suffix ? 1 : 0);
    if (allows_prefix ? (allows_suffix ? word.contains(entry) : word.ends_with(entry))
                      : (allows_suffix ? word.starts_with(entry) : word == entry)) {
      return true;
    }
  }
  return false;
}

bool has_listed_word(std::string_view text, std::string_view list) {
  return std::ranges::any_of(split_words(text),
                             [&](const std::string& word) { return is_listed(word, list); });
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

}  // namespace larkspur::ledger_app
