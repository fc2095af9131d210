#pragma once

#include <filesystem>
#include <optional>

#include "apps/client/recovery_kit.hpp"

namespace larkspur::client_app {

// The files of a client's home directory. All methods block. No method discards a secret, and after
// a crash at any point the recovery kit has every secret that the ledger may accept.
class Home {
 public:
  // An empty `directory` selects larkspur in the user's data directory.
  static Result<Home> locate(const std::filesystem::path& directory);

  // Creates the files that are missing, with `recovered_secret` or a new one, and updates the
  // network file. Returns kAlreadyExists if the home has another account or network. A rotated
  // secret of the same account replaces the home's, which stays in a file of its own.
  Result<> initialize(const NetworkConfig& network,
                      const std::optional<RecoveryKit>& recovered) const;

  // Returns a rotated secret, which is durable, also in the recovery kit, before the ledger learns
  // of it. Until it has replaced the home's secret, every call returns the same one.
  Result<Secret> prepare_next_secret() const;
  // Writes the recovery kit again, with a warning, if it lacks the home's secret. Returns
  // kAlreadyExists if it is the kit of another account.
  Result<> ensure_recovery_kit() const;
  // Fails unless `path` is outside the home, and absent or a kit whose secrets the home has.
  Result<> check_kit_copy_path(const std::filesystem::path& path) const;
  // Durably writes the current and the pending secrets to such a `path`.
  Result<> write_kit_copy(const std::filesystem::path& path) const;

  // To be called before `new_secret` replaces the home's secret, if the nodes lack the record of
  // that rotation. A restored ledger would expect the old secret, so the recovery kit keeps both.
  Result<> write_rotation_marker(const Secret& new_secret) const;
  // Makes the old secret of that rotation the home's again, and the new one its next secret.
  // Returns false if no marker names the home's secret.
  Result<bool> revert_rotation() const;

  bool has_secret() const;
  // These return kNotInitialized if the file is missing.
  Result<RecoveryKit> read_secrets() const;
  // Also has the old secret of an unreplicated rotation.
  Result<RecoveryKit> read_recovery_secrets() const;
  Result<Secret> read_secret() const;
  Result<NetworkConfig> read_network() const;

  std::filesystem::path get_recovery_kit_path() const { return directory_ / "recovery-kit.txt"; }
  std::filesystem::path get_state_path() const { return directory_ / "state.sqlite"; }
  std::filesystem::path get_network_path() const { return directory_ / "network.json"; }
  // This file exists after a rotation whose record the nodes did not store.
  std::filesystem::path get_rotation_marker_path() const {
    return directory_ / "rotation-unreplicated";
  }
  std::filesystem::path get_peer_cache_path() const { return directory_ / "peers.cache"; }

 private:
  explicit Home(std::filesystem::path directory) : directory_(std::move(directory)) {}

  std::filesystem::path get_secret_path() const { return directory_ / "secret.key"; }
  // Returns the path of a further secret, which depends on the home's `secret`.
  std::filesystem::path get_secret_path(std::string_view role, const Secret& secret) const;
  Result<> check_initialized(const std::filesystem::path& path) const;
  // Returns the secret that initialize gives the home, or nullopt for a home without any.
  Result<std::optional<Secret>> select_secret(const std::optional<RecoveryKit>& recovered) const;
  RecoveryKit collect_secrets(const Secret& secret) const;
  // Returns `kit` unchanged unless the rotation marker names its secret as the new one.
  RecoveryKit add_previous_secret(const RecoveryKit& kit) const;
  // Writes `text`, which has the secrets `kept`. Any other secret in `path` stays in a file of its
  // own, and so does a damaged content.
  Result<> replace_secret_file(const std::filesystem::path& path, const RecoveryKit& kept,
                               const std::string& text) const;

  std::filesystem::path directory_;
};

}  // namespace larkspur::client_app
