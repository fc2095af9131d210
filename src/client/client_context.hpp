#pragma once

#include "client/delay_log.hpp"
#include "client/relaying_transport.hpp"
#include "client/types.hpp"
#include "rpc/ledger_client.hpp"
#include "rpc/network_context.hpp"

namespace larkspur::client {

// What the parts of one Client share. Cheap to copy.
struct ClientContext : NetworkContext {
  const ClientOptions& options;
  LedgerClient& ledger;
  DelayLog& delays;
  ClientStatistics& statistics;
  RelayingTransport& relaying_transport;  // The same object as `transport`.
};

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

}  // namespace larkspur::client
