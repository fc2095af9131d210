#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/core/endpoint.hpp"
#include "common/protocol/band_mask.hpp"
#include "common/protocol/currency.hpp"
#include "common/protocol/types.hpp"

namespace larkspur {

inline constexpr int kMaxSectionDepth = 12;
inline constexpr int kMaxSlotCount = 8192;
inline constexpr int kVersion2SlotCount = 1024;  // The most that protocol version 2 allows.

// The newest and the oldest version of the wire protocol that this program speaks.
inline constexpr int kProtocolVersion = 3;
inline constexpr int kOldestProtocolVersion = 2;

enum class FailureDomain { kSubnet, kNode };

std::string_view get_failure_domain_name(FailureDomain failure_domain);

// The rules of one network. Two programs connect only if their group_size, standby_count and
// failure_domain are equal, because these decide what counts as saved and what may be deleted.
// A client uploads only if its prices equal those of the ledger. A parameter that a file omits has
// the value below, so that an older network keeps its rules.
struct NetworkParameters {
  size_t group_size = 5;
  size_t standby_count = 2;
  size_t extra_standby_count = 0;  // Further standbys, which a newer network file can change.
  size_t position_count = 16;      // The default weight of a node, in bands.
  size_t max_position_count = kVersion2PositionCount;  // The most bands that a node takes.
  int section_depth = 0;                               // A newer network file can raise it by one.
  size_t slot_count = kVersion2SlotCount;              // Per section. It never changes.
  // From this time on, nodes and the ledger refuse protocol version 2. 0 stands for never.
  int64_t protocol_3_unix_time_s = 0;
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

  static NetworkParameters make_for_new_network();

  size_t get_majority() const { return group_size / 2 + 1; }
  size_t get_copy_count() const { return group_size + standby_count + extra_standby_count; }
  // Returns whether a program of protocol version 2 would rank differently.
  bool has_version_3_ranking() const;
  // The result does not depend on `now` while has_version_3_ranking, so a wrong clock is harmless.
  int get_min_protocol_version(UnixTime now) const;

  // Applies "name=value", with a name of the network file. Call validate() after the last one.
  Result<> apply_assignment(std::string_view assignment);
  Result<> validate() const;
  // Fails with kInvalidNetworkFile if `newer` changes a permanent parameter, lowers the depth or
  // admits protocol version 2 to a network that has had another ranking.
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
  // The same for a published file of this network with any sequence number.
  Result<NetworkConfig> verify_file(std::string_view text, const SignatureScheme& scheme) const;

  bool operator==(const NetworkConfig&) const = default;
};

}  // namespace larkspur
