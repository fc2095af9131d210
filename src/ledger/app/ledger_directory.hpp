#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "common/core/file.hpp"
#include "common/protocol/network_config.hpp"

namespace larkspur::ledger_app {

inline constexpr size_t kMaxPeerCacheSize = 64 * kMiB;

// The files of a ledger besides its ledger tables: network.json, ledger.key, admin.key, admin.pub,
// database.url, peers.cache and bank-profiles.json.
// A ledger host needs no admin.key, and an administrator's machine no ledger.key.
class LedgerDirectory {
 public:
  explicit LedgerDirectory(std::filesystem::path path) : path_(std::move(path)) {}

  // Refuses root in another user's directory, because that user could not read the new files.
  Result<> check_owner() const;

  // Generates the keys and the id of `network`. Never overwrites a network.
  Result<NetworkConfig> create_network(NetworkConfig network) const;
  // Copies the network file and the keys. `destination` may already hold the same ones.
  Result<> copy_network(const LedgerDirectory& destination,
                        Overwrite overwrite = Overwrite::kNo) const;
  // Gives `destination` the network file and an admin.key of its own, which it returns. Without
  // `overwrite`, it keeps an existing key.
  Result<KeyPair> export_admin_access(const LedgerDirectory& destination,
                                      Overwrite overwrite) const;

  std::filesystem::path get_network_file() const { return path_ / "network.json"; }
  std::filesystem::path get_peer_cache_file() const { return path_ / "peers.cache"; }
  std::filesystem::path get_bank_profile_file() const { return path_ / "bank-profiles.json"; }
  // Only a backup has these files. An update removes the first from a large one.
  std::filesystem::path get_checksum_file() const { return path_ / "database.checksum"; }
  std::filesystem::path get_key_checksum_file() const { return path_ / "admin.checksum"; }
  const std::filesystem::path& get_path() const { return path_; }
  // Fails if one of the keys or the bank profiles exists and cannot be used.
  Result<> verify_files(const NetworkConfig& network) const;
  // Returns the names of the administrator's keys that differ slightly from those in `original`.
  std::vector<std::string> list_decayed_keys(const LedgerDirectory& original) const;
  // Renames the file to NAME.damaged.
  Result<> set_aside_file(const std::string& name) const;
  Result<NetworkConfig> read_network() const;
  Result<> write_network(const NetworkConfig& network) const;
  Result<KeyPair> read_ledger_key(const NetworkConfig& network) const;
  Result<KeyPair> read_admin_key() const;
  Result<PublicKey> read_admin_public_key() const;

  // Returns `url` unless it is empty, else the recorded one, else that of ledger.sqlite.
  Result<std::string> resolve_database_url(const std::string& url) const;
  // Once a database is recorded, no empty one may be served: its ledger tables would charge again.
  bool has_recorded_database() const;
  Result<> record_database_url(const std::string& url) const;

 private:
  Result<> copy_network_file(const LedgerDirectory& destination, Overwrite overwrite) const;

  std::filesystem::path path_;
};

}  // namespace larkspur::ledger_app
