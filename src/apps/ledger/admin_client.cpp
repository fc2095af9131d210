#include "apps/ledger/admin_client.hpp"

#include "apps/ledger/ledger_directory.hpp"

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
  wire::ExchangeNetworkFileRequest request;
  request.set_sequence(network.sequence);
  ASSIGN_OR_RETURN(const auto response, client->call(request));
  if (!response.file().empty()) {
    ASSIGN_OR_RETURN(NetworkConfig update,
                     network.verify_update(response.file(), get_ed25519_scheme()));
    // The endpoint that has just answered stays in use.
    update.ledger_endpoints = network.ledger_endpoints;
    network = std::move(update);
  }
  return client;
}

}  // namespace larkspur::ledger_app
