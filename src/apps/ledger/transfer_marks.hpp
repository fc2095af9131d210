#pragma once

#include <string>
#include <vector>

#include "apps/ledger/csv_table.hpp"
#include "apps/ledger/section_headings.hpp"
#include "protocol/currency.hpp"

namespace larkspur::ledger_app {

inline constexpr std::string_view kTotalWords =
    "*total* sum *summe balance *saldo kontostand solde";
inline constexpr auto kDebitColumns =
    std::to_array<std::string_view>({"debit", "debit amount", "paid out", "money out", "soll"});
inline constexpr std::string_view kCompletedWords =
    "completed complete booked book posted settled cleared paid success successful succeeded "
    "executed gebucht* abgeschlossen terminé";
// Words that make a row doubtful even as the whole of a descriptive cell.
inline constexpr std::string_view kUnsettledWords =
    "pending scheduled hold authorization authorisation unbooked uncleared declined rejected "
    "failed unsettled upcoming provisional awaiting cancelled canceled vorgemerkt* vormerkung* "
    "reversal reversed return returned refund* chargeback "
    "rücküberweisung rueckueberweisung rückbuchung rueckbuchung rücklastschrift storno* retoure";
// Without the words for a reversal, which also describe settled transfers.
inline constexpr std::string_view kPendingWords =
    kUnsettledWords.substr(0, kUnsettledWords.find(" reversal"));

enum class Direction { kIncoming, kOutgoing };

// What a column of a bank export says about a transfer.
enum class ColumnRole {
  kAmount,
  kDebitAmount,
  kCurrency,
  kStatus,
  kDirection,
  kType,
  kDescription,
  kUnknown
};

bool is_negative(const std::string& cell);
// Returns whether `list` has all words of `cell`, apart from neutral ones such as "transfer".
bool consists_of(std::string_view cell, std::string_view list);
// Returns whether `cell` has only words for settled, incoming transfers.
bool is_ordinary_type(std::string_view cell);

// Reads the marks of a bank export: the cells that state a transfer's direction, currency or
// status. Any column of unknown meaning may hold marks, and a mark must be understood or accepted
// before its row is credited. Only descriptions are free text, in which an unknown word is
// harmless. So is the type of a row that is marked completed.
class TransferMarks {
 public:
  // Each of `accepted_cells` is "COLUMN=VALUE", or "COLUMN" for all its values.
  TransferMarks(const CsvTable& table, const SectionHeadings& headings, size_t amount_index,
                std::span<const size_t> reference_indexes, Currency currency,
                std::span<const std::string> accepted_cells);

  // Fails with kCorruptData, which names the cell, unless `row` is outgoing, or is incoming,
  // completed and in the network's currency.
  Result<Direction> get_direction(const CsvRow& row) const;

  bool has_column(ColumnRole role) const { return std::ranges::count(roles_, role) > 0; }
  bool has_currency(const CsvRow& row) const;

 private:
  bool is_marked_incoming(const CsvRow& row) const;
  bool is_marked_completed(const CsvRow& row) const;
  bool is_unknown_type(size_t index, const std::string& cell) const;
  bool is_outgoing_mark(size_t index, const std::string& cell) const;
  bool is_harmless_mark(size_t index, const std::string& cell, bool is_direction_known) const;
  bool is_accepted(size_t index, const std::string& cell) const;
  Error describe_doubt(size_t index, const std::string& cell) const;

  CsvRow header_;
  const SectionHeadings& headings_;
  Currency currency_;
  std::span<const std::string> accepted_cells_;
  std::vector<ColumnRole> roles_;
  // By column: whether some row is marked as incoming there, so that other words may mean outgoing.
  std::vector<bool> has_incoming_marks_;
  // Whether outgoing amounts are negative or in another column, so that the amounts show direction.
  bool has_directed_amounts_ = false;
};

}  // namespace larkspur::ledger_app
