#pragma once

#include "common/core/environment.hpp"
#include "common/protocol/network_config.hpp"
#include "common/rpc/ledger_rpc.hpp"

namespace larkspur {

// Calls the ledger as the key of `transport`, failing over between its endpoints. Every ledger
// request is idempotent, so repeating one is safe.
class LedgerClient {
 public:
  LedgerClient(Environment environment, Transport& transport, const NetworkConfig& network)
      : environment_(environment), transport_(transport), network_(network) {}

  // Each later call of a request that has the field `team` concerns that account.
  void set_team(const AccountId& team) { team_ = team.key.to_bytes(); }

  // Repeats the request after temporary errors, and returns kLedgerUnavailable after `timeout`.
  // That error has `is_answer` set if the ledger has refused the request. It also comes in
  // place of a repetition for which `may_retry` is false.
  template <typename Request>
  Task<Result<ResponseOf<Request>>> call(Request request, Duration timeout,
                                         std::function<bool()> may_retry = {}) {
    if constexpr (requires { request.team(); }) {
      if (!team_.empty()) request.set_team(team_);
    }
    CO_ASSIGN_OR_RETURN(
        const std::string body,
        co_await call_with_retries(Rpc<Request>::kMethod, request.SerializeAsString(), timeout,
                                   std::move(may_retry)));
    co_return parse_message<ResponseOf<Request>>(body);
  }

  // Sends the request once, to the endpoint that answered last. For a request that takes long.
  template <typename Request>
  Task<Result<ResponseOf<Request>>> call_once(Request request, Duration timeout) {
    CO_ASSIGN_OR_RETURN(const std::string body,
                        co_await call_endpoint(attempt_index_, Rpc<Request>::kMethod,
                                               request.SerializeAsString(), timeout));
    co_return parse_message<ResponseOf<Request>>(body);
  }

 private:
  Task<Result<std::string>> call_with_retries(MethodId method, std::string body, Duration timeout,
                                              std::function<bool()> may_retry);
  // Calls the addresses behind `attempt_index` if its dial stalls. Returns only an answer.
  Task<Result<std::string>> call_other_endpoints(size_t attempt_index, MethodId method,
                                                 std::string body);
  // Fails unless the endpoint differs from that of `stalled_index`, and answers.
  Task<Result<Result<std::string>>> try_other_endpoint(size_t attempt_index, size_t stalled_index,
                                                       MethodId method, std::string body);
  Task<Result<std::vector<Endpoint>>> resolve_host(size_t attempt_index);
  Task<Result<std::string>> call_endpoint(size_t attempt_index, MethodId method, std::string body,
                                          Duration timeout);

  Environment environment_;
  Transport& transport_;
  const NetworkConfig& network_;
  std::string team_;
  // Selects the endpoint and its address. It is kept, so later calls start where one succeeded.
  size_t attempt_index_ = 0;
  std::optional<size_t> stalled_index_;
};

}  // namespace larkspur
