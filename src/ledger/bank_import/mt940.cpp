// SWIFT customer statements. Banks frame the messages and fill field 86 in their own ways, so only
// the fields from the opening to the closing balance are read.

#include <regex>

#include "common/core/bytes.hpp"
#include "ledger/bank_import/statement_formats.hpp"

namespace larkspur::bank_import {
namespace {

// The standard allows about 80 characters in the first line of field 61, and 390 in field 86.
constexpr size_t kMaxLineSize = 1000;

std::unexpected<Error> make_field_error(std::string_view line) {
  return make_error(ErrorCode::kCorruptData, "field {} is malformed", quote_excerpt(line));
}

// An amount may end with its decimal comma, for which some banks write a period.
std::optional<Money> parse_swift_amount(std::string text) {
  std::ranges::replace(text, '.', ',');
  if (text.ends_with(',')) text.pop_back();
  return parse_money(text, ",");
}

// Returns the date with `month` and `day` that is nearest to the value date.
std::optional<Date> make_booking_date(int value_year, int value_month, int month, int day) {
  return make_date(value_year + (value_month - month) / 7, month, day);
}

// Removes markers of subfields, such as ?21, which may stand inside a payment code.
std::string remove_subfield_markers(std::string_view text) {
  static const std::regex kMarker(R"([?~<>^]\d\d)");
  return std::regex_replace(std::string(text), kMarker, "");
}

// Reads what the lines after the first of field 61 say about a return. `information` is field 86.
void read_return_details(const std::string& text, const std::string& information, Entry& entry) {
  // The German banks' transaction codes, and the Dutch banks' code words.
  static const std::regex kReturn(R"(^(108|109|159|181|184)[?~<>^]\d\d|/RTRN/|/RTYP/)");
  static const std::regex kOriginalAmount(R"((?:/OCMT/([A-Z]{3})|OAMT\+)(\d{1,18}[,.]?\d{0,3}))");
  static const std::regex kEndToEndId(R"(EREF[+/]([^/+]{1,35}?)(?:/|[A-Z]{4}\+|$))");
  entry.is_reversal |= std::regex_search(information, kReturn);
  std::smatch match;
  if (std::regex_search(text, match, kOriginalAmount) &&
      (!match[1].matched || match[1] == entry.currency)) {
    if (const auto money = parse_swift_amount(match[2]))
      entry.other_amounts.push_back(money->value);
  }
  if (std::regex_search(text, match, kEndToEndId)) entry.end_to_end_id = match[1];
}

class Mt940Reader {
 public:
  Result<> read_line(std::string_view line) {
    if (!partial_field_.empty()) {
      const bool is_continued = !line.starts_with(':');
      if (is_continued) partial_field_ += line;
      RETURN_IF_ERROR(start_entry(std::exchange(partial_field_, "")));
      if (is_continued) return {};
    }
    if (line.starts_with(":60F:") || line.starts_with(":60M:")) return open_statement(line);
    const bool is_closing = line.starts_with(":62F:") || line.starts_with(":62M:");
    if (is_closing || line.starts_with(":61:")) {
      if (!is_open()) {
        return make_error(ErrorCode::kCorruptData, "no opening balance (:60F:) precedes it");
      }
      finish_entry();
      if (is_closing) return close_statement(line);
      // A line break may precede the amount, or the transaction type that ends it.
      static const std::regex kComplete(R"([CD][A-Z]?\d+[,.]?\d* *[A-Z/])");
      if (std::regex_search(std::string(line.substr(0, kMaxLineSize)), kComplete))
        return start_entry(line);
      partial_field_ = line;
      return {};
    }
    if (!is_open()) {
      if (line.starts_with(":25:")) bank_account_ = trim_text(line.substr(4, kMaxLineSize));
    } else if (line.starts_with(":86:")) {
      information_offset_ = std::min(information_offset_, text_.size());
      text_ += line.substr(4);
    } else {
      text_ += line;
    }
    return {};
  }

  Result<std::vector<Statement>> take_statements() {
    RETURN_IF_ERROR(check_closed());
    return std::move(statements_);
  }

 private:
  bool is_open() const { return !currency_.empty(); }

  Result<> check_closed() const {
    if (!is_open()) return {};
    return make_error(ErrorCode::kCorruptData,
                      "statement {} is cut off before its closing balance (:62F:)",
                      statements_.size());
  }

