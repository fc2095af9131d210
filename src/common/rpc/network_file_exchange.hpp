#pragma once

#include <functional>

#include "common/core/condition.hpp"
#include "common/rpc/ledger_client.hpp"
#include "common/rpc/network_context.hpp"

namespace larkspur {

// Receives a verified, newer network file. It must assign it to the object behind
// NetworkContext::network before it returns, and should store it.
using NetworkUpdateHandler = std::function<void(const NetworkConfig&)>;

// Returns ledger.forced_log.term of a verified file, or 0 if it states no `replica force`.
uint64_t get_forced_log_term(const NetworkConfig& network);

// One participant's part in the push-pull gossip of signed network files. Without a handler it
// passes its file on, but adopts none.
class NetworkFileExchange {
 public:
  NetworkFileExchange(NetworkContext context, NetworkUpdateHandler on_update)
      : context_(context), on_update_(std::move(on_update)) {}

  void serve_requests(RpcServer& server) {
    server.add_method(this, &NetworkFileExchange::answer_exchange);
  }

  // Fails as NetworkConfig::verify_update does.
  Result<> adopt_file(std::string_view text);

  // After a success, both sides have the newer of their files.
  Task<Result<>> exchange_with_node(Destination destination);
  // Asks the ledger for a newer file, or else the bootstrap nodes, which know where it has moved.
  Task<> fetch_update(LedgerClient& ledger);
  // Returns whether any participant has told this one the number of its file.
  bool has_answer() const { return has_answer_; }
  // Returns the file with the latest `replica force` that this participant has seen, if the current
  // file has replaced it without stating that force.
  const std::optional<NetworkConfig>& get_displaced_file() const { return displaced_file_; }
  // Asks only those, once `ledger_failed` is notified or the ledger has had 2 s to answer.
  Task<> ask_bootstrap_nodes(Condition& ledger_failed);

 private:
  Task<Result<>> exchange_with_host(HostPort host);
  Task<Result<wire::ExchangeNetworkFileResponse>> answer_exchange(
      const wire::ExchangeNetworkFileRequest& request, IncomingRequest& incoming);
  wire::ExchangeNetworkFileRequest make_request() const;
  // A concurrent exchange may have adopted the file since it was requested.
  Result<> adopt_if_newer(uint64_t sequence, std::string_view text);
  Result<> process_response(const wire::ExchangeNetworkFileResponse& response);
  void retain_if_displaced(NetworkConfig file);

  NetworkContext context_;
  NetworkUpdateHandler on_update_;
  bool has_answer_ = false;
  std::optional<NetworkConfig> displaced_file_;
};

}  // namespace larkspur
