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

constexpr std::string_view kOutgoingWords =
    "debit dbit out outgoing outbound withdrawal soll ausgang belastung débit";
// In other columns than that of the direction, "D" may stand for a deposit.
constexpr std::string_view kOutgoingAbbreviations = "d db dr s af";
constexpr std::string_view kIncomingWords =
    "credit crdt cr in incoming inbound income deposit received topup haben *eingang *gutschrift "
    "gutschr crédit reçu abono accredito bij";
constexpr std::string_view kIncomingAbbreviations = "c h";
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
constexpr std::string_view kFalseWords = "0 00 false no n nein";
// A longer text without digits is a description.
constexpr size_t kMaxMarkWordCount = 4;

// Returns the words of `cell` that can tell one kind of transfer from another.
std::vector<std::string> split_significant_words(std::string_view cell) {
  std::vector<std::string> words = split_words(cell);
  // Alone, "Payment" is the opposite of "Receipt".
  if (words.size() > 1) std::erase(words, "payment");
  std::erase_if(words, [](const std::string& word) { return is_listed(word, kNeutralWords); });
  return words;
}

ColumnRole get_column_role(const std::string& name) {
  for (const auto& [role, list] : kColumnWords) {
    if (has_listed_word(name, list)) return role;
  }
  return ColumnRole::kUnknown;
}

}  // namespace

// "50,-" is a whole amount, and "50.00 (EUR)" is not in accountants' parentheses.
bool is_negative(const std::string& cell) {
  const std::string amount = clean_pasted_text(cell);
  return has_digits(amount) &&
         ((amount.contains('-') && !amount.contains(",-") && !amount.contains(".-")) ||
          (amount.contains('(') && has_digits(amount.substr(amount.find('(')))));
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

TransferMarks::TransferMarks(const CsvTable& table, const SectionHeadings& headings,
                             size_t amount_index, std::span<const size_t> reference_indexes,
                             Currency currency, std::span<const std::string> accepted_cells)
    : header_(table.header),
      headings_(headings),
      currency_(std::move(currency)),
      accepted_cells_(accepted_cells) {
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

Result<Direction> TransferMarks::get_direction(const CsvRow& row) const {
  const bool is_direction_known = has_directed_amounts_ || is_marked_incoming(row);
  const bool is_completed = is_marked_completed(row);
  std::optional<Error> doubt;
  if (const auto result = headings_.check_row(row.number, is_completed); !result)
    doubt = result.error();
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
