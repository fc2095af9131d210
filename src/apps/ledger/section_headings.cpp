#include "apps/ledger/section_headings.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "apps/ledger/transfer_marks.hpp"
#include "core/unicode.hpp"

namespace larkspur::ledger_app {
namespace {

// These state a status only in a heading: a column "Processing date" is no flag.
constexpr std::string_view kPendingHeadingWords =
    "progress processing unposted offene ausstehend* attente venir pendiente* sospeso";
constexpr std::string_view kNegationWords = "not no without excluding nicht ohne keine non";
constexpr std::string_view kDateWords =
    "jan* feb* mar* mär* apr* may mai jun* jul* aug* sep* oct* okt* nov* dec december dez* "
    "mon tue tues wed thu thur thurs fri sat sun monday tuesday wednesday thursday friday "
    "saturday sunday today yesterday mo di mi do fr sa so tu we th su montag dienstag mittwoch "
    "donnerstag freitag samstag sonnabend sonntag heute gestern am pm uhr utc gmt cet cest";
constexpr std::string_view kPageWords = "page sheet of continued seite blatt von fortsetzung";
// Further words in the label of a total, a period or a list of transfers.
constexpr std::string_view kLabelWords =
    "opening closing starting start beginning ending end initial final new old previous current "
    "ledger running daily day month period statement available brought carried forward as at on "
    "for the "
    "amount amounts out debit debits outgoing card item items all and to through until date range "
    "alter neuer aktueller vom zum bis per den buchungen ancien nouveau du au liste des "
    "opérations movimientos movimenti del dal al van tot yet noch only nur";
// A title with one of these describes the document, the bank or the account.
constexpr std::string_view kTitleWords =
    "statement* export* activity history transaction* account* period *bank* *kasse *konto* "
    "*auszug umsatz* umsätze zeitraum relevé extracto estratto iban bic generated created "
    "downloaded printed erstellt";
// In "does not include any pending", the negation is this many words before the status.
constexpr size_t kMaxNegationDistance = 3;
constexpr size_t kCompactDateSize = 8;  // As in 20270108.

// Returns the words of `text` that stay the same from one export to the next.
std::string remove_dates_and_numbers(const std::string& text) {
  std::vector<std::string> words = split_words(text);
  std::erase_if(words, [](const std::string& word) {
    return has_digits(word) || is_listed(word, kDateWords) || is_listed(word, kPageWords);
  });
  return fmt::to_string(fmt::join(words, " "));
}

// A heading can put its text, count, total, date or time into the column of the reference.
bool has_bank_id(const CsvRow& row, std::span<const size_t> reference_indexes) {
  static const std::regex kNumberOrDate(R"(\(?\d{1,3}\)?|[-+]?\d+([-./,:]\d+){1,2}(T[-+:.\dZ]+)?|)"
                                        R"(20\d{6}|\d\d?[-/]?[A-Za-z]{3}[-/]?\d{2,4})");
  const std::string reference = row.get_cell(reference_indexes.front());
  return reference_indexes.size() == 1 && std::ranges::count_if(row.cells, has_digits) > 1 &&
         has_digits(reference) && !reference.contains(' ') &&
         !std::regex_match(reference, kNumberOrDate);
}

bool is_account_number(const std::string& cell) {
  static const std::regex kAccountNumber(R"([A-Z]{2}\d\d[A-Z\d ]{10,40}|(?!20\d{6}$)\d{6,30})");
  return std::regex_match(cell, kAccountNumber);
}

// "No pending transfers" negates its status, and "Pending, not in the balance" only explains it. In
// what may be a transfer, a word such as "Refund" describes only that transfer.
bool states_unsettled(const std::string& text, bool may_be_transfer) {
  const std::vector<std::string> words = split_words(text);
  std::optional<size_t> negation_index;
  for (size_t index = 0; index < words.size(); ++index) {
    const std::string& word = words[index];
    // "No. 12" is a number.
    if (has_digits(word)) negation_index.reset();
    if (is_listed(word, kNegationWords)) negation_index = index;
    if (negation_index && is_listed(word, kCompletedWords)) return true;
    if (index > 0 && is_listed(words[index - 1], "not yet") &&
        is_listed(word, "received available") && !may_be_transfer &&
        has_listed_word(text, "payments transfers funds"))
      return true;
    if (negation_index && index - *negation_index <= kMaxNegationDistance) continue;
    if (is_listed(word, kPendingHeadingWords) || is_listed(word, kPendingWords) ||
        (!may_be_transfer && is_listed(word, kUnsettledWords)))
      return true;
  }
  // As in "Booked: no".
  return negation_index == words.size() - 1 && has_listed_word(text, kCompletedWords);
}

// Returns whether `text` excludes transfers from the export, and not merely from its balance.
bool is_exclusion_notice(const std::string& text) {
  static const std::regex kExclusion(
      R"( (are|is|sind|werden) (\S+ ){0,3}(not|nicht) )"
      R"((included|shown|listed|enthalten|aufgenommen|bestandteil))"
      R"((?! in (?!(the|this|your) (export|file|list|download|statement|report))))");
  const std::string folded_text = fold_case(text);
  std::smatch match;
  if (!std::regex_search(folded_text, match, kExclusion)) return false;
  // The subject of the matching clause must be the unsettled transfers.
  const std::string prefix = match.prefix();
  return states_unsettled(prefix.substr(prefix.find_last_of(".;(") + 1) + match.str(), false) &&
         !has_listed_word(text, kTotalWords);
}

bool is_next_to_balance(size_t row_number, std::span<const CsvRow> rows) {
  return std::ranges::any_of(rows, [&](const CsvRow& row) {
    return (row.number + 1 == row_number || row.number == row_number + 1) &&
           has_listed_word(row.get_cell(0), kTotalWords) &&
           !states_unsettled(row.get_cell(0), false);
  });
}

}  // namespace

struct SectionHeadings::Line {
  const CsvRow* row = nullptr;
  // The cells that are more than a date, a number or "Status". The first is the label.
  std::vector<std::string> texts{};
  size_t cell_count = 0;  // Without empty cells.
  bool has_date_or_count = false;
  bool has_amount = false;           // In any column.
  bool has_transfer_amount = false;  // In a column of the transfers' amounts.
  bool has_nonzero_amount = false;
  bool has_integer = false;  // A count, a short id or a whole amount.
  bool has_total_cell = false;
  bool is_outgoing = false;
  bool is_continuation = false;  // It starts in a later column, and may continue the previous row.

