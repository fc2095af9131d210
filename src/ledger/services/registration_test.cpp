#include "ledger/services/ledger_fixture.hpp"

namespace larkspur::ledger {
namespace {

class RegistrationTest : public LedgerTest {
 protected:
  using LedgerTest::LedgerTest;

  Result<NodeIdentity> register_new_node(const std::string& token) {
    return register_node(world.generate_key_pair(), token);
  }
};

TEST_F(RegistrationTest, RepeatedRegistrationUsesTokenOnce) {
  const std::string token = create_token(1);
  const KeyPair key_pair = world.generate_key_pair();
  const NodeIdentity identity = register_node(key_pair, " " + token + "\r\n").value();
  EXPECT_EQ(identity.position_limit, 64);
  start_ledger();
  EXPECT_EQ(register_node(key_pair, token).value().certificate.SerializeAsString(),
            identity.certificate.SerializeAsString());
  EXPECT_THAT(register_new_node(token), fails_with(ErrorCode::kInvalidInvitation));
}

TEST_F(RegistrationTest, RefusesAnotherPayoutAccount) {
  wire::RegisterNodeRequest request;
  request.set_payout_account(payer.to_bytes());
  EXPECT_THAT(call(nodes[0].key_pair.public_key, request), fails_with(ErrorCode::kAlreadyExists));
}

TEST_F(RegistrationTest, RefusesUnknownRevokedAndExpiredTokens) {
  EXPECT_THAT(register_new_node("lsi_00"), fails_with(ErrorCode::kInvalidInvitation));

  const std::string revoked = create_token(1);
  wire::RevokeInvitationRequest request;
  request.set_id(accounting::compute_invitation_id(revoked));
  ASSERT_THAT(call(administrator, request), succeeds());
  EXPECT_THAT(register_new_node(revoked), fails_with(ErrorCode::kInvalidInvitation));

  wire::CreateInvitationsRequest creation;
  creation.add_ids(accounting::compute_invitation_id("lsi_01"));
  creation.set_use_count(2);
  creation.set_lifetime_s(60);
  ASSERT_THAT(call(administrator, creation), succeeds());
  EXPECT_THAT(register_new_node("lsi_01"), succeeds());
  world.run_for(61s);
  ASSERT_THAT(call(administrator, creation), succeeds());
  EXPECT_THAT(register_new_node("lsi_01"), fails_with(ErrorCode::kInvalidInvitation));
}

TEST_F(RegistrationTest, RevocationsAreSignedAndNumbered) {
  EXPECT_EQ(revoke_node(nodes[3].id).value().sequence(), 1);
  EXPECT_EQ(revoke_node(nodes[1].id).value().sequence(), 2);
  EXPECT_EQ(revoke_node(nodes[3].id).value().sequence(), 1);
  EXPECT_THAT(revoke_node({}), fails_with(ErrorCode::kNotFound));
  EXPECT_THAT(register_node(nodes[1].key_pair, create_token(1)),
              fails_with(ErrorCode::kPermissionDenied));

  start_ledger();
  world.run_for(1s);
  wire::ListRevocationsRequest request;
  request.set_after_sequence(1);
  const auto listed = call(payer, request).value().revocations();
  ASSERT_EQ(listed.size(), 1);
  const auto revocation = codec.verify_from_ledger<wire::Revocation>(listed[0]).value();
  EXPECT_EQ(revocation.node_id(), nodes[1].id.to_bytes());
  EXPECT_EQ(revocation.sequence(), 2);
}

TEST_F(RegistrationTest, TestNetworkHasNoRateLimit) {
  const std::string token = create_token(50);
  for (int index = 0; index < 50; ++index) ASSERT_THAT(register_new_node(token), succeeds());
}

class PublicRegistrationTest : public RegistrationTest {
 protected:
  PublicRegistrationTest() : RegistrationTest(sim::WorldOptions{.parameters = {}}) {}
};

TEST_F(PublicRegistrationTest, LimitsRegistrationsPerSubnetAndMinute) {
  const std::string token = create_token(50);
  world.run_for(1min);
  for (int index = 0; index < 20; ++index) ASSERT_THAT(register_new_node(token), succeeds());
  EXPECT_THAT(register_new_node(token), fails_with(ErrorCode::kBusy));
  world.run_for(1min);
  EXPECT_THAT(register_new_node(token), succeeds());
}

TEST_F(RegistrationTest, AccountPositionLimitIssuesNoUnlimitedCertificate) {
  wire::CreateInvitationsRequest invitation;
  invitation.add_ids(accounting::compute_invitation_id("token"));
  invitation.set_use_count(9);
  invitation.set_lifetime_s(60);
  ASSERT_THAT(call(administrator, invitation), succeeds());
  world.get_config().parameters.max_position_count = kMaxPositionCount;
  world.get_config().parameters.account_position_limit = 300;
  for (const auto& [requested_count, allowed_count] : {std::pair{200, 200}, {64, 63}, {256, 37}}) {
    wire::RegisterNodeRequest request;
    request.set_invitation_token("token");
    request.set_payout_account(payer.to_bytes());
    request.set_position_count(requested_count);
    const auto response = call(world.generate_key_pair().public_key, request).value();
    EXPECT_EQ(
        count_allowed_bands(verify_certificate(codec, response.certificate())->position_limit),
        allowed_count);
  }
}

TEST_F(RegistrationTest, PayoutAccountAndInvitationLimitNodesAndPositions) {
  wire::CreateInvitationsRequest invitation;
  invitation.add_ids(accounting::compute_invitation_id("token"));
  invitation.set_use_count(9);
  invitation.set_lifetime_s(60);
  invitation.set_position_limit(16);
  ASSERT_THAT(call(administrator, invitation), succeeds());
  const auto get_position_limit = [&]() -> Result<uint32_t> {
    wire::RegisterNodeRequest request;
    request.set_invitation_token("token");
    request.set_payout_account(payer.to_bytes());
    ASSIGN_OR_RETURN(const auto response, call(world.generate_key_pair().public_key, request));
    return verify_certificate(codec, response.certificate())->position_limit;
  };
  NetworkParameters& parameters = world.get_config().parameters;
  parameters.account_node_limit = 3;
  parameters.account_position_limit = 20;
  EXPECT_EQ(get_position_limit(), 16);
  EXPECT_EQ(get_position_limit(), 4);
  EXPECT_THAT(get_position_limit(), fails_with(ErrorCode::kPermissionDenied));
  parameters.account_position_limit = 0;
  EXPECT_EQ(get_position_limit(), 16);
  EXPECT_THAT(get_position_limit(), fails_with(ErrorCode::kPermissionDenied));
}

}  // namespace
}  // namespace larkspur::ledger
