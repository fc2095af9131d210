#pragma once

#include <vector>

#include "ledger/bank_import/date.hpp"
#include "ledger/bank_import/money.hpp"
#include "ledger/bank_import/text.hpp"
#include "wire/admin.pb.h"

// What all formats have in common: a parser yields entries, and they become deposit requests.
namespace larkspur::bank_import {

inline constexpr size_t kMaxRowCount = 200'000;
// Of a CSV row, and of one text of a statement's transfer.
inline constexpr size_t kMaxRowSize = 16 << 10;

// One transfer in a bank's file.
struct Entry {
  size_t number = 0;   // Its row in a CSV file, or its number among a statement's transfers.
  Decimal amount = 0;  // Negative if it is outgoing.
  bool is_in_units = false;
  std::string currency{};              // Empty if the file names none.
  std::vector<Date> dates{};           // The booking date first.
  std::optional<Date> booking_date{};  // Its likeliest reading, if the file allows several.
  // Its latest reading, if neither the file nor a profile decides between several.
  std::optional<Date> latest_booking_date{};
  NamedAccounts accounts{};
  bool is_reversal = false;  // It takes an earlier transfer back.
  // Positive amounts that the transfer which a debit returns may have had.
  std::vector<Decimal> other_amounts{};
  bool has_unknown_amount = false;  // Only the sign of `amount` is right.
  std::string end_to_end_id{};
  std::string defect{};  // Why it must not be credited, or empty.
  // These three are as in wire::DepositRequest.
  std::string return_reason{};
  bool returns_debit = false;
  bool is_return_of_credit = false;

  std::string source{};   // The format and bank account, within which ids are comparable.
  std::string content{};  // Equal in each export that lists this transfer unchanged.
  std::string id{};       // The bank's, or empty.
  bool may_repeat_id = false;
  bool may_change_id = false;
  // Not 0 if balances prove that no entry with the same value here is a copy of this one.
  size_t balanced_statement_number = 0;
};

// A transfer that is or may be incoming, or that may take an incoming one back.
struct BankRow {
  size_t number = 0;
  std::string description;               // Its date, amount and id.
  Result<wire::DepositRequest> deposit;  // Or why the row cannot be credited.
  std::optional<Date> booking_date{};    // Its latest possible reading.
  // Of a refused row that shows a return, which the ledger must remember under each of its amounts.
  std::vector<wire::DepositRequest> refused_returns{};
};

// Accounts for every transfer of a file, and for every other line below a CSV file's header.
struct BankExport {
  std::vector<BankRow> rows;
  std::vector<size_t> outgoing_row_numbers;
  std::vector<size_t> note_row_numbers;
};

// Returns whether `text` can be a bank's id. A payer's text or a placeholder such as NONREF cannot.
bool is_usable_id(std::string_view text);

// Returns `deposit` as a row that the ledger only remembers.
wire::DepositRequest mark_refused(wire::DepositRequest deposit, bool may_be_pending);

BankExport make_bank_export(std::vector<Entry> entries, const Currency& currency);

}  // namespace larkspur::bank_import
