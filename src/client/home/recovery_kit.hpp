#pragma once

#include <vector>

#include "client/home/secret.hpp"
#include "common/protocol/network_config.hpp"

namespace larkspur {

// The secrets of a recovery kit, or of the output of `key export`.
struct RecoveryKit {
  Secret secret;
  // Earlier ones, and those of unfinished rotations. The ledger may accept any instead of `secret`.
  std::vector<Secret> other_secrets{};

  // The path "-" is standard input.
  static Result<RecoveryKit> from_file(const std::filesystem::path& path);
  std::string to_text(const NetworkConfig& network) const;
  bool contains_secret(const Secret& other) const;
  // Returns `secret`, followed by `other_secrets`.
  std::vector<Secret> list_secrets() const;
  // Has no effect if `other` is of another account. Sorts `other_secrets` by descending generation.
  void add_secrets(const RecoveryKit& other);
};

// Returns the network file in a recovery kit.
Result<NetworkConfig> read_recovery_kit_network(const std::filesystem::path& path);

}  // namespace larkspur
