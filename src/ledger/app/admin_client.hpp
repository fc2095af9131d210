#pragma once

#include <memory>
#include <vector>

#include "common/core/async.hpp"
#include "common/rpc/admin_rpc.hpp"
#include "common/rpc/ledger_client.hpp"
#include "common/rpc/ledger_command.hpp"
#include "common/transport/tls_transport.hpp"
#include "ledger/app/admin_options.hpp"

namespace larkspur::ledger_app {

// An earlier ledger refuses an unknown method to each key but the administrator's.
inline bool may_be_unknown_method(const Error& error) {
  return error.code == ErrorCode::kUnsupportedVersion || error.code == ErrorCode::kPermissionDenied;
}

// Blocking requests to the running ledger, under the administrator's key.
class AdminClient {
 public:
  static Result<std::unique_ptr<AdminClient>> create(const AdminOptions& options);

  // Returns the ledger's current network file, which may be newer than the one in the directory.
  const NetworkConfig& get_network() const { return network_; }
  const Currency& get_currency() const { return network_.parameters.currency; }

  template <typename Request>
  Result<ResponseOf<Request>> call(const Request& request) {
    return loop_.run_task(ledger_->call(request, timeout_));
  }

  // For a request that reads all ledger tables or all nodes, and may take hours. It fails
  // once the ledger has answered no other request for the timeout.
  template <typename Request>
  Result<ResponseOf<Request>> call_long_running(const Request& request) {
    return loop_.run_task(call_while_responsive(request));
  }

  // Sends long-running requests concurrently.
  template <typename Request>
  std::vector<Result<ResponseOf<Request>>> call_concurrently(const std::vector<Request>& requests) {
    std::vector<Task<Result<ResponseOf<Request>>>> calls;
    calls.reserve(requests.size());
    for (const Request& request : requests) calls.push_back(call_while_responsive(request));
    return loop_.run_task(gather(loop_, std::move(calls)));
  }

  // For --ignore-absent-nodes.
  Result<> waive_node_poll(bool includes_witnesses = false, bool includes_restore = false);

  // Returns the items of all pages. `advance(request, last_item)` selects the next page.
  template <typename Request, typename Advance,
            typename Item = std::remove_cvref_t<decltype(ResponseOf<Request>().items(0))>>
  Result<std::vector<Item>> list_items(Request request, Advance advance) {
    std::vector<Item> items;
    while (true) {
      ASSIGN_OR_RETURN(const auto page, call(request));
      if (page.items().empty()) return items;
      items.insert(items.end(), page.items().begin(), page.items().end());
      advance(request, items.back());
    }
  }

  Result<std::vector<wire::AccountSummary>> list_accounts(bool is_optional = false) {
    wire::ListAccountsRequest first_page;
    first_page.set_is_optional(is_optional);
    return list_items(first_page, [](auto& request, const auto& item) {
      request.set_after_account(item.account());
    });
  }

 private:
  AdminClient() = default;

  template <typename Request>
  Task<Result<ResponseOf<Request>>> call_while_responsive(Request request) {
    constexpr MethodId kMethod = Rpc<Request>::kMethod;
    const std::string body = request.SerializeAsString();
    const bool is_command = is_ledger_command(kMethod, body);
    if (is_command) request.MergeFromString(make_command_suffix(random_));
    auto result = co_await race(loop_, ledger_->call_once(request, 24h),
                                fail_once_silent<ResponseOf<Request>>());
    if (!result && is_command && (!result.error().is_answer || is_temporary(result.error().code)))
      result.error().message += "; " + describe_unknown_outcome(kMethod, body);
    co_return result;
  }
  template <typename Response>
  Task<Result<Response>> fail_once_silent() {
    co_return std::unexpected(co_await wait_until_silent());
  }
  // Probes the process that serves the long-running requests.
  Task<Error> wait_until_silent();
  // Fetches the ledger's network file. With `follows_move`, the bootstrap nodes name its endpoints
  // if it does not answer.
  Task<Result<>> update_network(bool follows_move);

  AsioLoop loop_;
  SystemRandom random_;
  NetworkConfig network_;
  Duration timeout_{};
  std::unique_ptr<TlsTransport> transport_;
  std::optional<LedgerClient> ledger_;
};

// Connects and sends one request.
template <typename Request>
Result<ResponseOf<Request>> call_ledger(const AdminOptions& options, const Request& request) {
  ASSIGN_OR_RETURN(const auto client, AdminClient::create(options));
  return client->call(request);
}

}  // namespace larkspur::ledger_app
