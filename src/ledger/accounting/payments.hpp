#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "ledger/accounting/accounts.hpp"

namespace larkspur::accounting {

// All that a payment proof states.
struct Payment {
  ChunkAddress address;
  Amount price;
  AccountId payer;
  int64_t unix_time_s = 0;
  bool operator==(const Payment&) const = default;
};

struct StoredPayment : Payment {
  std::string reference;  // Of its journal entry: the batch id in hex, or "recovered".
};

using PaymentMap = std::map<ChunkAddress, StoredPayment>;

Result<PaymentMap> find_payments(Connection& connection, std::span<const ChunkAddress> addresses);

struct PaymentBatch {
  AccountId payer;
  std::string reference;
  int64_t unix_time_s = 0;
  std::vector<ChunkAddress> addresses;
  // The agreed prices. An address without one is only looked up.
  std::map<ChunkAddress, Amount> prices;
};

struct BatchOutcome {
  PaymentMap payments;  // The earlier and the new ones.
  Amount balance;
};

// Pays for the unpaid addresses that have a price, in one journal entry, or fails as
// check_spendable does.
Result<BatchOutcome> charge_batch(Connection& connection, const PaymentBatch& batch);

// Records those of `payments` that the books lack, whatever their payers' balances, and returns
// them. For payments that were proved before a restore.
Result<std::vector<Payment>> recover_payments(Connection& connection,
                                              std::span<const Payment> payments);

// Returns the payments in one of about payment_count equal ranges of the address space, which
// `random_position` selects. Every payment is thus equally likely, at a cost that is constant.
Result<std::vector<Payment>> sample_payments(Connection& connection, Position random_position);

}  // namespace larkspur::accounting
