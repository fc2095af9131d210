#pragma once

#include <vector>

#include "ledger/accounting/journal.hpp"

// The references that make deposits and transfers idempotent.
namespace larkspur::accounting {

// Returns what two spellings of one reference have in common. Letter case, spaces, invisible
// characters, the kind of dash, enclosing punctuation, and the leading zeros that a spreadsheet
// removes from a number make no difference. The ledger tables store the result, so it must never
// change.
std::string compute_reference_key(std::string_view reference);

// Returns the trimmed reference, or kInvalidArgument.
Result<std::string> parse_reference(std::string_view text);

bool has_same_effect(const Transfer& left, const Transfer& right);

struct ReferencedTransfer : Transfer {
  int64_t journal_id = 0;
  bool is_reversed = false;
};

// Returns the entries of `kind` under any spelling of `reference`, oldest first.
Result<std::vector<ReferencedTransfer>> find_by_reference(Connection& connection, TransferKind kind,
                                                          std::string_view reference);

// Each sender has its own references for `wallet transfer`.
Result<std::optional<Transfer>> find_wallet_transfer(Connection& connection,
                                                     const std::string& sender,
                                                     std::string_view reference);
// Returns whether the sender or the administrator has made a transfer with this reference and
// effect.
Result<bool> has_equal_transfer(Connection& connection, const Transfer& transfer);

// Posts `transfer` so that find_by_reference finds it, also under any `alternative_reference`.
Result<> post_with_reference(Connection& connection, const Transfer& transfer,
                             std::string_view alternative_reference = "");
// Makes find_by_reference find `entry` under `reference` too, which must be new.
Result<> add_reference(Connection& connection, const ReferencedTransfer& entry,
                       std::string_view reference);
Result<> post_reversal(Connection& connection, const ReferencedTransfer& entry,
                       int64_t unix_time_s);

// Indexes the deposits of format version 1.
Result<> index_deposit_references(Connection& connection);

}  // namespace larkspur::accounting
