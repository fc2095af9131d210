#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "core/result.hpp"
#include "wire/admin.pb.h"

namespace larkspur::ledger_app {

// An exported payout. Each row repeats the payout's number and total, so that a missing row or file
// is detected when a restored ledger imports them.
struct PayoutFile {
  wire::Payout payout;
  std::vector<wire::PayoutItem> items;

  // Also accepts what a spreadsheet saves: a byte-order mark, CRLF, quotes, semicolons and empty
  // rows. Fails with kCorruptData.
  static Result<PayoutFile> from_csv(std::string_view text);
  std::string to_csv() const;
};

}  // namespace larkspur::ledger_app
