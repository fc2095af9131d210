#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "core/endpoint.hpp"
#include "protocol/currency.hpp"
#include "protocol/types.hpp"

namespace larkspur {

inline constexpr int kMaxPositionCount = 64;
inline constexpr int kMaxSectionDepth = 12;
inline constexpr int kMaxSlotCount = 1024;

enum class FailureDomain { kSubnet, kNode };

std::string_view get_failure_domain_name(FailureDomain failure_domain);

// The rules of one network. Two programs connect only if their group_size, standby_count and
// failure_domain are equal, because these decide what counts as saved and what may be deleted.
// A client uploads only if its prices equal those of the ledger.
struct NetworkParameters {
  size_t group_size = 5;
  size_t standby_count = 2;
  size_t position_count = 16;         // The default weight of a node, in bands.
  int section_depth = 0;              // A newer network file can raise it by one.
  size_t slot_count = kMaxSlotCount;  // Per section. It never changes.
  // kNode marks a test network, which also keys no limit by IP address.
  FailureDomain failure_domain = FailureDomain::kSubnet;
  Amount price_floor{100};
  Amount price_ceiling{1000};
  Duration epoch_duration = 24h;
  Duration standby_refill_delay = 1h;
  bool allows_relayed_nodes = true;  // Whether a node behind NAT joins through relays.
  Currency currency{};
  // The most nodes, and bands of all of them, that register for one payout account. 0 selects the
  // ledger's default.
  int64_t account_node_limit = 0;
  int64_t account_position_limit = 0;

  size_t get_majority() const { return group_size / 2 + 1; }
  size_t get_copy_count() const { return group_size + standby_count; }

  // Applies "name=value", with a name of the network file. Call validate() after the last one.
  Result<> apply_assignment(std::string_view assignment);
  Result<> validate() const;
  // Fails with kInvalidNetworkFile if `newer` changes a permanent parameter or lowers the depth.
  Result<> check_successor(const NetworkParameters& newer) const;
  bool operator==(const NetworkParameters&) const = default;
};

// The content of a network file.
struct NetworkConfig {
  NetworkId id;
  PublicKey ledger_key;
  std::vector<HostPort> ledger_endpoints;
  std::vector<HostPort> bootstrap_endpoints;
  NetworkParameters parameters;
  // A file that the ledger has published has a sequence number from 1, and its signed text. That
  // text is passed on unchanged, with any parameter that this release does not know.
  uint64_t sequence = 0;
  std::string signed_json{};

  // Both return kInvalidNetworkFile, or kUnsupportedVersion for a newer format. A published file
  // must have the signature of the ledger key that it names.
  static Result<NetworkConfig> from_json(std::string_view text,
                                         const SignatureScheme& scheme = get_ed25519_scheme());
  static Result<NetworkConfig> from_file(const std::filesystem::path& path);
  std::string to_json() const;

  // Returns the text of this content as the file with the next sequence number.
  std::string sign_successor(const SignatureScheme& scheme, const KeyPair& ledger_key_pair) const;
  // Fails with kInvalidNetworkFile unless `other` is a newer file of this network and ledger key.
  Result<> check_update(const NetworkConfig& other) const;
  // Parses `text` from an untrusted peer. Fails as check_update does, or if it is too large.
  Result<NetworkConfig> verify_update(std::string_view text, const SignatureScheme& scheme) const;

  bool operator==(const NetworkConfig&) const = default;
};

}  // namespace larkspur
