#include "node/membership/witness_round.hpp"

#include <gtest/gtest.h>

#include <map>

namespace larkspur::membership {
namespace {

struct WitnessRoundTest : testing::Test {
  // Adds `count` nodes, each in a subnet of its own, whose dials end with `outcome`.
  void add_nodes(std::vector<RecordPtr>& nodes, size_t count, wire::DialOutcome outcome) {
    for (; count > 0; --count) {
      const auto number = static_cast<uint8_t>(outcomes.size() + 1);
      auto record = std::make_shared<NodeRecord>();
      record->id = NodeId{{number}};
      record->key = PublicKey{{number}};
      record->endpoint.address = IpAddress::from_v4(uint32_t{number} << 8);
      outcomes[record->id] = outcome;
      nodes.push_back(std::move(record));
    }
  }

  // Finishes each attempt before the next one starts.
  RoundOutcome run_round() {
    WitnessRound round(plan, options);
    for (attempt_count = 0;; ++attempt_count) {
      if (const auto result = round.find_result()) return result->outcome;
      const WitnessRound::Attempt attempt = round.start_attempt({});
      wire::CheckReachabilityResponse report;
      report.set_outcome(outcomes.at(attempt.witness->id));
      report.set_observed_address(own_address.to_bytes());
      if (report.outcome() == wire::DIAL_OUTCOME_ANSWERED) {
        round.record_nonce(attempt.witness->key, own_address, nonce,
                           attempt.witness == attempt.server);
      }
      round.finish_attempt(attempt.index, report, 1s);
    }
  }

  const IpAddress own_address = IpAddress::from_v4(1);
  std::map<NodeId, wire::DialOutcome> outcomes;
  RoundPlan plan;
  RoundOptions options;
  wire::DeliverNonceRequest nonce;
  size_t attempt_count = 0;
};

TEST_F(WitnessRoundTest, OneUncontactedWitnessRulesOutAllObstacles) {
  add_nodes(plan.servers, 6, wire::DIAL_OUTCOME_ANSWERED);
  add_nodes(plan.uncontacted_witnesses, 6, wire::DIAL_OUTCOME_ANSWERED);
  EXPECT_EQ(run_round(), RoundOutcome::kPassed);
  EXPECT_EQ(attempt_count, 1);
}

TEST_F(WitnessRoundTest, PassOfAServerDoesNotOutweighDroppedDialsOfUncontactedWitnesses) {
  add_nodes(plan.servers, 6, wire::DIAL_OUTCOME_ANSWERED);
  add_nodes(plan.uncontacted_witnesses, 6, wire::DIAL_OUTCOME_DROPPED);
  EXPECT_EQ(run_round(), RoundOutcome::kUncontactedFailed);
}

TEST_F(WitnessRoundTest, OneLostDialOfAContactedWitnessDoesNotRuleOutANat) {
  add_nodes(plan.servers, 1, wire::DIAL_OUTCOME_DROPPED);
  add_nodes(plan.servers, 2, wire::DIAL_OUTCOME_INCONCLUSIVE);
  add_nodes(plan.uncontacted_witnesses, 6, wire::DIAL_OUTCOME_DROPPED);
  EXPECT_EQ(run_round(), RoundOutcome::kUncontactedFailed);
  outcomes[plan.servers[1]->id] = wire::DIAL_OUTCOME_DROPPED;
  EXPECT_EQ(run_round(), RoundOutcome::kFailed);
}

TEST_F(WitnessRoundTest, BusyWitnessesLeaveThePassOfAServerInconclusive) {
  add_nodes(plan.servers, 6, wire::DIAL_OUTCOME_ANSWERED);
  add_nodes(plan.uncontacted_witnesses, 3, wire::DIAL_OUTCOME_INCONCLUSIVE);
  EXPECT_EQ(run_round(), RoundOutcome::kInconclusive);
}

TEST_F(WitnessRoundTest, NewProcessDependsOnTheContactLogsOfItsWitnesses) {
  add_nodes(plan.servers, 6, wire::DIAL_OUTCOME_ANSWERED);
  add_nodes(plan.uncontacted_witnesses, 6, wire::DIAL_OUTCOME_ANSWERED);
  options.has_unknown_contacts = true;
  nonce.set_has_short_log(true);
  EXPECT_EQ(run_round(), RoundOutcome::kPassed);
  EXPECT_EQ(attempt_count, 2);
  nonce.set_has_recent_contact(true);
  EXPECT_EQ(run_round(), RoundOutcome::kUnproven);
}

TEST_F(WitnessRoundTest, NeighborDoesNotRuleOutAPerimeterFirewall) {
  add_nodes(plan.servers, 3, wire::DIAL_OUTCOME_DROPPED);
  add_nodes(plan.uncontacted_witnesses, 1, wire::DIAL_OUTCOME_ANSWERED);
  plan.neighbor_subnet = plan.uncontacted_witnesses[0]->endpoint.address.get_subnet();
  EXPECT_EQ(run_round(), RoundOutcome::kFailed);
}

TEST_F(WitnessRoundTest, NoPassCountsWhileAllFailedWitnessesStillFail) {
  add_nodes(plan.servers, 3, wire::DIAL_OUTCOME_ANSWERED);
  add_nodes(plan.uncontacted_witnesses, 3, wire::DIAL_OUTCOME_ANSWERED);
  add_nodes(plan.failed_witnesses, 4, wire::DIAL_OUTCOME_DROPPED);
  EXPECT_EQ(run_round(), RoundOutcome::kFailed);
  outcomes[plan.failed_witnesses[3]->id] = wire::DIAL_OUTCOME_ANSWERED;
  EXPECT_EQ(run_round(), RoundOutcome::kPassed);
}

}  // namespace
}  // namespace larkspur::membership
