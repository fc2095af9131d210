#include "node/replication/attestation_state.hpp"

#include <gtest/gtest.h>

namespace larkspur::replication {
namespace {

using Majority = AttestationState::Majority;
using Isolated = AttestationState::Isolated;
using Checking = AttestationState::Checking;
using Unconfirmed = AttestationState::Unconfirmed;
using SuspectedMinority = AttestationState::SuspectedMinority;
using Minority = AttestationState::Minority;

constexpr SectionCounts kWhole{.present_count = 20, .holder_count = 20};
constexpr SectionCounts kSmall{.present_count = 8, .holder_count = 8};
constexpr SectionCounts kAbsent{.present_count = 8, .holder_count = 8, .absent_count = 12};
constexpr SectionCounts kLost{
    .present_count = 8, .holder_count = 8, .absent_count = 12, .lost_count = 12};

class AttestationStateTest : public testing::Test {
 protected:
  void fail_ledger_call() {
    state.handle_ledger_counts(make_error(ErrorCode::kLedgerUnavailable, "no answer"));
  }

  AttestationState state{3, false};
};

TEST_F(AttestationStateTest, NodeWithItsHistoryAttestsButAsksUntilTheLedgerAnswers) {
  state.handle_section_counts(kWhole);
  fail_ledger_call();
  EXPECT_TRUE(state.check_majority());
  EXPECT_TRUE(state.needs_ledger_counts());
  state.handle_ledger_counts(LedgerCounts{.known_count = 30});
  EXPECT_TRUE(state.needs_ledger_counts());
  state.handle_ledger_counts(LedgerCounts{.known_count = 5});
  EXPECT_FALSE(state.needs_ledger_counts());
}

TEST_F(AttestationStateTest, OnlyAnAnswerAfterTheIsolationConfirmsALoss) {
  state.handle_section_counts(kLost);
  state.handle_ledger_counts(LedgerCounts());
  EXPECT_TRUE(state.is_in<Isolated>());
  state.handle_section_counts(kAbsent);
  EXPECT_TRUE(state.is_in<Checking>());
  EXPECT_FALSE(state.may_activate(false));
  state.handle_ledger_counts(LedgerCounts());
  EXPECT_TRUE(state.check_majority());
}

TEST_F(AttestationStateTest, ShutdownsNeedNoWaitButEachAnswerOfTheLedger) {
  state.handle_section_counts(kAbsent);
  EXPECT_FALSE(state.check_majority());
  state.handle_ledger_counts(LedgerCounts{.silent_count = 12});
  state.handle_section_counts(kAbsent);
  EXPECT_TRUE(state.check_majority());
  EXPECT_TRUE(state.needs_ledger_counts());
  fail_ledger_call();
  EXPECT_TRUE(state.is_in<Unconfirmed>());
  EXPECT_TRUE(state.may_activate(false));
  state.handle_section_counts(kWhole);
  EXPECT_TRUE(state.is_in<Majority>());
}

TEST_F(AttestationStateTest, StrictMajorityNeedsOnlyTheLedger) {
  state.handle_section_counts(
      {.present_count = 11, .holder_count = 11, .absent_count = 14, .lost_count = 10});
  EXPECT_TRUE(state.is_in<Checking>());
  state.handle_ledger_counts(LedgerCounts{.silent_count = 14});
  EXPECT_TRUE(state.check_majority());
  state.handle_ledger_counts(LedgerCounts{.answering_count = 10});
  EXPECT_TRUE(state.is_in<Minority>());
}

TEST_F(AttestationStateTest, HalfOfTheHoldersAreIsolated) {
  state.handle_section_counts(
      {.present_count = 10, .holder_count = 10, .absent_count = 10, .lost_count = 10});
  state.handle_ledger_counts(LedgerCounts());
  EXPECT_TRUE(state.is_in<Isolated>());
}

TEST_F(AttestationStateTest, OnlyTheLedgerEndsAMinority) {
  state.handle_section_counts(kSmall);
  state.handle_ledger_counts(LedgerCounts{.answering_count = 12});
  EXPECT_TRUE(state.needs_confirmation());
  EXPECT_TRUE(state.may_activate(false));
  EXPECT_FALSE(state.may_activate(true));
  state.handle_ledger_counts(LedgerCounts{.silent_count = 12});
  fail_ledger_call();
  state.handle_section_counts(kWhole);
  EXPECT_TRUE(state.is_in<Minority>());
  state.handle_ledger_counts(LedgerCounts());
  EXPECT_TRUE(state.check_majority());
  EXPECT_FALSE(state.needs_confirmation());
}

TEST_F(AttestationStateTest, NodeWithoutAHistoryWaitsForSilentNodes) {
  state = {3, true};
  state.handle_section_counts(kSmall);
  EXPECT_TRUE(state.is_in<Checking>());
  state.handle_ledger_counts(LedgerCounts{.silent_count = 12});
  EXPECT_TRUE(state.is_in<SuspectedMinority>());
  EXPECT_FALSE(state.check_majority());
  EXPECT_TRUE(state.may_activate(true));
}

TEST_F(AttestationStateTest, JoinersDoNotMakeAMajority) {
  state = {3, true};
  state.handle_section_counts({.present_count = 30, .holder_count = 8, .expected_count = 20});
  state.handle_ledger_counts(LedgerCounts());
  EXPECT_TRUE(state.is_in<Isolated>());
  state.handle_ledger_counts(LedgerCounts{.answering_count = 12});
  EXPECT_TRUE(state.is_in<Minority>());
}

}  // namespace
}  // namespace larkspur::replication
