#pragma once

#include <memory>

#include "apps/node/data_directory.hpp"
#include "apps/node/earnings_cache.hpp"
#include "apps/node/settings.hpp"
#include "core/environment.hpp"
#include "rpc/ledger_client.hpp"
#include "transport/tls_transport.hpp"

namespace larkspur::node_app {

// What a node has before it is registered: its network file, its locked data directory and a
// listening transport. Opening it finds configuration errors before the invitation is used.
class NodeHost {
 public:
  // `config` must outlive the result.
  static Result<std::unique_ptr<NodeHost>> open(AsioLoop& loop, const NodeConfig& config);
  NodeHost(AsioLoop& loop, const NodeConfig& config, NetworkConfig network, DataDirectory directory,
           std::unique_ptr<TlsTransport> transport);

  // Returns the node's identity. Only an unregistered node calls the ledger, and fails with
  // kLedgerUnavailable if that does not answer within 30 s.
  Task<Result<NodeIdentity>> ensure_registered();
  // Fails if the payout_account setting is not the account of the registered node.
  Task<Result<>> check_payout_account();
  Task<Result<Earnings>> fetch_earnings();

  // Measures and saves the uplink, unless it is known or has no effect on the node's positions.
  Task<> ensure_uplink_known();
  // Returns the uplink setting, or else the saved measurement.
  std::optional<uint64_t> find_uplink() const;

  Environment get_environment() { return {loop_, random_, get_ed25519_scheme()}; }
  NetworkConfig& get_network() { return network_; }
  const storage::PinnedDirectory& get_directory() const { return directory_.get_directory(); }
  TlsTransport& get_transport() { return *transport_; }

 private:
  Task<Result<>> send_padding(Endpoint ledger_endpoint, size_t byte_count);

  AsioLoop& loop_;
  const NodeConfig& config_;
  SystemRandom random_;
  NetworkConfig network_;
  DataDirectory directory_;
  std::unique_ptr<TlsTransport> transport_;
  LedgerClient ledger_;
};

}  // namespace larkspur::node_app
