#include "apps/ledger/transfer_marks.hpp"

#include <algorithm>
#include <regex>

#include "apps/ledger/export_currency.hpp"
#include "core/unicode.hpp"

namespace larkspur::ledger_app {
namespace {

// The first role with a match applies. "*" stands for any other part of a word.
constexpr auto kColumnWords = std::to_array<std::pair<ColumnRole, std::string_view>>({
    {ColumnRole::kCurrency, "*currency* ccy *währung* *waehrung* devise divisa moneda munt"},
    {ColumnRole::kStatus, "*status* state statut estado stato"},
    {ColumnRole::kDirection, "*debit* *dbt* dr d soll af direction impact sign"},
    {ColumnRole::kType, "*type *typ tipo umsatzart buchungstext vorgang mutatiesoort method"},
    {ColumnRole::kDescription,
     "*name *text *description* details memo message note* comment* narrative purpose remittance "
     "*reference* *referenz* id payer payee sender recipient beneficiary counter* partner merchant "
     "from to *account* *konto* iban bic swift bank address city country category tags emoji "
     "*time* *zone *zweck auftraggeber* empfänger* *nstigter* zahlungs* libellé concepto causale "
     "debtor creditor descrizione naam omschrijving* mededelingen"},
});
constexpr auto kDebitColumns =
    std::to_array<std::string_view>({"debit", "debit amount", "paid out", "money out", "soll"});

constexpr std::string_view kOutgoingWords =
    "debit dbit out outgoing outbound withdrawal soll ausgang belastung débit";
// In other columns than that of the direction, "D" may stand for a deposit.
constexpr std::string_view kOutgoingAbbreviations = "d db dr s af";
constexpr std::string_view kIncomingWords =
    "credit crdt cr in incoming inbound income deposit received topup haben *eingang *gutschrift "
    "gutschr crédit reçu abono accredito bij";
constexpr std::string_view kIncomingAbbreviations = "c h";
constexpr std::string_view kCompletedWords =
    "completed complete booked book posted settled cleared paid success successful succeeded "
    "executed gebucht* abgeschlossen terminé";
constexpr std::string_view kNeutralWords =
    "transaction transfer bank sepa wire instant faster standing order umsatz *überweisung "
    "*ueberweisung dauerauftrag virement transferencia bonifico overschrijving";
// Further words in the names that banks give to the types of settled transfers.
constexpr std::string_view kOrdinaryTypeWords =
    "payment payments receipt general mobile website online internet banking express checkout "
    "subscription donation mass recurring direct internal external international domestic foreign "
    "electronic automated giro cash funds money account from top up credits deposits transfers "
    "transactions fpi fps bgc tfr trf xfer dep so sto ct sct inst bacs chaps ach eft swift pmnt "
    "rcdt esct *überweisung* *ueberweisung* *gutschr* dauerauftr* *übertrag *uebertrag umbuchung "
    "*einzahlung *eingänge umsätze echtzeit vir recu instantané permanent de recibida inmediata "
    "ingreso traspaso istantaneo ricevuto entrata overboeking bankieren bijschrijving ideal";
// Words that make a row doubtful even as the whole of a descriptive cell.
constexpr std::string_view kUnsettledWords =
    "pending scheduled hold authorization authorisation unbooked uncleared declined rejected "
    "failed unsettled upcoming provisional awaiting "
    "cancelled canceled reversal reversed return returned refund* chargeback vorgemerkt* "
    "vormerkung* "
    "rücküberweisung rueckueberweisung rückbuchung rueckbuchung rücklastschrift storno* retoure";
constexpr std::string_view kDateWords =
    "jan* feb* mar* mär* apr* may mai jun* jul* aug* sep* oct* okt* nov* dec december dez* "
    "mon tue tues wed thu thur thurs fri sat sun monday tuesday wednesday thursday friday "
    "saturday sunday today yesterday mo di mi do fr sa so tu we th su montag dienstag mittwoch "
    "donnerstag freitag samstag sonnabend sonntag heute gestern";
constexpr std::string_view kPageWords = "page sheet of continued seite blatt von fortsetzung";
// Further words in the label of a total of settled transfers.
constexpr std::string_view kTotalLabelWords =
    "opening closing starting start beginning ending end initial final new old previous current "
    "running daily day month period statement available brought carried forward as at on for the "
    "amount out debit debits outgoing alter neuer aktueller am vom zum per den ancien nouveau au";
// A title with one of these names the document, the bank or the account.
constexpr std::string_view kTitleWords =
    "statement* export activity history transaction* account* period *bank* *kasse *konto* *auszug "
    "umsatz* umsätze zeitraum relevé extracto estratto";
constexpr std::string_view kNegationWords = "not no without excluding nicht ohne keine non";
constexpr std::string_view kFalseWords = "0 00 false no n nein";
// In "does not include any pending", the negation is this many words before the status.
constexpr size_t kMaxNegationDistance = 3;
// A longer text without digits is a description.
constexpr size_t kMaxMarkWordCount = 4;

// "50,-" is a whole amount, and "50.00 (EUR)" is not in accountants' parentheses.
bool is_negative(const std::string& cell) {
  const std::string amount = clean_pasted_text(cell);
  return has_digits(amount) &&
         ((amount.contains('-') && !amount.contains(",-") && !amount.contains(".-")) ||
          (amount.contains('(') && has_digits(amount.substr(amount.find('(')))));
}

// Returns the words of `cell` that can tell one kind of transfer from another.
std::vector<std::string> split_significant_words(std::string_view cell) {
  std::vector<std::string> words = split_words(cell);
  // Alone, "Payment" is the opposite of "Receipt".
  if (words.size() > 1) std::erase(words, "payment");
  std::erase_if(words, [](const std::string& word) { return is_listed(word, kNeutralWords); });
  return words;
}

bool consists_of(std::string_view cell, std::string_view list) {
  const std::vector<std::string> words = split_significant_words(cell);
  return !words.empty() &&
         std::ranges::all_of(words, [&](const std::string& word) { return is_listed(word, list); });
}

bool is_ordinary_type(std::string_view cell) {
  return std::ranges::all_of(split_significant_words(cell), [](const std::string& word) {
    return has_digits(word) ||
           std::ranges::any_of(std::array{kIncomingWords, kIncomingAbbreviations, kCompletedWords,
                                          kOrdinaryTypeWords},
                               std::bind_front(is_listed, word));
  });
}

bool is_date_or_page_word(const std::string& word) {
  return has_digits(word) || is_listed(word, kDateWords) || is_listed(word, kPageWords);
}

ColumnRole get_column_role(const std::string& name) {
  for (const auto& [role, list] : kColumnWords) {
    if (has_listed_word(name, list)) return role;
  }
  return ColumnRole::kUnknown;
}

// Unlike an account number, a date or a page number has no long word with digits.
bool is_date_or_page(const std::string& cell) {
  static const std::regex kCompactDate(R"(20\d{6})");
  return std::ranges::all_of(split_words(cell), [](const std::string& word) {
    return has_digits(word) ? word.size() <= 5 || std::regex_match(word, kCompactDate)
                            : is_date_or_page_word(word);
  });
}

// Returns whether `cell` has only words that a heading uses, so that it is no name or description.
bool has_only_heading_words(const std::string& cell) {
  return std::ranges::all_of(split_words(cell), [](const std::string& word) {
    return is_date_or_page_word(word) || is_ordinary_type(word) ||
           is_listed(word, kUnsettledWords) || is_listed(word, kNegationWords);
  });
}

// Returns the index of the first cell that is more than a date, a page number or "Status".
size_t find_label_index(const CsvRow& row) {
  size_t index = 0;
  while (index < row.cells.size() &&
         (is_date_or_page(row.get_cell(index)) || consists_of(row.get_cell(index), "*status")))
    ++index;
  return index;
}

// "No pending transfers" negates its status, and "Pending, not in the balance" only explains it. In
// a title any negation counts, as in "Pending transfers are not included".
bool states_unsettled(const std::string& cell, bool is_title) {
  const std::vector<std::string> words = split_words(cell);
  std::optional<size_t> negation_index;
  for (size_t index = 0; index < words.size(); ++index) {
    const std::string& word = words[index];
    // "No. 12" is a number.
    if (has_digits(word)) negation_index.reset();
    if (is_listed(word, kNegationWords)) negation_index = index;
    if (negation_index && is_listed(word, kCompletedWords)) return true;
    const bool is_negated = is_title
                                ? has_listed_word(cell, kNegationWords)
                                : negation_index && index - *negation_index <= kMaxNegationDistance;
    if (!is_negated && is_listed(word, kUnsettledWords)) return true;
  }
  return false;
}

// In "Account; Return Films" the second cell is a name, and the label of a debit may be one too.
bool has_unsettled_cell(const CsvRow& row, bool is_title, bool is_debit) {
  const size_t label_index = find_label_index(row);
  for (size_t index = label_index; index < row.cells.size(); ++index) {
    const std::string cell = row.get_cell(index);
    const bool may_be_name = (index > label_index || is_debit) && !has_only_heading_words(cell);
    if (!may_be_name && states_unsettled(cell, is_title)) return true;
  }
  return false;
}

// A text that stands alone directly above the header may be a heading as well as a name.
bool is_ambiguous_title(const CsvRow& row) {
  const std::string text = row.get_cell(0);
  return std::ranges::count(row.cells, "") + 1 == std::ssize(row.cells) &&
         !has_listed_word(text, kTitleWords) && !text.contains(": ");
}

// Above the header stand names and titles, but also a heading if each section has its own header.
bool has_sections(const CsvTable& table, std::span<const CsvRow> headings) {
  return table.has_repeated_header && std::ranges::any_of(headings, [&](const CsvRow& row) {
           const std::string label = row.get_cell(find_label_index(row));
           return has_listed_word(label, kCompletedWords) ||
                  (row.number > table.header.number && !label.empty() && is_ordinary_type(label) &&
                   std::ranges::count(table.preamble, row.cells, &CsvRow::cells) == 0);
         });
}

}  // namespace

bool has_transfer_details(const CsvRow& row, const CsvRow& header, size_t amount_index,
                          std::span<const size_t> reference_indexes) {
  if (std::ranges::count_if(row.cells, has_digits) < 2) return false;
  // A heading can put its text, date or total into the column of the reference.
  static const std::regex kDateOrAmount(R"([-+]?\d+([-./,]\d+){1,2})");
  const std::string reference = row.get_cell(reference_indexes.front());
  if (reference_indexes.size() == 1 && has_digits(reference) && !reference.contains(' ') &&
      !std::regex_match(reference, kDateOrAmount))
    return true;
  const size_t debit_index = header.find_column(kDebitColumns).value_or(amount_index);
  bool has_date = false;
  bool has_amount = false;
  for (size_t index = 0; index < row.cells.size(); ++index) {
    const std::string cell = row.get_cell(index);
    if (has_listed_word(cell, kTotalWords)) return false;
    if (!has_digits(cell)) continue;
    if (index == amount_index || index == debit_index) {
      has_amount = true;
    } else if (is_date_or_page(cell)) {
      has_date = true;
    }
  }
  return has_date && has_amount;
}

TransferMarks::TransferMarks(const CsvTable& table, std::span<const CsvRow> headings,
                             size_t amount_index, std::span<const size_t> reference_indexes,
                             Currency currency, std::span<const std::string> accepted_cells)
    : header_(table.header), currency_(std::move(currency)), accepted_cells_(accepted_cells) {
  for (size_t index = 0; index < header_.cells.size(); ++index) {
    roles_.push_back(get_column_role(header_.get_cell(index)));
    has_incoming_marks_.push_back(std::ranges::any_of(table.rows, [&](const CsvRow& row) {
      return consists_of(row.get_cell(index), kIncomingWords);
    }));
  }
  for (const size_t index : reference_indexes) {
    if (roles_[index] == ColumnRole::kUnknown) roles_[index] = ColumnRole::kDescription;
  }
  if (const auto index = header_.find_column(kDebitColumns))
    roles_[*index] = ColumnRole::kDebitAmount;
  roles_[amount_index] = ColumnRole::kAmount;
  if (!table.preamble.empty()) last_title_number_ = table.preamble.back().number;
  const size_t first_heading_number = has_sections(table, headings) ? 0 : header_.number;
  for (const CsvRow& row : headings) {
    const auto status = classify_heading(row, amount_index, row.number < first_heading_number);
    const bool is_in_unsettled_section =
        !status_headings_.empty() && status_headings_.rbegin()->second == Status::kUnsettled;
    if (status && (status != Status::kUnknown || !is_in_unsettled_section))
      status_headings_[row.number] = *status;
  }
  has_directed_amounts_ =
      has_column(ColumnRole::kDebitAmount) ||
      has_listed_word(header_.get_cell(amount_index), "credit paid money haben") ||
      std::ranges::any_of(table.rows, [&](const CsvRow& row) {
        // A negative balance, which has no reference, says nothing about the transfers' signs.
        const std::string amount = row.get_cell(amount_index);
        return (is_negative(amount) || amount.starts_with('+')) &&
               has_digits(row.get_cell(reference_indexes.front()));
      });
}

std::optional<TransferMarks::Status> TransferMarks::classify_heading(const CsvRow& row,
                                                                     size_t amount_index,
                                                                     bool is_title) const {
  // "Pending amount; 0.00" is a total. Another total than 0 may be that of the rows that follow.
  const bool is_below_header = row.number > header_.number;
  const bool has_amount = is_below_header && has_digits(row.get_cell(amount_index));
  const std::string total = row.get_cell(has_amount ? amount_index : 1);
  const bool has_total = has_amount || parse_amount(total, currency_) || total.starts_with('-');
  const bool is_zero = has_digits(total) && total.find_first_of("123456789") == std::string::npos;
  if (has_total && (is_title || is_zero)) return std::nullopt;

  if (has_unsettled_cell(row, is_title, has_amount && is_negative(total)))
    return Status::kUnsettled;
  const size_t label_index = find_label_index(row);
  // "Rent paid" in a later column is a description.
  const std::string label = row.get_cell(label_index);
  if (has_listed_word(label, kUnsettledWords)) return std::nullopt;
  if (has_listed_word(label, kCompletedWords)) {
    if (has_total || (label_index > 0 && !has_only_heading_words(label))) return std::nullopt;
    return has_listed_word(label, kNegationWords) ? Status::kUnsettled : Status::kCompleted;
  }
  const bool may_be_heading =
      !is_title || (row.number == last_title_number_ && is_ambiguous_title(row));
  const bool is_label_accepted = std::ranges::any_of(
      accepted_cells_,
      [&](const std::string& accepted) { return fold_case(accepted) == fold_case(label); });
  if (may_be_heading && !is_label_accepted && is_unknown_heading(row, has_amount))
    return Status::kUnknown;
  return std::nullopt;
}

Result<Direction> TransferMarks::get_direction(const CsvRow& row) const {
  const bool is_direction_known = has_directed_amounts_ || is_marked_incoming(row);
  const bool is_completed = is_marked_completed(row);
  std::optional<Error> doubt;
  if (auto next = status_headings_.upper_bound(row.number);
      next != status_headings_.begin() &&
      (std::prev(next)->second == Status::kUnsettled ||
       (std::prev(next)->second == Status::kUnknown && !is_completed))) {
    doubt = Error{
        ErrorCode::kCorruptData,
        fmt::format(
            "the heading in row {} may mark it as not completed; if the amount has "
            "arrived, remove that heading{}",
            std::prev(next)->first,
            std::prev(next)->second == Status::kUnknown ? ", or pass its text to --accept" : "")};
  }
  for (size_t index = 0; index < roles_.size(); ++index) {
    const std::string cell = row.get_cell(index);
    if (is_outgoing_mark(index, cell)) return Direction::kOutgoing;
    const bool is_harmless = is_harmless_mark(index, cell, is_direction_known) &&
                             (is_completed || !is_unknown_type(index, cell));
    if (!doubt && !is_harmless && !is_accepted(index, cell)) {
      doubt = describe_doubt(index, cell);
    }
  }
  if (doubt) return std::unexpected(*doubt);
  return Direction::kIncoming;
}

bool TransferMarks::has_currency(const CsvRow& row) const {
  for (size_t index = 0; index < roles_.size(); ++index) {
    if (roles_[index] == ColumnRole::kCurrency && !row.get_cell(index).empty() &&
        !has_listed_word(header_.get_cell(index), "orig* foreign local")) {
      return true;
    }
  }
  return false;
}

bool TransferMarks::is_marked_incoming(const CsvRow& row) const {
  for (size_t index = 0; index < roles_.size(); ++index) {
    const std::string cell = row.get_cell(index);
    const bool is_direction = roles_[index] == ColumnRole::kDirection;
    if (((is_direction || roles_[index] == ColumnRole::kType) &&
         consists_of(cell, kIncomingWords)) ||
        (is_direction && consists_of(cell, kIncomingAbbreviations))) {
      return true;
    }
  }
  return false;
}

bool TransferMarks::is_marked_completed(const CsvRow& row) const {
  for (size_t index = 0; index < roles_.size(); ++index) {
    if ((roles_[index] == ColumnRole::kStatus || roles_[index] == ColumnRole::kUnknown) &&
        consists_of(row.get_cell(index), kCompletedWords)) {
      return true;
    }
  }
  return false;
}

// Text in a later column continues a description.
bool TransferMarks::is_unknown_heading(const CsvRow& row, bool has_amount) const {
  if (row.get_cell(0).empty()) return false;
  const std::string text = row.get_cell(find_label_index(row));
  const bool names_total = has_listed_word(text, kTotalWords);
  // A row with an amount is a transfer or a balance, unless it is like "In progress; Total; 7.00".
  const auto is_total_cell = [](const std::string& cell) { return consists_of(cell, kTotalWords); };
  if (has_amount && (names_total || std::ranges::none_of(row.cells, is_total_cell))) return false;
  const auto is_total_label = [&](const std::string& word) {
    return is_listed(word, kTotalWords) || is_listed(word, kTotalLabelWords) ||
           is_ordinary_type(word) || parse_amount("1 " + word, currency_);
  };
  const bool is_known = std::ranges::all_of(split_words(text), [&](const std::string& word) {
    return is_date_or_page_word(word) || (names_total && is_total_label(word));
  });
  return text != header_.get_cell(0) && !is_known && !is_ordinary_type(text) &&
         std::ssize(row.cells) - std::ranges::count(row.cells, "") <= (has_amount ? 3 : 2);
}

bool TransferMarks::is_unknown_type(size_t index, const std::string& cell) const {
  // Some banks put the payer's text, with the payment code, into "Buchungstext".
  const bool is_description = has_digits(cell) && has_listed_word(header_.get_cell(index), "*text");
  return roles_[index] == ColumnRole::kType && !is_description && !is_ordinary_type(cell);
}

bool TransferMarks::is_outgoing_mark(size_t index, const std::string& cell) const {
  switch (roles_[index]) {
    case ColumnRole::kAmount:
      return is_negative(cell);
    case ColumnRole::kDebitAmount:
      return cell.find_first_of("123456789") != std::string::npos;
    case ColumnRole::kDirection:
      if (!has_directed_amounts_ && consists_of(cell, kOutgoingAbbreviations)) return true;
      [[fallthrough]];
    case ColumnRole::kType:
      // A mark that contradicts the amount's sign leaves the direction in doubt.
      return !has_directed_amounts_ && consists_of(cell, kOutgoingWords);
    default:
      return false;
  }
}

bool TransferMarks::is_harmless_mark(size_t index, const std::string& cell,
                                     bool is_direction_known) const {
  if (cell.empty() || roles_[index] == ColumnRole::kAmount) return true;
  if (is_money(cell) && names_other_currency(cell, currency_)) return false;
  // In a column such as "Pending" or "Booked", the name is the mark and the cell is a flag.
  const std::string column = header_.get_cell(index);
  const bool is_false = consists_of(cell, kFalseWords);
  if (has_listed_word(column, kUnsettledWords)) return is_false;
  if (is_false && consists_of(column, kCompletedWords)) return false;
  const auto is_own_currency = [&] {
    return !has_digits(cell) && parse_amount("1 " + cell, currency_).has_value();
  };
  const auto is_incoming = [&] {
    return consists_of(cell, kIncomingWords) || cell == "+" ||
           (!has_incoming_marks_[index] && has_listed_word(cell, kNeutralWords) &&
            split_significant_words(cell).empty());
  };
  const auto is_adverse = [&] {
    return consists_of(cell, kOutgoingWords) || consists_of(cell, kUnsettledWords);
  };
  switch (roles_[index]) {
    case ColumnRole::kAmount:
    case ColumnRole::kDebitAmount:
      return is_false || has_digits(cell) || cell == "-";
    case ColumnRole::kCurrency:
      return is_own_currency();
    case ColumnRole::kStatus:
      return consists_of(cell, kCompletedWords);
    case ColumnRole::kDirection:
      return is_incoming() || consists_of(cell, kIncomingAbbreviations);
    case ColumnRole::kType:
      return is_direction_known ? !is_adverse() && !has_listed_word(cell, kUnsettledWords)
                                : is_incoming();
    case ColumnRole::kDescription:
      return !is_adverse();
    case ColumnRole::kUnknown:
      break;
  }
  return has_digits(cell) || split_words(cell).size() > kMaxMarkWordCount || is_own_currency() ||
         is_incoming() || consists_of(cell, kCompletedWords) || (is_direction_known && cell == "-");
}

bool TransferMarks::is_accepted(size_t index, const std::string& cell) const {
  return std::ranges::any_of(accepted_cells_, [&](std::string_view accepted) {
    const size_t separator_index = accepted.find('=');
    return header_.find_column(accepted.substr(0, separator_index)) == index &&
           (separator_index == std::string_view::npos ||
            fold_case(accepted.substr(separator_index + 1)) == fold_case(cell));
  });
}

Error TransferMarks::describe_doubt(size_t index, const std::string& cell) const {
  const std::string column = header_.get_cell(index);
  std::string doubt = fmt::format(
      "'{}' in column '{}' may mark it as outgoing, pending or in another currency", cell, column);
  if (roles_[index] == ColumnRole::kCurrency) {
    doubt = fmt::format("its currency {} is not the network's", cell);
  } else if (roles_[index] == ColumnRole::kStatus) {
    doubt = fmt::format("its status '{}' is not that of a completed transfer", cell);
  }
  return {
      ErrorCode::kCorruptData,
      fmt::format("{}; if the amount has arrived in the network's currency, pass --accept '{}={}'",
                  doubt, column, cell)};
}

}  // namespace larkspur::ledger_app
