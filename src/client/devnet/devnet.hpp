#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "client/devnet/process.hpp"
#include "common/core/bytes.hpp"
#include "common/core/endpoint.hpp"
#include "common/core/file.hpp"

namespace larkspur::devnet {

inline constexpr int64_t kMinNodeCount = 3;
inline constexpr int64_t kMaxNodeCount = 2000;
inline constexpr int64_t kMaxStandbyCount = 4;
inline constexpr int64_t kDefaultBalance = 1'000'000'000;

// A ledger and nodes on this machine, each with its own loopback address and subdirectory.
class Devnet {
 public:
  // Creates the network in `directory` unless it exists. `assignments` are NAME=VALUE network
  // parameters; those of an existing network must not change. It then has at least
  // `standby_count` standby ledgers.
  static Result<Devnet> open_or_create(const std::filesystem::path& directory,
                                       const std::vector<std::string>& assignments,
                                       size_t standby_count);
  static Result<Devnet> open(const std::filesystem::path& directory);

  size_t get_node_count() const { return node_capacities_.size(); }
  std::filesystem::path get_client_home() const { return directory_ / "client"; }

  // Starts the ledgers and every node that is down, with new nodes of `capacity_bytes` up to
  // `node_count`, and returns when all nodes are active.
  Result<> start_processes(size_t node_count, uint64_t capacity_bytes, Duration timeout);
  // Starts `added_count` new nodes and returns when they are active. Nodes that are down stay down.
  Result<> add_nodes(size_t added_count, uint64_t capacity_bytes, Duration timeout);
  Result<> stop_processes() const;
  // Initializes `home` unless it is a client of this network, and deposits `balance` once.
  // Returns the account.
  Result<std::string> create_client(const std::filesystem::path& home, int64_t balance) const;
  Json get_status() const;

 private:
  explicit Devnet(std::filesystem::path directory) : directory_(std::move(directory)) {}

  Result<> initialize_ledger(const std::vector<std::string>& assignments);
  Result<> check_parameters(const std::vector<std::string>& assignments) const;
  Result<> save_settings() const;
  Result<Json> run_ledger_command(CommandLine arguments) const;
  // Index 0 is the first ledger, and the others are the standbys.
  Result<> start_ledger(size_t index, size_t node_count) const;
  Result<> add_standbys(Duration timeout) const;
  Json get_ledger_status(size_t index) const;
  CommandLine list_endpoint_arguments() const;
  Result<> start_node(size_t index, const std::string& invitation_token,
                      const std::string& payout_account) const;
  Result<> start_nodes(size_t first_index, size_t node_count, uint64_t capacity_bytes,
                       Duration timeout);
  Result<> wait_until_active(size_t first_index, Duration timeout) const;
  size_t count_staying_nodes(size_t first_index, size_t max_count) const;
  Json get_node_status(size_t index) const;

  Endpoint get_endpoint(uint32_t host_number) const;
  Endpoint get_ledger_endpoint(size_t index) const;
  Endpoint get_node_endpoint(size_t index) const;
  Endpoint get_status_endpoint(size_t index) const;
  std::filesystem::path get_ledger_directory(size_t index = 0) const;
  std::filesystem::path get_network_file() const { return directory_ / "network.json"; }
  std::filesystem::path get_node_directory(size_t index) const;

  std::filesystem::path directory_;
  // The addresses are 127.<subnet>.x.y. A random subnet and port keep networks on one machine
  // apart.
  uint32_t subnet_ = 0;
  uint16_t port_ = 0;
  size_t standby_count_ = 0;
  std::vector<uint64_t> node_capacities_;
};

}  // namespace larkspur::devnet
