#pragma once

#include <memory>

#include "common/core/environment.hpp"
#include "common/rpc/ledger_client.hpp"
#include "common/transport/tls_transport.hpp"
#include "node/app/data_directory.hpp"
#include "node/app/earnings_cache.hpp"
#include "node/app/network_store.hpp"
#include "node/app/settings.hpp"
#include "node/storage/file_state_store.hpp"

namespace larkspur::node_app {

enum class LinkDirection { kUp, kDown };

// What a node has before it is registered: its network file, its locked data directory and a
// listening transport. Opening it finds configuration errors before the invitation is used.
class NodeHost {
 public:
  // `config` must outlive the result.
  static Result<std::unique_ptr<NodeHost>> open(AsioLoop& loop, const NodeConfig& config);
  NodeHost(AsioLoop& loop, const NodeConfig& config, NetworkConfig network, DataDirectory directory,
           std::unique_ptr<TlsTransport> transport);

  // Refuses state of a newer format, and applies the stored network file.
  Task<Result<>> load_state();
  // Adopts a newer network file of the ledger or the bootstrap nodes, if one of them answers.
  Task<> fetch_network_update();
  // Returns the node's identity. Only an unregistered node calls the ledger, and fails with
  // kLedgerUnavailable if that does not answer within 30 s. `is_implicit` is false for `init`.
  Task<Result<NodeIdentity>> ensure_registered(bool is_implicit);
  // Fails if the registered node is revoked, or the payout_account setting is not its account.
  Task<Result<>> check_registration();
  // `reachable_duration` is the time for which the node has been reachable without interruption.
  Task<Result<Earnings>> fetch_earnings(Duration reachable_duration = {});
  Task<Result<>> report_departure(bool has_returned);

  // Measures and saves the rate of each link, unless it is known or has no effect on the node's
  // positions. It always replaces an unreadable measurement.
  Task<> ensure_links_known();
  // Returns the setting uplink or downlink, or else the saved measurement.
  Result<std::optional<uint64_t>> find_link_rate(LinkDirection direction) const;
  Result<uint64_t> get_disk_size() const;

  Environment get_environment() { return {loop_, random_, get_ed25519_scheme()}; }
  NetworkConfig& get_network() { return network_; }
  const storage::PinnedDirectory& get_directory() const { return directory_.get_directory(); }
  StateStore& get_state() { return state_; }
  NetworkStore& get_network_store() { return network_store_; }
  TlsTransport& get_transport() { return *transport_; }

 private:
  Task<> ensure_link_known(LinkDirection direction);
  Task<Result<>> transfer_padding(Endpoint ledger_endpoint, LinkDirection direction,
                                  size_t byte_count);

  AsioLoop& loop_;
  const NodeConfig& config_;
  SystemRandom random_;
  NetworkConfig network_;
  DataDirectory directory_;
  std::unique_ptr<TlsTransport> transport_;
  LedgerClient ledger_;
  FileStateStore state_{loop_, get_directory(), kStateDirectoryName};
  NetworkStore network_store_{loop_, state_, network_};
};

}  // namespace larkspur::node_app
