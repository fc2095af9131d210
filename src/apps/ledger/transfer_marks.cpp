#include "apps/ledger/transfer_marks.hpp"

#include <algorithm>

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
constexpr std::string_view kNegationWords = "not no without excluding nicht ohne keine non";
constexpr std::string_view kFalseWords = "0 00 false no n nein";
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

// Returns the first cell that is more than a date or a page number.
std::string get_heading_label(const CsvRow& row) {
  const auto label = std::ranges::find_if_not(row.cells, [](const std::string& cell) {
    return std::ranges::all_of(split_words(cell), is_date_or_page_word);
  });
  return row.get_cell(label - row.cells.begin());
}

// A row like "Pending; Total; 7.00", which unlike a transfer has neither a date nor a reference.
bool is_unsettled_total(const CsvRow& row, size_t amount_index) {
  const std::string label = get_heading_label(row);
  return row.get_cell(amount_index).find_first_of("123456789") != std::string::npos &&
         std::ranges::count_if(row.cells, has_digits) == 1 &&
         has_listed_word(label, kUnsettledWords) && !has_listed_word(label, kNegationWords);
}

// Above the header stand names and titles, but also a heading if each section has its own header.
bool has_sections(const CsvTable& table, size_t amount_index) {
  return table.has_repeated_header &&
         std::ranges::any_of(table.list_headings(amount_index), [](const CsvRow* row) {
           return has_listed_word(row->get_cell(0), kCompletedWords);
         });
}

ColumnRole get_column_role(const std::string& name) {
  for (const auto& [role, list] : kColumnWords) {
    if (has_listed_word(name, list)) return role;
  }
  return ColumnRole::kUnknown;
}

}  // namespace

TransferMarks::TransferMarks(const CsvTable& table, size_t amount_index,
                             std::span<const size_t> reference_indexes, Currency currency,
                             std::span<const std::string> accepted_cells)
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
  classify_headings(table, amount_index);
  for (const CsvRow& row : table.rows) {
    if (is_unsettled_total(row, amount_index)) status_headings_[row.number] = Status::kUnsettled;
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

void TransferMarks::classify_headings(const CsvTable& table, size_t amount_index) {
  const size_t first_heading_number = has_sections(table, amount_index) ? 0 : header_.number;
  for (const CsvRow* row : table.list_headings(amount_index)) {
    // "Pending amount; 0.00" is a total, and in "Account; Return Films" only the label counts.
    // Below the header, another total than 0 may be that of the rows that follow.
    const std::string total = row->get_cell(1);
    const bool has_total = parse_amount(total, currency_) || total.starts_with('-');
    const bool is_zero = total.find_first_of("123456789") == std::string::npos;
    if (has_total && (row->number < first_heading_number || (is_zero && has_digits(total))))
      continue;
    const std::string text = get_heading_label(*row);
    const bool is_negated = has_listed_word(text, kNegationWords);
    if (has_listed_word(text, kUnsettledWords)) {
      if (!is_negated) status_headings_[row->number] = Status::kUnsettled;
    } else if (has_listed_word(text, kCompletedWords)) {
      if (has_total && !is_negated) continue;
      status_headings_[row->number] = is_negated ? Status::kUnsettled : Status::kCompleted;
    } else if (row->number >= first_heading_number && is_unknown_heading(*row) &&
               (status_headings_.empty() ||
                status_headings_.rbegin()->second != Status::kUnsettled)) {
      status_headings_[row->number] = Status::kUnknown;
    }
  }
}

Result<Direction> TransferMarks::get_direction(const CsvRow& row) const {
  const bool is_direction_known = has_directed_amounts_ || is_marked_incoming(row);
  const bool is_completed = is_marked_completed(row);
  std::optional<Error> doubt;
  if (auto next = status_headings_.upper_bound(row.number);
      next != status_headings_.begin() &&
      (std::prev(next)->second == Status::kUnsettled ||
       (std::prev(next)->second == Status::kUnknown && !is_completed))) {
    doubt =
        Error{ErrorCode::kCorruptData,
              fmt::format("the heading in row {} may mark it as not completed; if the amount has "
                          "arrived, remove that heading",
                          std::prev(next)->first)};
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
bool TransferMarks::is_unknown_heading(const CsvRow& row) const {
  const std::string text = row.get_cell(0);
  const bool names_total = has_listed_word(text, kTotalWords);
  const auto is_total_label = [&](const std::string& word) {
    return is_listed(word, kTotalWords) || is_listed(word, kTotalLabelWords) ||
           is_ordinary_type(word) || parse_amount("1 " + word, currency_);
  };
  const bool is_known = std::ranges::all_of(split_words(text), [&](const std::string& word) {
    return is_date_or_page_word(word) || (names_total && is_total_label(word));
  });
  return text != header_.get_cell(0) && !is_known && !is_ordinary_type(text) &&
         std::ssize(row.cells) - std::ranges::count(row.cells, "") <= 2;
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
