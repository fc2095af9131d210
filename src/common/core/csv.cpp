#include "common/core/csv.hpp"

#include "common/core/utf8.hpp"

namespace larkspur {

std::string format_csv_text(std::string_view bytes) {
  constexpr std::string_view kFormulaPrefixes = "=+-@ ";
  const std::string text = escape_text(bytes);
  std::string field = text.find_first_of(kFormulaPrefixes) == 0 ? "\"'" : "\"";
  for (size_t index = 0; index < text.size(); ++index) {
    field.append(text[index] == '"' ? 2 : 1, text[index]);
    if (text[index] != ';') continue;
    // Where the comma is the decimal separator, a spreadsheet starts a cell at each semicolon.
    const size_t next_index = text.find_first_not_of(" \"", index + 1);
    if (next_index != std::string::npos && kFormulaPrefixes.contains(text[next_index]))
      field += '\'';
  }
  return field + '"';
}

}  // namespace larkspur
