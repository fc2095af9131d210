#include "ledger/accounting/payment_queries.hpp"

namespace larkspur::accounting {

Result<std::vector<Result<PayerState>>> find_payers(Connection& connection,
                                                    std::span<const Credential> credentials) {
  std::vector<Result<PayerState>> payers;
  sql::Row names;
  ASSIGN_OR_RETURN(const auto actors, resolve_actors(connection, credentials));
  for (const Result<Actor>& actor : actors) {
    if (actor) names.emplace_back(actor->account.to_text());
    payers.push_back(actor ? Result<PayerState>(PayerState{*actor})
                           : std::unexpected(actor.error()));
  }
  ASSIGN_OR_RETURN(AccountMap accounts, find_accounts(connection, names));
  for (Result<PayerState>& payer : payers) {
    if (payer) payer->account = accounts[payer->actor.account.to_text()];
  }
  return payers;
}

Result<std::vector<BatchHistory>> find_batch_histories(Connection& connection,
                                                       std::span<const HistoryQuery> queries) {
  std::vector<PaymentOrder> orders;
  std::vector<SavedChunkReport> reports;
  for (const HistoryQuery& query : queries) {
    std::ranges::copy(query.orders, std::back_inserter(orders));
    reports.push_back(query.report);
  }
  ASSIGN_OR_RETURN(const ContentPayments payments, find_content_payments(connection, orders));
  ASSIGN_OR_RETURN(auto saved_payments, find_unconfirmed_payments(connection, reports));
  std::vector<BatchHistory> histories;
  for (auto first = payments.begin(); const HistoryQuery& query : queries) {
    const auto last = first + std::ssize(query.orders);
    histories.push_back({{first, last}, std::move(saved_payments[histories.size()])});
    first = last;
  }
  return histories;
}

}  // namespace larkspur::accounting
