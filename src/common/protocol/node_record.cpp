#include "common/protocol/node_record.hpp"

#include <array>
#include <limits>
#include <utility>

namespace larkspur {
namespace {

constexpr size_t kMaxRecordSize = 768;

Result<RelayRoute> decode_route(const wire::NodeRecord& body) {
  if (std::cmp_greater(body.relays_size(), kMaxRelayCount) ||
      (body.uses_address_pool() && body.relays().empty())) {
    return make_error(ErrorCode::kProtocolError,
                      "node record has over {} relays, or an address pool without any",
                      kMaxRelayCount);
  }
  RelayRoute route{.has_address_pool = body.uses_address_pool()};
  for (const wire::RelayAddress& relay : body.relays()) {
    ASSIGN_OR_RETURN(const Endpoint endpoint, decode_endpoint(relay.ip_address(), relay.port()));
    ASSIGN_OR_RETURN(const auto key, parse_id<PublicKey>(relay.public_key(), "public_key"));
    route.relays.push_back({endpoint, key});
  }
  return route;
}

Result<RecordPtr> decode_record(const StatementCodec& codec, const NetworkParameters& parameters,
                                std::string_view encoded) {
  if (encoded.size() > kMaxRecordSize) {
    return make_error(ErrorCode::kProtocolError, "node record has {} bytes, limit is {}",
                      encoded.size(), kMaxRecordSize);
  }
  ASSIGN_OR_RETURN(const auto envelope, parse_message<wire::Signed>(encoded));
  ASSIGN_OR_RETURN(const auto unverified, parse_message<wire::NodeRecord>(envelope.body()));
  ASSIGN_OR_RETURN(const auto certificate, verify_certificate(codec, unverified.certificate()));
  ASSIGN_OR_RETURN(const auto body, codec.verify<wire::NodeRecord>(certificate.key, envelope));

  const auto address = IpAddress::from_bytes(body.ip_address());
  ASSIGN_OR_RETURN(const Bands bands, decode_bands(body));
  const BandMask used_mask = bands.active_mask | bands.syncing_mask | bands.parent_mask;
  if (!address || body.port() > std::numeric_limits<uint16_t>::max() ||
      !wire::NodeState_IsValid(body.state()) || (bands.active_mask & bands.syncing_mask) != 0 ||
      (used_mask & ~make_position_mask(count_allowed_bands(certificate.position_limit))) != 0) {
    return make_error(ErrorCode::kProtocolError,
                      "record of node {} has an invalid endpoint, state or position mask",
                      certificate.id.to_hex());
  }
  // A greater depth would concentrate the node's positions. One step is allowed, because the node
  // can have a newer network file.
  if (std::cmp_greater(body.section_depth(), parameters.section_depth + 1) ||
      (body.section_depth() == 0 && bands.parent_mask != 0)) {
    return make_error(ErrorCode::kProtocolError,
                      "record of node {} has bands that do not fit section_depth {}",
                      certificate.id.to_hex(), parameters.section_depth);
  }
  NodeRecord record{.id = certificate.id,
                    .key = certificate.key,
                    .slot_count = parameters.slot_count,
                    .encoded = std::string(encoded)};
  record.endpoint = {*address, static_cast<uint16_t>(body.port())};
  record.state = static_cast<NodeState>(body.state());
  record.sequence = body.sequence();
  ASSIGN_OR_RETURN(record.route, decode_route(body));
  record.set_bands(bands);
  return std::make_shared<const NodeRecord>(std::move(record));
}

}  // namespace

void NodeAnnouncement::set_bands(const Bands& bands) {
  active_mask = bands.active_mask;
  syncing_mask = bands.syncing_mask;
  parent_mask = bands.parent_mask;
  section_depth = bands.section_depth;
}

std::string_view get_state_name(NodeState state) {
  constexpr std::array kNames = {"probing", "unreachable", "syncing", "active", "leaving"};
  return kNames.at(std::to_underlying(state));
}

NodeId compute_node_id(const PublicKey& key, std::string_view salt) {
  return {compute_sha256({key.get_view(), salt}).bytes};
}

Result<NodeCertificate> verify_certificate(const StatementCodec& codec,
                                           const wire::Signed& envelope) {
  ASSIGN_OR_RETURN(const auto body, codec.verify_from_ledger<wire::Certificate>(envelope));
  ASSIGN_OR_RETURN(const auto key, parse_id<PublicKey>(body.public_key(), "public_key"));
  ASSIGN_OR_RETURN(const auto account,
                   parse_id<PublicKey>(body.payout_account(), "payout_account"));
  return NodeCertificate{compute_node_id(key, body.salt()), key, {account}, body.position_limit()};
}

Result<wire::Signed> extract_certificate(const NodeRecord& record) {
  ASSIGN_OR_RETURN(const auto envelope, parse_message<wire::Signed>(record.encoded));
  ASSIGN_OR_RETURN(const auto body, parse_message<wire::NodeRecord>(envelope.body()));
  return body.certificate();
}

std::string sign_record(const StatementCodec& codec, const NodeIdentity& identity,
                        const NodeAnnouncement& announcement) {
  wire::NodeRecord body;
  *body.mutable_certificate() = identity.certificate;
  body.set_ip_address(announcement.endpoint.address.to_bytes());
  body.set_port(announcement.endpoint.port);
  body.set_state(static_cast<wire::NodeState>(announcement.state));
  body.set_sequence(announcement.sequence);
  encode_bands(announcement.get_bands(), body);
  body.set_uses_address_pool(announcement.route.has_address_pool);
  for (const RelayAddress& relay : announcement.route.relays) {
    wire::RelayAddress& encoded = *body.add_relays();
    encoded.set_ip_address(relay.endpoint.address.to_bytes());
    encoded.set_port(relay.endpoint.port);
    encoded.set_public_key(relay.key.to_bytes());
  }
  return codec.sign(identity.key_pair, body).SerializeAsString();
}

Result<RecordPtr> RecordVerifier::verify_record(std::string_view encoded) {
  if (RecordPtr cached = find_cached(encoded)) return cached;
  ASSIGN_OR_RETURN(RecordPtr record, decode_record(codec_, parameters_, encoded));
  const std::scoped_lock lock(mutex_);
  add_to_cache(record);
  return record;
}

RecordPtr RecordVerifier::find_cached(std::string_view encoded) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = current_.find(encoded); entry != current_.end()) return entry->second;
  const auto entry = previous_.extract(encoded);
  if (entry.empty()) return nullptr;
  add_to_cache(entry.mapped());
  return entry.mapped();
}

void RecordVerifier::add_to_cache(const RecordPtr& record) {
  if (current_.size() >= cache_size_) previous_ = std::exchange(current_, {});
  current_.emplace(record->encoded, record);
}

}  // namespace larkspur
