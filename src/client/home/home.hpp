#pragma once

#include <filesystem>
#include <optional>

#include "client/home/recovery_kit.hpp"
#include "common/sqlite/writer_lock.hpp"

namespace larkspur {

// A `key rotate` that has not reported its success.
struct Rotation {
  Secret old_secret;
  Secret new_secret;
};

// Excludes all other writers of a home's secrets and recovery kit.
using SecretLock = std::shared_ptr<const sqlite::WriterLock>;

// The files of a client's home directory. All methods block. The set of a home's secrets only
// grows, and each kit that it writes has all of them. See "Rotation" in docs/reference/formats.md.
class Home {
 public:
  // An empty `directory` selects larkspur in the user's data directory.
  static Result<Home> locate(const std::filesystem::path& directory);

  // Creates the files that are missing, adds the secrets of `recovered`, and updates the network
  // file. It keeps an intact secret.key. Returns kAlreadyExists if the home has another account or
  // network.
  Result<> initialize(const NetworkConfig& network,
                      const std::optional<RecoveryKit>& recovered) const;

  // Returns kBusy if another command has the lock.
  Result<SecretLock> lock_secrets() const;
  // Makes `secret`, which the ledger has accepted, the one that commands use.
  Result<> adopt_secret(const SecretLock& lock, const Secret& secret) const;
  // Replaces any unfinished rotation by one to a new secret, which is durable on return.
  Result<Rotation> begin_rotation(const SecretLock& lock) const;
  Result<std::optional<Rotation>> read_unfinished_rotation() const;
  // The secrets of the rotation stay in the home.
  Result<> end_rotation(const SecretLock& lock) const;

  // Gives an intact recovery kit the home's network file, if that is newer.
  Result<> update_kit_network() const;
  // Writes the recovery kit again, with a warning, if it lacks the home's secret. Returns
  // kAlreadyExists if it is the kit of another account.
  Result<> ensure_recovery_kit() const;
  // Fails unless `path` is outside the home, and absent or a kit whose secrets the home has.
  Result<> check_kit_copy_path(const std::filesystem::path& path) const;
  // Durably writes all secrets to such a `path`.
  Result<> write_kit_copy(const std::filesystem::path& path) const;

  bool has_secret() const;
  // These return kNotInitialized if the file is missing.
  Result<RecoveryKit> read_secrets() const;
  Result<Secret> read_secret() const;
  Result<NetworkConfig> read_network() const;

  const std::filesystem::path& get_directory() const { return directory_; }
  std::filesystem::path get_recovery_kit_path() const { return directory_ / "recovery-kit.txt"; }
  std::filesystem::path get_state_path() const { return directory_ / "state.sqlite"; }
  std::filesystem::path get_network_path() const { return directory_ / "network.json"; }
  std::filesystem::path get_peer_cache_path() const { return directory_ / "peers.cache"; }

 private:
  explicit Home(std::filesystem::path directory) : directory_(std::move(directory)) {}

  std::filesystem::path get_secret_path() const { return directory_ / "secret.key"; }
  std::filesystem::path get_secret_path(std::string_view role, const Secret& secret) const;
  Result<> check_initialized(const std::filesystem::path& path) const;
  // Returns the secret that initialize gives the home, or nullopt for a home without any.
  Result<std::optional<Secret>> select_secret(const std::optional<RecoveryKit>& recovered) const;
  // Returns `secret` with the other secrets of its account in any file of the home.
  Result<RecoveryKit> collect_secrets(const Secret& secret) const;
  Result<> rewrite_recovery_kit() const;
  // Gives each of `kit.other_secrets` a file of its own.
  Result<> write_other_secrets(const RecoveryKit& kit) const;
  Result<> write_recovery_kit(const SecretLock& lock, const RecoveryKit& added,
                              const NetworkConfig& network) const;
  // Adds the secrets of `added`, and makes `added.secret` the one that commands use.
  Result<> write_secrets(const SecretLock& lock, const RecoveryKit& added,
                         const NetworkConfig& network) const;

  std::filesystem::path directory_;
};

}  // namespace larkspur