  bool may_be_transfer() const {
    return has_date_or_count && has_amount && (is_outgoing || !has_total_cell);
  }
};

SectionHeadings::SectionHeadings(const CsvTable& table, std::span<const CsvRow> lines,
                                 size_t amount_index, std::span<const size_t> reference_indexes,
                                 Currency currency, std::span<const std::string> accepted_texts)
    : currency_(std::move(currency)), accepted_texts_(accepted_texts) {
  std::vector<Line> candidates;
  for (const CsvRow& row : lines) {
    if (row.number > table.header.number && has_bank_id(row, reference_indexes)) continue;
    Line line = parse_line(row, table.header, amount_index);
    line.is_continuation =
        row.get_cell(0).empty() &&
        (row.number < table.header.number ||
         std::ranges::binary_search(table.rows, row.number - 1, {}, &CsvRow::number));
    if (!line.has_transfer_amount) text_lines_.push_back(row);
    // A section whose total is 0 has no rows.
    if (!line.texts.empty() && line.has_amount == line.has_nonzero_amount)
      candidates.push_back(std::move(line));
  }
  // If each section has its own header, the first section's heading stands among the titles.
  const bool has_sections =
      table.has_repeated_header && std::ranges::any_of(candidates, [&](const Line& line) {
        if (line.may_be_transfer()) return false;
        return has_listed_word(line.texts.front(), kCompletedWords) ||
               (is_ordinary_type(line.texts.front()) &&
                std::ranges::count(table.preamble, line.row->cells, &CsvRow::cells) == 0);
      });
  for (const Line& line : candidates) {
    const bool is_title = !has_sections && line.row->number < table.header.number;
    add_headings(line, table, is_title);
  }
}

void SectionHeadings::add_headings(const Line& line, const CsvTable& table, bool is_title) {
  const auto heading = is_title ? classify_title(line, table) : classify_line(line);
  const bool is_in_unsettled_section =
      !headings_.empty() && headings_.rbegin()->second.status == Status::kUnsettled;
  if (heading && (heading->status != Status::kUnknown || !is_in_unsettled_section))
    headings_.emplace(line.row->number, *heading);
  if (const auto direction = classify_direction(line, is_title))
    direction_headings_.emplace(line.row->number, *direction);
}

Result<> SectionHeadings::check_row(size_t row_number, bool is_marked_completed) const {
  RETURN_IF_ERROR(check_section(direction_headings_, row_number, is_marked_completed));
  return check_section(headings_, row_number, is_marked_completed);
}

Result<> SectionHeadings::check_section(const std::map<size_t, Heading>& headings,
                                        size_t row_number, bool is_marked_completed) {
  const auto next = headings.upper_bound(row_number);
  if (next == headings.begin()) return {};
  const auto& [heading_number, heading] = *std::prev(next);
  if (heading.status == Status::kCompleted ||
      (heading.status == Status::kUnknown && is_marked_completed))
    return {};
  return make_error(
      ErrorCode::kCorruptData,
      "the heading in row {} may mark it as not completed or as outgoing; if the rows "
      "below such a line are always completed and incoming, pass --accept '{}'",
      heading_number, remove_dates_and_numbers(heading.text));
}

SectionHeadings::Line SectionHeadings::parse_line(const CsvRow& row, const CsvRow& header,
                                                  size_t amount_index) const {
  const size_t debit_index = header.find_column(kDebitColumns).value_or(amount_index);
  const bool is_below_header = row.number > header.number;
  Line line{&row};
  for (size_t index = 0; index < row.cells.size(); ++index) {
    const std::string cell = row.get_cell(index);
    if (cell.empty()) continue;
    ++line.cell_count;
    const std::string words = remove_dates_and_numbers(cell);
    const bool is_text = !words.empty() && !is_listed(words, "status buchungsstatus");
    const bool is_transfer_amount = is_below_header && has_digits(cell) &&
                                    (index == amount_index || index == debit_index) &&
                                    !states_unsettled(cell, false);
    const bool is_count = cell != "0" && cell.find_first_not_of("0123456789") == std::string::npos;
    line.has_integer |= is_count && cell.size() < kCompactDateSize;
    line.has_total_cell |= consists_of(cell, kTotalWords);
    if (is_transfer_amount ||
        (!is_count && parse_amount(cell.substr(cell.starts_with('-') ? 1 : 0), currency_))) {
      const bool is_nonzero = cell.find_first_of("123456789") != std::string::npos;
      line.has_amount = true;
      line.has_transfer_amount |= is_transfer_amount;
      line.has_nonzero_amount |= is_nonzero;
      line.is_outgoing |=
          is_transfer_amount && is_nonzero && (index != amount_index || is_negative(cell));
    } else if (is_text || is_account_number(cell)) {
      line.texts.push_back(cell);
    } else {
      line.has_date_or_count |= is_below_header && has_digits(cell);
    }
  }
  return line;
}

// Titles are free text. Only one that stands alone directly above the header must be known.
std::optional<SectionHeadings::Heading> SectionHeadings::classify_title(
    const Line& line, const CsvTable& table) const {
  const bool is_last = line.row->number + 1 == table.header.number;
  if (const auto text = find_unsettled_text(line)) {
    const bool is_summary =
        line.has_amount && !is_last && is_next_to_balance(line.row->number, table.preamble);
    if (is_summary || is_exclusion_notice(*text)) return std::nullopt;
    return Heading{Status::kUnsettled, *text};
  }
  const std::string& label = line.texts.front();
  const bool may_be_heading = is_last && line.cell_count == 1 && !label.contains(": ") &&
                              !has_listed_word(label, kTitleWords);
  return may_be_heading || has_only_known_words(label) ? classify_line(line) : std::nullopt;
}

std::optional<SectionHeadings::Heading> SectionHeadings::classify_line(const Line& line) const {
  if (const auto text = find_unsettled_text(line))
    return Heading{line.may_be_transfer() ? Status::kUnknown : Status::kUnsettled, *text};
  const std::string& label = line.texts.front();
  const bool names_total = has_listed_word(label, kTotalWords);
  if (has_only_known_words(label) || is_accepted(label)) {
    // A booked total can be a summary above mixed rows, and "Posted date" labels a period.
    if (line.has_amount || line.has_integer || names_total ||
        (line.is_continuation && has_listed_word(label, "payment transfer")) ||
        (label.contains(": ") && has_digits(label)) ||
        has_listed_word(label, "date amount in out until through bis") ||
        !has_listed_word(label, kCompletedWords))
      return std::nullopt;
    return Heading{Status::kCompleted};
  }
  // A line with an amount is a transfer or a balance, unless it is like "Reserved; Total; 7.00"
  // or "Reserved; 7.00".
  const bool is_labeled_amount = line.cell_count == 2 && !line.is_outgoing;
  const bool is_heading = line.has_transfer_amount
                              ? !names_total && (line.has_total_cell || is_labeled_amount)
                              : line.texts.size() <= 2 && !line.may_be_transfer();
  if (!is_heading || line.is_continuation || (line.has_amount && line.row->cells.front().empty()))
    return std::nullopt;
  return Heading{Status::kUnknown, label};
}

// Returns kUnsettled for a heading such as "Debits", and kCompleted for one such as "Credits".
std::optional<SectionHeadings::Heading> SectionHeadings::classify_direction(const Line& line,
                                                                            bool is_title) const {
  const std::string& label = line.texts.front();
  const bool is_summary = has_listed_word(label, kTotalWords) ||
                          (is_title && (line.cell_count > 1 || label.contains(": ")));
  if (is_summary || line.may_be_transfer() || line.is_outgoing || line.is_continuation ||
      !has_only_known_words(label) || has_listed_word(label, kNegationWords))
    return std::nullopt;
  const bool is_outgoing =
      has_listed_word(label, "out debit debits outgoing") && !has_listed_word(label, "and account");
  if (is_outgoing && !is_accepted(label)) return Heading{Status::kUnsettled, label};
  if (has_listed_word(label, "in incoming credit* deposit* received *eingänge *gutschr*"))
    return Heading{Status::kCompleted};
  return std::nullopt;
}

// A status among unknown words may be part of a name: in a later cell, as in "Account; Return
// Films", and in an outgoing transfer.
std::optional<std::string> SectionHeadings::find_unsettled_text(const Line& line) const {
  const auto is_known = std::bind_front(&SectionHeadings::has_only_known_words, this);
  for (const std::string& text : line.texts) {
    if (!states_unsettled(text, line.may_be_transfer()) || is_accepted(text)) continue;
    // The total of a pending section can be negative.
    const bool is_outgoing_transfer =
        line.is_outgoing && (line.may_be_transfer() || !states_unsettled(text, true));
    if ((text == line.texts.front() && !is_outgoing_transfer) ||
        (line.may_be_transfer() ? std::ranges::all_of(line.texts, is_known) : is_known(text)))
      return text;
  }
  return std::nullopt;
}

bool SectionHeadings::has_only_known_words(const std::string& text) const {
  return std::ranges::all_of(
      split_words(remove_dates_and_numbers(text)), [&](const std::string& word) {
        return is_ordinary_type(word) || parse_amount("1 " + word, currency_) ||
               std::ranges::any_of(std::array{kUnsettledWords, kPendingHeadingWords, kNegationWords,
                                              kTotalWords, kLabelWords},
                                   std::bind_front(is_listed, word));
      });
}

bool SectionHeadings::is_accepted(const std::string& text) const {
  return std::ranges::count(accepted_texts_, remove_dates_and_numbers(text),
                            remove_dates_and_numbers) > 0;
}

}  // namespace larkspur::ledger_app
