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
};

// One incoming transfer.
struct BankRow {
  size_t number = 0;
  Result<wire::DepositRequest> deposit;  // Or why the row cannot be credited.
};

// Returns the incoming transfers of a bank's CSV export. A row's account is the one payment code or
// account in any of its cells. Fails with kCorruptData if the file as a whole cannot be read.
Result<std::vector<BankRow>> parse_bank_export(std::string_view text,
                                               const BankExportFormat& format,
                                               const Currency& currency);

}  // namespace larkspur::ledger_app
