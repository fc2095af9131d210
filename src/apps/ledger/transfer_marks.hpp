#pragma once

#include <map>
#include <string>
#include <vector>

#include "apps/ledger/csv_table.hpp"
#include "protocol/currency.hpp"

namespace larkspur::ledger_app {

inline constexpr std::string_view kTotalWords =
    "*total* sum *summe balance *saldo kontostand solde";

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

// Returns whether `row` has a bank's id, or a date and an amount that it does not call a total. The
// text of such a row describes one transfer, and is no heading.
bool has_transfer_details(const CsvRow& row, const CsvRow& header, size_t amount_index,
                          std::span<const size_t> reference_indexes);

// Reads the marks of a bank export: the cells that state a transfer's direction, currency or
// status. Any column of unknown meaning may hold marks, and a mark must be understood or accepted
// before its row is credited. Only descriptions and most lines above the header are free text, in
// which an unknown word is harmless. So are the type and heading of a row that is marked completed.
class TransferMarks {
 public:
  // `headings` are the rows that are no transfers, also those above the header, in their order.
  // Each of `accepted_cells` is "COLUMN=VALUE", "COLUMN" for all its values, or an unknown heading.
  TransferMarks(const CsvTable& table, std::span<const CsvRow> headings, size_t amount_index,
                std::span<const size_t> reference_indexes, Currency currency,
                std::span<const std::string> accepted_cells);

  // Fails with kCorruptData, which names the cell, unless `row` is outgoing, or is incoming,
  // completed and in the network's currency.
  Result<Direction> get_direction(const CsvRow& row) const;

  bool has_column(ColumnRole role) const { return std::ranges::count(roles_, role) > 0; }
  bool has_currency(const CsvRow& row) const;

 private:
  enum class Status { kCompleted, kUnsettled, kUnknown };

  bool is_marked_incoming(const CsvRow& row) const;
  bool is_marked_completed(const CsvRow& row) const;
  // `is_title` is true above the header, unless each section of the export has its own header.
  std::optional<Status> classify_heading(const CsvRow& row, size_t amount_index,
                                         bool is_title) const;
  bool is_unknown_heading(const CsvRow& row, bool has_amount) const;
  bool is_unknown_type(size_t index, const std::string& cell) const;
  bool is_outgoing_mark(size_t index, const std::string& cell) const;
  bool is_harmless_mark(size_t index, const std::string& cell, bool is_direction_known) const;
  bool is_accepted(size_t index, const std::string& cell) const;
  Error describe_doubt(size_t index, const std::string& cell) const;

  CsvRow header_;
  size_t last_title_number_ = 0;  // Of the last row above the header.
  Currency currency_;
  std::span<const std::string> accepted_cells_;
  std::vector<ColumnRole> roles_;
  // By column: whether some row is marked as incoming there, so that other words may mean outgoing.
  std::vector<bool> has_incoming_marks_;
  // By row number: each heading that may state a status.
  std::map<size_t, Status> status_headings_;
  // Whether outgoing amounts are negative or in another column, so that the amounts show direction.
  bool has_directed_amounts_ = false;
};

}  // namespace larkspur::ledger_app
