#pragma once

#include <filesystem>
#include <optional>

#include "apps/client/secret.hpp"
#include "protocol/network_config.hpp"

namespace larkspur::client_app {

// Returns the network file at the end of a recovery kit.
Result<NetworkConfig> read_recovery_kit_network(const std::filesystem::path& path);

// The files of a client's home directory. All methods block.
class Home {
 public:
  // An empty `directory` selects larkspur in the user's data directory.
  static Result<Home> locate(const std::filesystem::path& directory);

  // Creates the files that are missing, with `recovered_secret` or a new one, and updates the
  // network file. Returns kAlreadyExists if the home has another account or network. A rotated
  // secret of the same account replaces the home's, which stays in a file of its own.
  Result<> initialize(const NetworkConfig& network, std::optional<Secret> recovered_secret) const;

  // Returns a rotated secret, which is durable before the ledger learns of it. Until it has
  // replaced the home's secret, every call returns the same one.
  Result<Secret> prepare_next_secret() const;

  bool has_secret() const;
  // Both return kNotInitialized if the file is missing.
  Result<Secret> read_secret() const;
  Result<NetworkConfig> read_network() const;

  std::filesystem::path get_recovery_kit_path() const { return directory_ / "recovery-kit.txt"; }
  std::filesystem::path get_state_path() const { return directory_ / "state.sqlite"; }
  std::filesystem::path get_network_path() const { return directory_ / "network.json"; }
  std::filesystem::path get_peer_cache_path() const { return directory_ / "peers.cache"; }

 private:
  explicit Home(std::filesystem::path directory) : directory_(std::move(directory)) {}

  std::filesystem::path get_secret_path() const { return directory_ / "secret.key"; }
  // Returns the path of a further secret, which depends on the home's `secret`.
  std::filesystem::path get_secret_path(std::string_view role, const Secret& secret) const;
  Result<> check_initialized(const std::filesystem::path& path) const;
  Result<Secret> ensure_secret(std::optional<Secret> recovered_secret) const;

  std::filesystem::path directory_;
};

}  // namespace larkspur::client_app
