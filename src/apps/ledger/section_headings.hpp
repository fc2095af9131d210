#pragma once

#include <map>
#include <string>

#include "apps/ledger/csv_table.hpp"
#include "protocol/currency.hpp"

namespace larkspur::ledger_app {

// Finds the lines of a bank export that put the status of the rows below them in doubt:
// 1. A line that says "pending" or the like holds them back, up to a heading such as "Booked".
// 2. So does an unknown heading, except for rows that are marked as completed.
// 3. A heading such as "Debits" holds them back, up to one such as "Credits".
// 4. An accepted text holds nothing back, whatever its dates and numbers.
class SectionHeadings {
 public:
  // `lines` are the rows without an account, also those above the header, in their order.
  SectionHeadings(const CsvTable& table, std::span<const CsvRow> lines, size_t amount_index,
                  std::span<const size_t> reference_indexes, Currency currency,
                  std::span<const std::string> accepted_texts);

  // Fails with kCorruptData, which names the heading, if one holds back row `row_number`.
  Result<> check_row(size_t row_number, bool is_marked_completed) const;

  // Returns the lines above the header, and those with neither an id nor an amount.
  std::span<const CsvRow> get_text_lines() const { return text_lines_; }

 private:
  enum class Status { kCompleted, kUnsettled, kUnknown };
  struct Heading {
    Status status;
    std::string text{};
  };
  struct Line;

  static Result<> check_section(const std::map<size_t, Heading>& headings, size_t row_number,
                                bool is_marked_completed);
  void add_headings(const Line& line, const CsvTable& table, bool is_title);
  Line parse_line(const CsvRow& row, const CsvRow& header, size_t amount_index) const;
  std::optional<Heading> classify_title(const Line& line, const CsvTable& table) const;
  std::optional<Heading> classify_line(const Line& line) const;
  std::optional<Heading> classify_direction(const Line& line, bool is_title) const;
  std::optional<std::string> find_unsettled_text(const Line& line) const;
  bool has_only_known_words(const std::string& text) const;
  bool is_accepted(const std::string& text) const;

  Currency currency_;
  std::span<const std::string> accepted_texts_;
  std::vector<CsvRow> text_lines_;
  std::map<size_t, Heading> headings_;  // By row number.
  std::map<size_t, Heading> direction_headings_;
};

}  // namespace larkspur::ledger_app
