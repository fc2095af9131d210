// SWIFT customer statements. Banks frame the messages and fill field 86 in their own ways, so only
// the fields from the opening to the closing balance are read.

#include <regex>

#include "core/bytes.hpp"
#include "ledger/bank/statement_formats.hpp"

namespace larkspur::bank {
namespace {

// The standard allows about 80 characters in the first line of field 61, and 390 in field 86.
constexpr size_t kMaxLineSize = 1000;

std::unexpected<Error> make_field_error(std::string_view line) {
  return make_error(ErrorCode::kCorruptData, "field {} is malformed", quote_excerpt(line));
}

// An amount may end with its decimal comma.
std::optional<Money> parse_swift_amount(std::string text) {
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

class Mt940Reader {
 public:
  Result<> read_line(std::string_view line) {
    if (line.starts_with(":60F:") || line.starts_with(":60M:")) return open_statement(line);
    const bool is_closing = line.starts_with(":62F:") || line.starts_with(":62M:");
    if (is_closing || line.starts_with(":61:")) {
      if (!is_open()) {
        return make_error(ErrorCode::kCorruptData, "no opening balance (:60F:) precedes it");
      }
      finish_entry();
      return is_closing ? close_statement(line) : start_entry(line);
    }
    if (!is_open()) {
      if (line.starts_with(":25:")) bank_account_ = trim_text(line.substr(4, kMaxLineSize));
    } else if (line.starts_with(":86:")) {
      // The German banks' transaction code for a returned transfer.
      if (entry_ && line.starts_with(":86:159?")) entry_->is_reversal = true;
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
  bool is_open() const { return !statements_.empty() && !statements_.back().closing_balance; }

  Result<> check_closed() const {
    if (!is_open()) return {};
    return make_error(ErrorCode::kCorruptData,
                      "statement {} is cut off before its closing balance (:62F:)",
                      statements_.size());
  }

  static Result<Money> parse_balance(std::string_view line) {
    static const std::regex kBalance(R"(:6..:([CD])\d{6}([A-Z]{3})(\d+,?\d*) *(-.*)?)");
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
    currency_ = balance.currency;
    statements_.push_back({"MT940", bank_account_, {}, balance.value});
    return check_transfer_count(statements_.size());
  }

  Result<> close_statement(std::string_view line) {
    ASSIGN_OR_RETURN(const Money balance, parse_balance(line));
    statements_.back().closing_balance = balance.value;
    if (balance.currency == currency_) return {};
    return make_error(ErrorCode::kCorruptData, "the statement opens in {} and closes in {}",
                      currency_, balance.currency);
  }

  Result<> start_entry(std::string_view line) {
    // Value date, booking date, direction, funds code, amount, transaction type, references.
    static const std::regex kEntry(
        R"(:61:(\d\d)(\d\d)(\d\d)(?:(\d\d)(\d\d)| {4})?([RE]?)([CD])[A-Z]?(\d+,?\d*)([A-Z].{0,3})(.*))");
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
      entry_->add_text(text_.size() > kMaxRowSize ? text_ : remove_subfield_markers(text_));
      statements_.back().entries.push_back(*std::exchange(entry_, std::nullopt));
    }
    text_.clear();
  }

  std::vector<Statement> statements_;
  std::string bank_account_;
  std::string currency_;
  std::optional<StatementEntry> entry_;
  std::string text_;  // The lines that follow the first one of `entry_`.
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

}  // namespace larkspur::bank
