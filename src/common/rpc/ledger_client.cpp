#include "common/rpc/ledger_client.hpp"

#include "common/core/async.hpp"
#include "common/core/backoff.hpp"
#include "common/core/hedge.hpp"
#include "common/rpc/ledger_command.hpp"

namespace larkspur {
namespace {

constexpr Duration kAttemptTimeout = 10s;
constexpr Duration kHedgeDelay = 1500ms;
constexpr Duration kMinRetryDelay = 50ms;
constexpr Duration kMaxRetryDelay = 2s;

bool is_incompatible_peer(const Error& error) {
  return error.code == ErrorCode::kUnsupportedVersion ||
         error.code == ErrorCode::kInvalidNetworkFile;
}

// `cause` is the ledger's last refusal, or the failure of the last attempt.
Error make_unavailable_error(MethodId method, const std::string& body, const Error& cause,
                             Duration timeout) {
  const bool is_change = is_ledger_change(method, body);
  Error error{ErrorCode::kLedgerUnavailable, "", cause.is_answer ? cause.retry_delay : 0s,
              cause.is_answer};
  if (!cause.is_answer) {
    error.message = fmt::format("the ledger did not answer within {:.0f} s: {}",
                                to_seconds(timeout), cause.message);
  } else if (is_change) {
    error.message = fmt::format("the ledger cannot confirm the request for now: {}", cause.message);
  } else {
    error.message =
        fmt::format("the ledger refuses the request for now: {}; try again later", cause.message);
  }
  // Any attempt, also one that was refused, may have been committed without its confirmation.
  if (is_change) error.message += "; " + describe_unknown_outcome(method, body);
  return error;
}

}  // namespace

Task<Result<std::string>> LedgerClient::call_with_retries(MethodId method, std::string body,
                                                          Duration timeout,
                                                          std::function<bool()> may_retry) {
  EventLoop& loop = environment_.loop;
  const TimePoint deadline = loop.get_time() + timeout;
  if (is_ledger_command(method, body)) body += make_command_suffix(environment_.random);
  size_t incompatible_count = 0;
  std::optional<Error> refusal;
  bool is_retry = false;
  for (Backoff backoff(kMinRetryDelay, kMaxRetryDelay);; is_retry = true) {
    const size_t attempt_index = attempt_index_;
    auto result = co_await run_with_timeout(
        loop, std::min(kAttemptTimeout, deadline - loop.get_time()),
        race(loop, call_endpoint(attempt_index, method, body, kAttemptTimeout),
             call_other_endpoints(attempt_index, method, body)));
    if (result) co_return result;
    const Error& error = result.error();
    if (error.is_answer && !is_temporary(error.code)) {
      // The ledger checks the caller before it looks for the response to an earlier attempt.
      if (is_retry && error.code == ErrorCode::kPermissionDenied && is_ledger_change(method, body))
        result.error().message +=
            "; the outcome of an earlier attempt is unknown: it may have taken effect";
      co_return result;
    }
    // One misconfigured ledger process must not fail a call that another one can answer.
    if (is_incompatible_peer(error) && ++incompatible_count >= network_.ledger_endpoints.size()) {
      co_return result;
    }
    // The deadline usually ends the last attempt, which must not hide the ledger's reason.
    if (error.is_answer) {
      refusal = error;
      incompatible_count = 0;  // A standby refuses only until it has taken over.
    } else if (loop.get_time() < deadline) {
      refusal.reset();
    }
    // Concurrent calls that fail on one endpoint advance the index once.
    attempt_index_ = std::max(attempt_index_, attempt_index + 1);
    const Duration retry_delay =
        environment_.random.add_jitter(std::max(backoff.take_delay(), error.retry_delay));
    const bool has_time = loop.get_time() + retry_delay < deadline;
    if (has_time) co_await sleep_for(loop, retry_delay);
    if (!has_time || (may_retry && !may_retry()))
      co_return std::unexpected(
          make_unavailable_error(method, body, refusal.value_or(error), timeout));
  }
}

Task<Result<std::string>> LedgerClient::call_other_endpoints(size_t attempt_index, MethodId method,
                                                             std::string body) {
  EventLoop& loop = environment_.loop;
  co_await sleep_for(loop, kHedgeDelay);
  // A concurrent call may just have connected to another endpoint.
  if (!transport_.is_connected(network_.ledger_key)) stalled_index_ = attempt_index;
  if (stalled_index_ == attempt_index) {
    // The last one is the next address of the stalled host.
    std::vector<Task<Result<Result<std::string>>>> attempts;
    for (size_t offset = 1; offset <= network_.ledger_endpoints.size(); ++offset)
      attempts.push_back(try_other_endpoint(attempt_index + offset, attempt_index, method, body));
    if (auto answer = co_await run_hedged(loop, kHedgeDelay / 2, std::move(attempts)))
      co_return *std::move(answer);
  }
  while (true) co_await sleep_for(loop, kAttemptTimeout);
}

Task<Result<Result<std::string>>> LedgerClient::try_other_endpoint(size_t attempt_index,
                                                                   size_t stalled_index,
                                                                   MethodId method,
                                                                   std::string body) {
  if (attempt_index - stalled_index == network_.ledger_endpoints.size()) {
    CO_ASSIGN_OR_RETURN(const auto endpoints, co_await resolve_host(attempt_index));
    if (endpoints.size() == 1)
      co_return make_error(ErrorCode::kNotFound, "the host has no other address");
  }
  auto result = co_await call_endpoint(attempt_index, method, std::move(body), kAttemptTimeout);
  if (!result && (!result.error().is_answer || is_temporary(result.error().code)))
    co_return std::unexpected(result.error());
  attempt_index_ = attempt_index;
  co_return Result<Result<std::string>>(std::in_place, std::move(result));
}

Task<Result<std::vector<Endpoint>>> LedgerClient::resolve_host(size_t attempt_index) {
  const std::vector<HostPort>& hosts = network_.ledger_endpoints;
  return transport_.resolve_host(hosts[attempt_index % hosts.size()]);
}

Task<Result<std::string>> LedgerClient::call_endpoint(size_t attempt_index, MethodId method,
                                                      std::string body, Duration timeout) {
  CO_ASSIGN_OR_RETURN(const auto endpoints, co_await resolve_host(attempt_index));
  const Endpoint endpoint =
      endpoints[attempt_index / network_.ledger_endpoints.size() % endpoints.size()];
  CO_ASSIGN_OR_RETURN(CallResult result,
                      co_await transport_.call({endpoint, network_.ledger_key}, method,
                                               {std::move(body), {}}, {.timeout = timeout}));
  co_return std::move(result.message.body);
}

}  // namespace larkspur
