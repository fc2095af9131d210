#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/protocol/currency.hpp"
#include "wire/admin.pb.h"

namespace larkspur::ledger_app {

// An exported payout. Each row repeats the payout's number and total, so that a missing row or file
// is detected when a restored ledger imports them.
struct PayoutFile {
  wire::Payout payout;
  std::vector<wire::PayoutItem> items;

  // Finds its columns by name, so a spreadsheet may add and reorder some. Fails with kCorruptData.
  static Result<PayoutFile> from_csv(std::string_view text);
  // Has the columns currency and currency_amount if `currency` has a code, and label and
  // spent_earnings if any item has them.
  std::string to_csv(const Currency& currency) const;

  // A spreadsheet rewrites a reference that it takes for a date or a number: 2027-02 as Feb-27.
  // So a reference of that form fails with kCorruptData unless `file_name` has it too.
  Result<> verify_reference(std::string_view file_name) const;
};

}  // namespace larkspur::ledger_app
