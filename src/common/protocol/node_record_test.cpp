#include "common/protocol/node_record.hpp"

#include <gtest/gtest.h>

namespace larkspur {
namespace {

class NodeRecordTest : public testing::Test {
 protected:
  NodeIdentity make_identity(const KeyPair& issuer, uint32_t position_limit = 4) const {
    NodeIdentity identity{.key_pair = scheme.derive_key_pair({{2}})};
    wire::Certificate certificate;
    certificate.set_public_key(identity.key_pair.public_key.to_bytes());
    certificate.set_salt("salt");
    certificate.set_payout_account(PublicKey().to_bytes());
    certificate.set_position_limit(position_limit);
    identity.certificate = codec.sign(issuer, certificate);
    return identity;
  }

  const SignatureScheme& scheme = get_ed25519_scheme();
  KeyPair ledger = scheme.derive_key_pair({{1}});
  StatementCodec codec{scheme, {.ledger_key = ledger.public_key}};
  NetworkParameters parameters{.section_depth = 2};
  RecordVerifier verifier{codec, parameters, 2};
  NodeAnnouncement announcement{
      {IpAddress::from_v4(0x7f000001), 7000}, NodeState::kActive, 0b0101, 0b0010, 9, 0b1000, 3};
};

TEST_F(NodeRecordTest, RoundTripsAndIsCached) {
  const std::string encoded = sign_record(codec, make_identity(ledger), announcement);
  const RecordPtr record = verifier.verify_record(encoded).value();
  EXPECT_EQ(announcement, static_cast<const NodeAnnouncement&>(*record));
  EXPECT_EQ(record->slot_count, parameters.slot_count);
  EXPECT_EQ(verifier.verify_record(encoded), record);
}

TEST_F(NodeRecordTest, RefusesEveryChangedByte) {
  const std::string encoded = sign_record(codec, make_identity(ledger), announcement);
  for (size_t index = 0; index < encoded.size(); ++index) {
    std::string changed = encoded;
    changed[index] ^= 1;
    EXPECT_FALSE(verifier.verify_record(changed)) << index;
  }
}

TEST_F(NodeRecordTest, RefusesAForeignCertificateAndUncertifiedPositions) {
  const NodeIdentity foreign = make_identity(scheme.derive_key_pair({{3}}));
  EXPECT_FALSE(verifier.verify_record(sign_record(codec, foreign, announcement)));
  announcement.active_mask = 0b10000;
  EXPECT_FALSE(verifier.verify_record(sign_record(codec, make_identity(ledger), announcement)));
}

TEST_F(NodeRecordTest, HasAllBandsOnlyWithoutAPositionLimit) {
  announcement.set_bands({make_position_mask(100), ~make_position_mask(100), kAllBands, 3});
  announcement.route.relays.resize(kMaxRelayCount, {announcement.endpoint, {}});
  const auto verify_record = [&](uint32_t position_limit) {
    return verifier.verify_record(
        sign_record(codec, make_identity(ledger, position_limit), announcement));
  };
  EXPECT_EQ(verify_record(kNoPositionLimit).value()->get_bands(), announcement.get_bands());
  EXPECT_FALSE(verify_record(63));
  EXPECT_FALSE(verify_record(255));
  EXPECT_FALSE(BandMask::decode(0, std::string(25, '\1')));
}

TEST_F(NodeRecordTest, RefusesADepthThatNoNewerNetworkFileExplains) {
  for (const int depth : {0, 4}) {
    announcement.section_depth = depth;
    EXPECT_FALSE(verifier.verify_record(sign_record(codec, make_identity(ledger), announcement)));
  }
}

TEST_F(NodeRecordTest, ProofIsBoundToAddressTypeAndNetwork) {
  const ChunkAddress address = compute_chunk_address("chunk");
  wire::PaymentProof statement;
  statement.set_address(address.to_bytes());
  statement.set_price(120);
  const wire::Signed proof = codec.sign(ledger, statement);
  EXPECT_EQ(codec.verify_payment_proof(proof, address), Amount{120});
  EXPECT_FALSE(codec.verify_payment_proof(proof, compute_chunk_address("other")));
  EXPECT_FALSE(codec.verify_from_ledger<wire::Revocation>(proof));
  const StatementCodec other_network(scheme, {.id = {{1}}, .ledger_key = ledger.public_key});
  EXPECT_FALSE(other_network.verify_payment_proof(proof, address));
}

}  // namespace
}  // namespace larkspur
