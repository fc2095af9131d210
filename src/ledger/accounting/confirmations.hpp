#pragma once

#include "ledger/accounting/schema.hpp"

// A payment is unconfirmed until the ledger has seen a copy of its chunk. This tells a lost chunk
// from one that a cancelled upload paid for and never sent.
namespace larkspur::accounting {

struct UnconfirmedPayment {
  int64_t journal_id = 0;
  ChunkAddress address{};
};

// Returns the first `limit` ones that follow `after`, oldest first.
Result<std::vector<UnconfirmedPayment>> list_unconfirmed(Connection& connection,
                                                         const UnconfirmedPayment& after,
                                                         size_t limit);

Result<> confirm_payments(Connection& connection, std::span<const UnconfirmedPayment> payments);

}  // namespace larkspur::accounting
