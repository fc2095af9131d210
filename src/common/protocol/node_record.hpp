#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <unordered_map>
#include <vector>

#include "common/core/endpoint.hpp"
#include "common/core/hash.hpp"
#include "common/protocol/band_mask.hpp"
#include "common/protocol/relay_route.hpp"
#include "common/protocol/signing.hpp"
#include "common/protocol/types.hpp"

namespace larkspur {

// The values equal those of wire::NodeState.
enum class NodeState { kProbing, kUnreachable, kSyncing, kActive, kLeaving };

std::string_view get_state_name(NodeState state);

NodeId compute_node_id(const PublicKey& key, std::string_view salt);

// The content of a verified wire::Certificate.
struct NodeCertificate {
  NodeId id;
  PublicKey key;
  AccountId payout_account;
  uint32_t position_limit = 0;
};

Result<NodeCertificate> verify_certificate(const StatementCodec& codec,
                                           const wire::Signed& envelope);

// What a node needs to act as itself.
struct NodeIdentity {
  NodeId id;
  KeyPair key_pair;
  uint32_t position_limit = 0;
  wire::Signed certificate;
};

// The positions that a node takes: bit i of a mask stands for band i of its BandLayout.
struct Bands {
  BandMask active_mask = 0;
  BandMask syncing_mask = 0;
  BandMask parent_mask = 0;  // During a split: the bands that are active at section_depth - 1.
  int section_depth = 0;
  bool operator==(const Bands&) const = default;
};

// Both are for a message with the mask fields of wire::NodeRecord. The caller checks the depth.
template <typename Message>
Result<Bands> decode_bands(const Message& message) {
  Bands bands{.section_depth = static_cast<int>(message.section_depth())};
  ASSIGN_OR_RETURN(bands.active_mask,
                   BandMask::decode(message.active_mask(), message.high_active_mask()));
  ASSIGN_OR_RETURN(bands.syncing_mask,
                   BandMask::decode(message.syncing_mask(), message.high_syncing_mask()));
  ASSIGN_OR_RETURN(bands.parent_mask,
                   BandMask::decode(message.parent_mask(), message.high_parent_mask()));
  return bands;
}

template <typename Message>
void encode_bands(const Bands& bands, Message& message) {
  message.set_active_mask(bands.active_mask.get_low_word());
  message.set_high_active_mask(bands.active_mask.encode_high_bytes());
  message.set_syncing_mask(bands.syncing_mask.get_low_word());
  message.set_high_syncing_mask(bands.syncing_mask.encode_high_bytes());
  message.set_parent_mask(bands.parent_mask.get_low_word());
  message.set_high_parent_mask(bands.parent_mask.encode_high_bytes());
  message.set_section_depth(bands.section_depth);
}

// The part of a record that its node chooses.
struct NodeAnnouncement {
  Endpoint endpoint;
  NodeState state = NodeState::kProbing;
  BandMask active_mask = 0;
  BandMask syncing_mask = 0;
  uint64_t sequence = 0;
  BandMask parent_mask = 0;
  int section_depth = 0;
  RelayRoute route{};  // With relays, `endpoint` only names the node's public address.

  bool is_relayed() const { return !route.relays.empty(); }
  Bands get_bands() const { return {active_mask, syncing_mask, parent_mask, section_depth}; }
  void set_bands(const Bands& bands);
  bool has_active_positions() const { return (active_mask | parent_mask) != 0; }
  bool has_positions() const { return has_active_positions() || syncing_mask != 0; }
  bool operator==(const NodeAnnouncement&) const = default;
};

// A record with valid signatures. It says nothing about whether the node is reachable.
struct NodeRecord : NodeAnnouncement {
  NodeId id;
  PublicKey key;
  size_t slot_count = kVersion2SlotCount;  // That of the network.
  std::string encoded;  // The serialized wire::Signed, which messages carry as a bytes field.
};

using RecordPtr = std::shared_ptr<const NodeRecord>;

// Returns the signed wire::Certificate inside `record`.
Result<wire::Signed> extract_certificate(const NodeRecord& record);

// Returns the encoded record.
std::string sign_record(const StatementCodec& codec, const NodeIdentity& identity,
                        const NodeAnnouncement& announcement);

// Verifies records, and caches between `cache_size` and twice as many of the most recently used
// ones, so that equal records share memory and cost one verification. Thread-safe.
class RecordVerifier {
 public:
  // `parameters` outlives this object.
  RecordVerifier(StatementCodec codec, const NetworkParameters& parameters, size_t cache_size)
      : codec_(codec), parameters_(parameters), cache_size_(cache_size) {}

  Result<RecordPtr> verify_record(std::string_view encoded);

 private:
  // Each key views NodeRecord::encoded of its value.
  using Generation = std::unordered_map<std::string_view, RecordPtr>;

  RecordPtr find_cached(std::string_view encoded);
  void add_to_cache(const RecordPtr& record);

  StatementCodec codec_;
  const NetworkParameters& parameters_;
  size_t cache_size_;
  std::mutex mutex_;
  Generation current_;
  Generation previous_;
};

}  // namespace larkspur
