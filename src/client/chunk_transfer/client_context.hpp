#pragma once

#include "client/chunk_transfer/retry_budget.hpp"
#include "client/chunk_transfer/types.hpp"
#include "common/rpc/ledger_client.hpp"
#include "common/rpc/network_context.hpp"

namespace larkspur::chunk_transfer {

// What the parts of one Client share. Cheap to copy.
struct ClientContext : NetworkContext {
  const ClientOptions& options;
  LedgerClient& ledger;
  DelayLog& delays;
  ClientStatistics& statistics;

  RetryBudget make_retry_budget(Duration budget) const { return {delays, random, budget}; }
};

// Sleeps for the next delay of `retry`, or fails once its budget is spent.
inline Task<Result<>> wait_before_retry(ClientContext context, RetryBudget& retry, Error error) {
  CO_ASSIGN_OR_RETURN(const Duration delay, retry.record_failure(std::move(error)));
  ++context.statistics.retry_count;
  co_await sleep_for(context.loop, delay);
  co_return {};
}

// The delay reason of an operation that waits for the ledger.
inline Error make_ledger_delay_reason() {
  return {ErrorCode::kLedgerUnavailable, "the ledger has not answered yet"};
}

// Calls the ledger within the retry budget.
template <typename Request>
Task<Result<ResponseOf<Request>>> call_ledger(ClientContext context, Request request) {
  const DelayLog::Entry delay(context.delays, make_ledger_delay_reason());
  co_return co_await context.ledger.call(std::move(request), context.options.retry_budget);
}

}  // namespace larkspur::chunk_transfer
