#include "membership/dialability.hpp"

#include <gtest/gtest.h>

namespace larkspur::membership {
namespace {

constexpr RoundReport kPass{wire::DIAL_OUTCOME_ANSWERED, true};
constexpr RoundReport kContactedPass{wire::DIAL_OUTCOME_ANSWERED, false};
constexpr RoundReport kDrop{wire::DIAL_OUTCOME_DROPPED, true};

struct DialabilityTest : testing::Test {
  void apply_rounds(std::initializer_list<RoundReport> reports) {
    for (const RoundReport& report : reports) now += state.apply_round(report, now);
  }

  TimePoint now;
  Dialability state{now, wire::NAT_VERDICT_UNKNOWN};
};

TEST_F(DialabilityTest, WithdrawsOnlyAfterTwoFailedRoundsInARow) {
  apply_rounds({kPass, kDrop, kPass, kDrop});
  EXPECT_TRUE(state.is_dialable());
  apply_rounds({kDrop});
  EXPECT_FALSE(state.is_dialable());
}

TEST_F(DialabilityTest, PassOfAContactedWitnessBetweenTwoDropsShowsAStatefulNat) {
  apply_rounds({kDrop});
  EXPECT_FALSE(state.may_use_relays(now));
  apply_rounds({kContactedPass});
  EXPECT_FALSE(state.is_dialable());
  EXPECT_FALSE(state.may_use_relays(now));
  apply_rounds({kDrop});
  EXPECT_TRUE(state.may_use_relays(now));
  EXPECT_EQ(state.get_nat_verdict(), wire::NAT_VERDICT_STATEFUL);
}

TEST_F(DialabilityTest, OneLostDialOfAContactedWitnessDoesNotRuleOutANat) {
  apply_rounds({kDrop, {wire::DIAL_OUTCOME_DROPPED, false}});
  EXPECT_TRUE(state.may_use_relays(now));
  apply_rounds({kContactedPass});
  EXPECT_FALSE(state.is_dialable());
  EXPECT_TRUE(state.may_use_relays(now));
}

TEST_F(DialabilityTest, StoredNatRequiresTwoPassesByUncontactedWitnesses) {
  state = Dialability(now, wire::NAT_VERDICT_STATEFUL);
  EXPECT_EQ(state.choose_witnesses(), WitnessChoice::kUncontacted);
  EXPECT_FALSE(state.trusts_contact_log(now + kMaxNatTimeout - 1s));
  apply_rounds({kPass, kDrop, kPass});
  EXPECT_FALSE(state.is_dialable());
  apply_rounds({kPass});
  EXPECT_TRUE(state.is_dialable());
}

TEST_F(DialabilityTest, PassOfTheLastUncontactedWitnessRefutesANat) {
  constexpr RoundReport kNoWitness{};
  apply_rounds({kDrop, kContactedPass, kDrop, kNoWitness, kPass});
  EXPECT_FALSE(state.is_dialable());
  apply_rounds({kNoWitness});
  EXPECT_TRUE(state.is_dialable());
}

TEST_F(DialabilityTest, StalledHandshakesCountOnlyAfterTheGracePeriod) {
  constexpr RoundReport kStall{.outcome = wire::DIAL_OUTCOME_STALLED, .has_stalled_dial = true};
  apply_rounds({kPass, kStall, kStall, kStall});
  EXPECT_TRUE(state.is_dialable());
  now += kMaxGracePeriod;
  apply_rounds({kStall, kStall});
  EXPECT_FALSE(state.is_dialable());
}

}  // namespace
}  // namespace larkspur::membership
