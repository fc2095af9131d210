#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/currency.hpp"
#include "wire/admin.pb.h"

namespace larkspur::ledger_app {

struct BankExportFormat {
  // Empty names stand for the usual ones. Several reference columns are joined.
  std::string amount_column{};
  std::vector<std::string> reference_columns{};
  // By default a bare integer counts the currency if the file shows that its amounts do.
  std::optional<BareNumber> bare_number{};
  // Cells that do not put their row in doubt: "COLUMN=VALUE", or "COLUMN" for all its values.
  std::vector<std::string> accepted_cells{};
};

// A transfer that is or may be incoming.
struct BankRow {
  size_t number = 0;
  Result<wire::DepositRequest> deposit;  // Or why the row cannot be credited.
};

// Accounts for every row below the header that is not empty.
struct BankExport {
  std::vector<BankRow> rows;
  std::vector<size_t> outgoing_row_numbers;
  std::vector<size_t> note_row_numbers;  // Totals, balances and rows without an amount.
};

// Reads a bank's CSV export. A row's account is the one payment code or
// account in any of its cells. Fails with kCorruptData if the file as a whole cannot be read.
Result<BankExport> parse_bank_export(std::string_view text, const BankExportFormat& format,
                                     const Currency& currency);

}  // namespace larkspur::ledger_app
