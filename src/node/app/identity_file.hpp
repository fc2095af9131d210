#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/protocol/node_record.hpp"

namespace larkspur::node_app {

// The content of identity.json. The key is saved before the registration, so a node that crashes
// during it registers the same key again and uses its invitation once.
struct IdentityFile {
  NetworkId network_id;
  KeySeed seed;
  std::optional<wire::Signed> certificate;

  // Fails with kInvalidDataDirectory or kUnsupportedVersion. No message contains the seed.
  static Result<IdentityFile> from_json(std::string_view text);
  std::string to_json() const;

  // Verifies the certificate, which must be present, and that it is for this key.
  Result<NodeIdentity> to_identity(const NetworkConfig& network) const;
  // Returns the account with which the node was registered, if it was.
  std::optional<AccountId> get_payout_account() const;
};

}  // namespace larkspur::node_app
