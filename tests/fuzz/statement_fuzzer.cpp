// Node records, certificates, beacons, sanctions and payment proofs. Every signature passes,
// because a dishonest node can sign any content.

#include "common/protocol/placement.hpp"
#include "common/protocol/sanctions.hpp"
#include "fuzz_target.hpp"

namespace larkspur::fuzz {
namespace {

class PermissiveScheme final : public SignatureScheme {
 public:
  KeyPair derive_key_pair(const KeySeed& seed) const override { return {seed, {seed.bytes}}; }
  std::string sign_message(const KeyPair&, std::string_view) const override { return "signature"; }
  bool verify_signature(const PublicKey&, std::string_view, std::string_view) const override {
    return true;
  }
};

StatementCodec get_codec() {
  static const PermissiveScheme kScheme;
  return {kScheme, {}};
}

bool verify_and_rank_record(std::string_view encoded) {
  const Result<RecordPtr> record = RecordVerifier(get_codec(), {}, 1).verify_record(encoded);
  if (!record) return false;
  check_invariant(!get_state_name((*record)->state).empty(), "a record has a known state");
  check_invariant(rank_nodes({&*record, 1}, 0, 1, FailureDomain::kSubnet).empty() ==
                      !(*record)->has_active_positions(),
                  "a node is ranked exactly if it has an active position");
  return true;
}

}  // namespace

std::vector<std::string> generate_seeds() {
  const StatementCodec codec = get_codec();
  wire::Certificate certificate;
  certificate.set_public_key(PublicKey().to_bytes());
  certificate.set_payout_account(PublicKey().to_bytes());
  certificate.set_salt("salt");
  certificate.set_position_limit(16);
  wire::PaymentProof proof;
  proof.set_address(ChunkAddress().to_bytes());
  proof.set_price(100);
  wire::Revocation suspension;
  suspension.set_node_id(NodeId().to_bytes());
  suspension.set_sequence(1);
  suspension.set_kind(wire::SANCTION_KIND_SUSPENDED);
  const NodeIdentity identity{.certificate = codec.sign({}, certificate)};
  const Endpoint endpoint{IpAddress::from_v4(1), 7400};
  const RelayRoute route{.relays = {{endpoint, {}}}, .has_address_pool = true};
  return {sign_record(codec, identity, {endpoint, NodeState::kActive, 0x0f, 0xf0, 1}),
          sign_record(codec, identity, {endpoint, NodeState::kActive, 1, 2, 1, 3, 1, route}),
          codec.sign({}, suspension).SerializeAsString(),
          codec.sign({}, proof).SerializeAsString()};
}

bool run_input(std::string_view input) {
  const auto envelope = parse_message<wire::Signed>(input);
  if (!envelope) return false;
  if (const auto beacon = get_codec().verify_from_ledger<wire::Beacon>(*envelope)) {
    check_invariant(is_plausible_distance(0, *beacon), "distance 0 fits every density");
  }
  const bool is_proof = get_codec().verify_payment_proof(*envelope, {}).has_value();
  const auto sanction = get_codec().verify_from_ledger<wire::Revocation>(*envelope);
  const bool is_sanction = sanction && SanctionList().apply(*sanction);
  return verify_and_rank_record(input) || is_proof || is_sanction;
}

}  // namespace larkspur::fuzz
