#include "apps/ledger/csv_table.hpp"

#include <csv.h>

#include <cctype>

#include "core/bytes.hpp"
#include "core/scope_exit.hpp"
#include "core/unicode.hpp"

namespace larkspur::ledger_app {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

std::string normalize_column_name(std::string_view text) {
  std::string name = fold_case(clean_pasted_text(text.substr(0, text.find_first_of("(["))));
  std::erase_if(name, [](unsigned char byte) { return byte < 0x80 && std::isalnum(byte) == 0; });
  return name;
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

}  // namespace

std::optional<size_t> CsvRow::find_column(std::span<const std::string_view> names) const {
  std::vector<std::string> columns(cells.size());
  std::ranges::transform(cells, columns.begin(), normalize_column_name);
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
    CsvTable table{*header, {}};
    std::copy_if(header, parsed.rows.end(), std::back_inserter(table.rows), [&](const CsvRow& row) {
      return row.cells != header->cells && !std::ranges::all_of(row.cells, &std::string::empty);
    });
    return table;
  }
  return make_error(ErrorCode::kCorruptData, "no row is a header with {}", expected_header);
}

std::string format_text_cell(std::string_view text) {
  const auto first_byte = static_cast<unsigned char>(text.empty() ? 'a' : text.front());
  const bool starts_with_letter = first_byte >= 0x80 || std::isalpha(first_byte) != 0;
  const std::string content = (starts_with_letter ? "" : "'") + std::string(text);
  std::string cell(csv_write(nullptr, 0, content.data(), content.size()), '\0');
  csv_write(cell.data(), cell.size(), content.data(), content.size());
  return cell;
}

}  // namespace larkspur::ledger_app
