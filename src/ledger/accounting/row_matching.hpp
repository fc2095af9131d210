#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "wire/admin.pb.h"

// Decides whether a row of a bank's file is certainly an earlier deposit, certainly none, or in
// doubt. All arguments have one account and amount. See docs/design/bank-import.md.
namespace larkspur::accounting {

// Formats differ in which date they give: of the order, the booking or the value. This is less than
// the period of a weekly standing order.
inline constexpr int64_t kMaxDateDifferenceDays = 6;

// The deposits under one reference: a transfer, and its repetitions after reversals.
struct KnownTransfer {
  std::string reference;
  int64_t entry_unix_day = 0;  // When the ledger last recorded it.
  bool is_reversed = false;
  std::vector<std::string> row_hashes{};   // Empty if it was only entered by hand.
  std::vector<wire::RowOrigin> origins{};  // Empty also if a release before 0.4.0 imported it.

  std::optional<int64_t> get_booking_day() const;
};

struct RowMatch {
  wire::DepositStatus status = wire::DEPOSIT_STATUS_NEW;
  // The transfer that a NEW or RECORDED row is, or those that a REFUSED one may be, the most likely
  // first.
  std::vector<size_t> transfer_indexes{};
};

// Returns what a deposit's reference gets appended if another deposit has its row's reference.
std::string make_reference_suffix(const std::string& row_hash);

wire::RowOrigin make_row_origin(const wire::DepositRequest& row);

// Returns whether two sources can have given these dates to one transfer.
bool may_have_same_date(const wire::RowOrigin& row, const KnownTransfer& transfer);

// Returns one match for each of `rows`, which are from one file. Appends the new ones to
// `transfers`, as entered on `unix_day`.
std::vector<RowMatch> match_rows(std::span<const wire::DepositRequest> rows,
                                 std::vector<KnownTransfer>& transfers, int64_t unix_day);

}  // namespace larkspur::accounting
