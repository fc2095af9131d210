#pragma once

#include "ledger/accounting/accounts.hpp"

// A payment is unconfirmed until the ledger has seen a copy of its chunk, or its payer has reported
// the chunk as saved. This tells a lost chunk from one that a cancelled upload never sent.
namespace larkspur::accounting {

// Replaces the journal id of an unconfirmed payment from ledger tables of format version 1, which
// did not record whether a chunk was sent.
inline constexpr int64_t kUndeterminedJournalId = -1;

// Replaces that of a team's payment that a member has reported. The chunk counts as sent, but only
// a copy shows that the member has not withheld it.
inline constexpr int64_t kReportedJournalId = -2;

struct UnconfirmedPayment {
  int64_t journal_id = kReportedJournalId;
  ChunkAddress address{};
  bool is_team_report = false;  // confirm_payments then gives it kReportedJournalId.
};

// Returns the first `limit` ones that follow `after`, oldest first.
Result<std::vector<UnconfirmedPayment>> list_unconfirmed(Connection& connection,
                                                         const UnconfirmedPayment& after,
                                                         size_t limit);

Result<> confirm_payments(Connection& connection, std::span<const UnconfirmedPayment> payments);

struct SavedChunkReport {
  AccountId payer;
  bool is_team = false;
  std::vector<ChunkAddress> addresses{};
};

// Returns for each report the unconfirmed payments that its payer has made for its addresses.
Result<std::vector<std::vector<UnconfirmedPayment>>> find_unconfirmed_payments(
    Connection& connection, std::span<const SavedChunkReport> reports);

// Converts ledger tables of format version 1.
Result<> mark_payments_undetermined(Connection& connection);

// Converts those of version 2, which may have taken all payments of version 1 for confirmed. These
// precede its first unconfirmed one.
Result<> mark_early_payments_undetermined(Connection& connection);

}  // namespace larkspur::accounting