  static Result<Money> parse_balance(std::string_view line) {
    static const std::regex kBalance(R"(:6..:([CD])\d{6}([A-Z]{3})?(\d+[,.]?\d*) *(-.*)?)");
    const std::string field(line.substr(0, kMaxLineSize));
    std::smatch match;
    if (!std::regex_match(field, match, kBalance)) return make_field_error(line);
    const auto money = parse_swift_amount(match[3]);
    if (!money) return make_field_error(line);
    return Money{match[1] == "D" ? -money->value : money->value, match[2]};
  }

  Result<> open_statement(std::string_view line) {
    RETURN_IF_ERROR(check_closed());
    ASSIGN_OR_RETURN(const Money balance, parse_balance(line));
    if (balance.currency.empty()) return make_field_error(line);
    currency_ = balance.currency;
    statements_.push_back({"MT940", bank_account_, {}, {{currency_, {balance.value}}}});
    return check_transfer_count(statements_.size());
  }

  Result<> close_statement(std::string_view line) {
    ASSIGN_OR_RETURN(const Money balance, parse_balance(line));
    const std::string currency = std::exchange(currency_, "");
    statements_.back().balances[currency].closing = balance.value;
    if (balance.currency.empty() || balance.currency == currency) return {};
    return make_error(ErrorCode::kCorruptData, "the statement opens in {} and closes in {}",
                      currency, balance.currency);
  }

  Result<> start_entry(std::string_view line) {
    // Value date, booking date, direction, funds code, amount, transaction type, references.
    static const std::regex kEntry(
        R"(:61:(\d\d)(\d\d)(\d\d)(?:(\d\d)(\d\d)| {4})?([RE]?)([CD])[A-Z]?(\d+[,.]?\d*) *([A-Z].{0,3})?(.*))");
    const std::string field(line.substr(0, kMaxLineSize));
    std::smatch match;
    if (!std::regex_match(field, match, kEntry)) return make_field_error(line);
    const auto money = parse_swift_amount(match[8]);
    if (!money) return make_field_error(line);
    StatementEntry& entry = entry_.emplace();
    const auto get_number = [&](int index) { return std::stoi("0" + match.str(index)); };
    for (const auto date :
         {make_booking_date(get_number(1), get_number(2), get_number(4), get_number(5)),
          make_date(get_number(1), get_number(2), get_number(3))}) {
      if (date) entry.dates.push_back(*date);
    }
    // RC reverses a credit, so it is a debit.
    entry.amount = (match[7] == "C") != (match[6] == "R") ? money->value : -money->value;
    entry.currency = currency_;
    entry.is_reversal = match[6] == "R" || match[9] == "NRTI";
    entry.is_booked = match[6] != "E";
    if (!entry.is_booked) entry.defect = "it is only expected (EC), and not booked";
    const std::string references = match[10];
    const size_t separator_index = references.find("//");
    if (separator_index != std::string::npos) {
      entry.id = trim_text(std::string_view(references).substr(separator_index + 2));
    }
    entry.add_text(references);
    return check_transfer_count(++entry_count_);
  }

  void finish_entry() {
    if (entry_) {
      if (text_.size() > kMaxRowSize) {
        entry_->add_text(text_);
      } else {
        const std::string text = remove_subfield_markers(text_);
        entry_->add_text(text);
        read_return_details(text, text_.substr(std::min(information_offset_, text_.size())),
                            *entry_);
      }
      statements_.back().entries.push_back(*std::exchange(entry_, std::nullopt));
    }
    text_.clear();
    information_offset_ = SIZE_MAX;
  }

  std::vector<Statement> statements_;
  std::string bank_account_;
  std::string currency_;       // Of the open statement, or empty.
  std::string partial_field_;  // A field 61 that may continue in the next line.
  std::optional<StatementEntry> entry_;
  std::string text_;                      // The lines that follow the first one of `entry_`.
  size_t information_offset_ = SIZE_MAX;  // Of field 86 in `text_`.
  size_t entry_count_ = 0;
};

}  // namespace

Result<std::vector<Statement>> parse_mt940(std::string_view text) {
  // Some German banks end their lines with "@@".
  std::string_view line_end = text.contains("\r:6") ? "\r" : "@@";
  if (text.contains("\n:6") || !text.contains(line_end)) line_end = "\n";
  Mt940Reader reader;
  for (size_t line_number = 1; !text.empty(); ++line_number) {
    const std::string_view line = text.substr(0, text.find(line_end));
    text.remove_prefix(std::min(line.size() + line_end.size(), text.size()));
    if (const auto result = reader.read_line(trim_text(line)); !result) {
      return make_error(ErrorCode::kCorruptData, "line {}: {}", line_number,
                        result.error().message);
    }
  }
  return reader.take_statements();
}

}  // namespace larkspur::bank_import
