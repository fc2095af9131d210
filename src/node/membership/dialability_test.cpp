#include "node/membership/dialability.hpp"

#include <gtest/gtest.h>

namespace larkspur::membership {
namespace {

RoundResult make_result(RoundOutcome outcome, size_t uncontacted_count, bool has_nonce,
                        uint8_t report_count = 0) {
  RoundResult result{.outcome = outcome, .server_count = 3, .uncontacted_count = uncontacted_count};
  if (has_nonce) result.dialled_address = IpAddress::from_v4(1);
  for (uint8_t index = 0; index < report_count; ++index) result.reporters.insert(NodeId{{index}});
  return result;
}

struct DialabilityTest : testing::Test {
  DialabilityTest() { stall.failure = wire::DIAL_OUTCOME_STALLED; }

  void apply_rounds(std::initializer_list<RoundResult> results) {
    for (const RoundResult& result : results) evidence.now += state.apply_round(result, evidence);
  }

  const RoundResult pass = make_result(RoundOutcome::kPassed, 3, true);
  const RoundResult contacted_pass = make_result(RoundOutcome::kUnproven, 0, true);
  const RoundResult drop = make_result(RoundOutcome::kFailed, 3, false, 3);
  const RoundResult uncontacted_drop = make_result(RoundOutcome::kUncontactedFailed, 3, true, 3);
  RoundResult stall = drop;
  Dialability::Evidence evidence;
  Dialability state{evidence.now, wire::NAT_VERDICT_UNKNOWN};
};

TEST_F(DialabilityTest, WithdrawsOnlyAfterTwoFailedRoundsInARow) {
  apply_rounds({pass, drop, pass, drop});
  EXPECT_TRUE(state.is_dialable());
  apply_rounds({drop});
  EXPECT_FALSE(state.is_dialable());
}

TEST_F(DialabilityTest, TwoServersCannotMakeANodeWithdraw) {
  apply_rounds({pass});
  for (int index = 0; index < 100; ++index)
    apply_rounds({make_result(RoundOutcome::kFailed, 3, false, 2)});
  EXPECT_TRUE(state.is_dialable());
}

TEST_F(DialabilityTest, TwoRoundsInWhichOnlyContactedNodesPassShowAStatefulNat) {
  apply_rounds({uncontacted_drop});
  EXPECT_FALSE(state.is_dialable());
  EXPECT_FALSE(state.may_use_relays(evidence.now));
  apply_rounds({uncontacted_drop});
  EXPECT_TRUE(state.may_use_relays(evidence.now));
  EXPECT_EQ(state.get_nat_state(), wire::NAT_VERDICT_STATEFUL);
}

TEST_F(DialabilityTest, MemberThatHasFoundANewNatIgnoresContactedWitnesses) {
  apply_rounds({pass, uncontacted_drop, uncontacted_drop, contacted_pass});
  EXPECT_FALSE(state.is_dialable());
}

TEST_F(DialabilityTest, FirewallThatOpensDuringARoundIsNoNat) {
  apply_rounds({pass, drop, uncontacted_drop, contacted_pass});
  EXPECT_TRUE(state.is_dialable());
}

TEST_F(DialabilityTest, FirewallThatOpensAfterARoundWithSilentServersIsNoNat) {
  const RoundResult silent_servers = make_result(RoundOutcome::kUncontactedFailed, 3, false, 3);
  apply_rounds({pass, drop, silent_servers, uncontacted_drop, contacted_pass});
  EXPECT_TRUE(state.is_dialable());
}

TEST_F(DialabilityTest, MissingResultsOfContactedNodesDoNotRuleOutANat) {
  apply_rounds({make_result(RoundOutcome::kUncontactedFailed, 3, false, 3)});
  EXPECT_TRUE(state.may_use_relays(evidence.now + kDropDeferral));
  apply_rounds({contacted_pass});
  EXPECT_FALSE(state.is_dialable());
  EXPECT_TRUE(state.may_use_relays(evidence.now));
}

TEST_F(DialabilityTest, SlowRoundWithUntriedWitnessesDoesNotEndTheWaitForAProof) {
  RoundResult slow_round = make_result(RoundOutcome::kUnproven, kMaxWitnessCount, true);
  slow_round.silent_count = 4;
  apply_rounds({contacted_pass});
  evidence.now += 17s;
  apply_rounds({slow_round});
  EXPECT_TRUE(state.is_probing());
  evidence.now += kDropDeferral;
  apply_rounds({slow_round});
  EXPECT_TRUE(state.is_dialable());
}

TEST_F(DialabilityTest, StoredNatRequiresTwoPassesByUncontactedWitnesses) {
  state = Dialability(evidence.now, wire::NAT_VERDICT_STATEFUL);
  RoundPlan plan;
  plan.servers.resize(1);
  EXPECT_FALSE(state.choose_options(plan, {evidence.now + kMaxNatTimeout}));
  plan.uncontacted_witnesses.resize(1);
  EXPECT_FALSE(state.choose_options(plan, {evidence.now + kMaxNatTimeout - 1s}));
  EXPECT_TRUE(state.choose_options(plan, {evidence.now + kMaxNatTimeout}));
  apply_rounds({pass, drop, pass});
  EXPECT_FALSE(state.is_dialable());
  apply_rounds({pass});
  EXPECT_TRUE(state.is_dialable());
}

TEST_F(DialabilityTest, PassOfTheLastUncontactedWitnessRefutesANat) {
  apply_rounds({uncontacted_drop, uncontacted_drop, contacted_pass, pass});
  EXPECT_FALSE(state.is_dialable());
  apply_rounds({contacted_pass});
  EXPECT_TRUE(state.is_dialable());
}

TEST_F(DialabilityTest, UndialableNodeRepeatsAnInconclusiveRoundSoonUnlessItIsOverloaded) {
  apply_rounds({drop, drop, drop, drop, drop, drop});
  const RoundResult silence = make_result(RoundOutcome::kInconclusive, 3, false);
  EXPECT_EQ(state.apply_round(silence, evidence), kRecoveryInterval);
  EXPECT_EQ(state.apply_round(drop, evidence), kMaxUndialableCheckInterval);
  evidence.is_overloaded = true;
  EXPECT_EQ(state.apply_round(silence, evidence), kMaxUndialableCheckInterval);
}

TEST_F(DialabilityTest, StalledHandshakesCountOnlyAfterTheGracePeriod) {
  apply_rounds({pass, stall, stall, stall});
  EXPECT_TRUE(state.is_dialable());
  evidence.now += kMaxGracePeriod;
  apply_rounds({stall, stall});
  EXPECT_FALSE(state.is_dialable());
}

TEST_F(DialabilityTest, StallsCountAtOnceIfAnIdleListenerAwaitedTheDiallers) {
  apply_rounds({pass, stall});
  evidence.blocked_handshake_count = 6;
  evidence.is_overloaded = true;
  apply_rounds({stall});
  EXPECT_TRUE(state.is_dialable());
  evidence.is_overloaded = false;
  apply_rounds({stall});
  EXPECT_FALSE(state.is_dialable());
}

}  // namespace
}  // namespace larkspur::membership
