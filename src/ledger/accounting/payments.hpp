#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "ledger/accounting/accounts.hpp"
#include "ledger/accounting/confirmations.hpp"
#include "ledger/accounting/team_access.hpp"

namespace larkspur::accounting {

// Identifies one content across its variants. Only its owner and the ledger know it.
using PaymentTag = Bytes32<struct PaymentTagTag>;

// All that a payment proof states.
struct Payment {
  ChunkAddress address{};
  Amount price;
  AccountId payer{};
  int64_t unix_time_s = 0;
  std::optional<PaymentTag> tag{};             // The one that is bound to `address`.
  std::optional<ChunkAddress> base_address{};  // Of variant 0; only with `tag`.
  bool operator==(const Payment&) const = default;
};

struct StoredPayment : Payment {
  std::string reference;  // Of its journal entry: "recovered", or starts with the batch id.
  // Its journal id, kUndeterminedJournalId or kReportedJournalId until it is confirmed, and from
  // then on 0.
  int64_t unconfirmed_journal_id = 0;

  bool is_known_as_sent() const;
};

using PaymentMap = std::map<ChunkAddress, StoredPayment>;

Result<PaymentMap> find_payments(Connection& connection, std::span<const ChunkAddress> addresses);

// One wire::ChunkPayment.
struct PaymentOrder {
  ChunkAddress address;
  std::optional<Amount> price{};  // The agreed price. Without one, the content is only looked up.
  std::optional<PaymentTag> tag{};
  std::optional<ChunkAddress> base_address{};
  size_t label_index = 0;  // Into PaymentBatch::labels.
};

struct PaymentBatch {
  AccountId payer;
  std::string reference;
  int64_t unix_time_s = 0;
  std::vector<PaymentOrder> orders;
  std::vector<std::string> labels{""};
  std::optional<Credential> member{};                // If `payer` is a team.
  std::vector<UnconfirmedPayment> saved_payments{};  // Are confirmed even if the batch is refused.
};

// For each order, the payment for its content, which may be that of another variant.
using ContentPayments = std::vector<std::optional<StoredPayment>>;

Result<ContentPayments> find_content_payments(Connection& connection,
                                              std::span<const PaymentOrder> orders);

struct BatchOutcome {
  ContentPayments payments;  // The earlier and the new ones.
  Amount balance;
};

// For each batch in turn, pays for the unpaid contents that have a price, in one journal entry for
// each label, or refuses the batch as check_spendable and charge_budget do. All payments get the
// time of the last batch.
Result<std::vector<Result<BatchOutcome>>> charge_batches(Connection& connection,
                                                         std::span<const PaymentBatch> batches);

// Records those of `payments` that the ledger tables lack, whatever their payers' balances, and
// returns them. For payments that were proved before a restore. It refunds one whose payer has also
// paid for another variant of its content, and both addresses stay paid.
Result<std::vector<Payment>> recover_payments(Connection& connection,
                                              std::span<const Payment> payments);

Result<int64_t> count_payments(Connection& connection);
// Returns the first `limit` payments in `range` whose address exceeds `after_address`.
Result<std::vector<StoredPayment>> list_payments(Connection& connection, AddressRange range,
                                                 const std::string& after_address, size_t limit);

// Returns the payments in one of about payment_count equal ranges of the address space, which
// `random_position` selects. Every payment is thus equally likely, at a cost that is constant.
Result<std::vector<StoredPayment>> sample_payments(Connection& connection,
                                                   Position random_position);

}  // namespace larkspur::accounting
