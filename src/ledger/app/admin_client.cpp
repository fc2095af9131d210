#include "ledger/app/admin_client.hpp"

#include "common/core/task_scope.hpp"
#include "common/rpc/network_file_exchange.hpp"
#include "ledger/app/ledger_directory.hpp"

namespace larkspur::ledger_app {

Result<std::unique_ptr<AdminClient>> AdminClient::create(const AdminOptions& options) {
  const LedgerDirectory directory(options.directory);
  std::unique_ptr<AdminClient> client(new AdminClient);
  NetworkConfig& network = client->network_;
  ASSIGN_OR_RETURN(network, directory.read_network());
  if (options.endpoint) network.ledger_endpoints = {*options.endpoint};
  ASSIGN_OR_RETURN(const KeyPair key_pair, directory.read_admin_key());
  ASSIGN_OR_RETURN(
      client->transport_,
      TlsTransport::create(client->loop_, {.key_pair = key_pair,
                                           .network_id = network.id,
                                           .network_parameters = network.parameters,
                                           .limits = TransportLimits::make_for_client()}));
  client->timeout_ = options.timeout;
  client->ledger_.emplace(Environment{client->loop_, client->random_, get_ed25519_scheme()},
                          *client->transport_, network);
  RETURN_IF_ERROR(client->loop_.run_task(client->update_network(!options.endpoint)));
  // The other processes answer diagnostic requests with their own view, but refuse this one. Later
  // calls start at the process that has answered it, or at any if none writes.
  if (network.ledger_endpoints.size() > 1) {
    constexpr Duration kWriterSearchTimeout = 3s;
    std::ignore = client->loop_.run_task(
        client->ledger_->call(wire::GetBeaconRequest(), kWriterSearchTimeout));
    RETURN_IF_ERROR(client->loop_.run_task(client->update_network(false)));
  }
  return client;
}

Result<> AdminClient::waive_node_poll(bool includes_witnesses, bool includes_restore) {
  wire::WaiveNodePollRequest request;
  request.set_includes_witnesses(includes_witnesses);
  request.set_includes_restore(includes_restore);
  const auto response = call(request);
  // A ledger of release 0.4.0 polls only for a payout.
  if (response || may_be_unknown_method(response.error())) return {};
  return std::unexpected(response.error());
}

Task<Error> AdminClient::wait_until_silent() {
  constexpr Duration kProbeInterval = 2s;
  wire::ExchangeNetworkFileRequest probe;
  probe.set_sequence(UINT64_MAX);
  for (TimePoint answer_time = loop_.get_time();;) {
    co_await sleep_for(loop_, kProbeInterval);
    const auto response = co_await ledger_->call_once(probe, timeout_);
    if (response || response.error().is_answer) {
      answer_time = loop_.get_time();
    } else if (loop_.get_time() - answer_time >= timeout_) {
      co_return Error{ErrorCode::kLedgerUnavailable,
                      fmt::format("the ledger has not answered for {:.0f} s: {}",
                                  to_seconds(timeout_), response.error().message)};
    }
  }
}

Task<Result<>> AdminClient::update_network(bool follows_move) {
  const Environment environment{loop_, random_, get_ed25519_scheme()};
  RecordVerifier records(StatementCodec(environment.signatures, network_), network_.parameters, 1);
  NetworkFileExchange files(
      {environment, network_, *transport_, records}, [&](NetworkConfig update) {
        // The old endpoints may be the only ones that this machine reaches.
        std::ranges::copy(network_.ledger_endpoints, std::back_inserter(update.ledger_endpoints));
        network_ = std::move(update);
      });
  Condition ledger_failed(loop_);
  TaskScope fallback(loop_);
  if (follows_move) fallback.spawn(files.ask_bootstrap_nodes(ledger_failed));

  wire::ExchangeNetworkFileRequest request;
  request.set_sequence(network_.sequence);
  CO_ASSIGN_OR_RETURN(const auto response, co_await ledger_->call(request, timeout_));
  if (response.sequence() > network_.sequence) {
    CO_ASSIGN_OR_RETURN(NetworkConfig update,
                        network_.verify_update(response.file(), get_ed25519_scheme()));
    // The endpoint that has just answered stays in use.
    update.ledger_endpoints = network_.ledger_endpoints;
    network_ = std::move(update);
  }
  co_return {};
}

}  // namespace larkspur::ledger_app
