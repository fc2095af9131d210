#pragma once

#include "ledger/accounting/payments.hpp"

// What a group of payment requests reads before charge_batches. Each function returns one element
// for each request.
namespace larkspur::accounting {

struct PayerState {
  Actor actor;
  Account account{};  // That of `actor.account`.
};

// An element has the error of resolve_actor.
Result<std::vector<Result<PayerState>>> find_payers(Connection& connection,
                                                    std::span<const Credential> credentials);

struct HistoryQuery {
  std::vector<PaymentOrder> orders;
  SavedChunkReport report;
};

struct BatchHistory {
  ContentPayments payments;
  std::vector<UnconfirmedPayment> saved_payments;
};

Result<std::vector<BatchHistory>> find_batch_histories(Connection& connection,
                                                       std::span<const HistoryQuery> queries);

}  // namespace larkspur::accounting
