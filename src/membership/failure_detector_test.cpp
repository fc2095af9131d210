#include "membership/failure_detector.hpp"

#include <gtest/gtest.h>

namespace larkspur::membership {
namespace {

using Verdict = FailureDetector::Verdict;

struct FailureDetectorTest : testing::Test {
  // Runs probes one after another, until one has a verdict or `limit` has passed.
  Verdict run_probes(wire::DialOutcome outcome, Duration limit = 10min) {
    const TimePoint end_time = evidence.now + limit;
    Verdict verdict = Verdict::kNone;
    while (verdict == Verdict::kNone && evidence.now < end_time) {
      advance_time(kRedialDelay);
      const auto probe = detector.start_probe(evidence);
      advance_time(is_timeout(outcome) ? kProbeTimeout : 100ms);
      verdict = detector.finish_probe(probe, outcome, evidence);
    }
    return verdict;
  }

  void advance_time(Duration duration) {
    evidence.now += duration;
    if (is_online) evidence.contact_time = evidence.now;
  }

  Duration get_elapsed_time() const { return evidence.now.time_since_epoch(); }

  FailureDetector detector;
  FailureDetector::Evidence evidence;
  bool is_online = true;
};

TEST_F(FailureDetectorTest, ReportsASilentPeerBeforeItEvictsIt) {
  EXPECT_EQ(run_probes(wire::DIAL_OUTCOME_DROPPED), Verdict::kReport);
  EXPECT_GE(get_elapsed_time(), kReportDelay);
  EXPECT_EQ(run_probes(wire::DIAL_OUTCOME_DROPPED), Verdict::kEvict);
  EXPECT_LE(get_elapsed_time(), kEvictionDelay + kProbeTimeout);
}

TEST_F(FailureDetectorTest, ReportsOfOthersEvictOnlyWithAnOwnFailure) {
  evidence.is_confirmed = true;
  EXPECT_EQ(run_probes(wire::DIAL_OUTCOME_ANSWERED), Verdict::kAlive);
  EXPECT_EQ(run_probes(wire::DIAL_OUTCOME_DROPPED, 1ms), Verdict::kEvict);
}

TEST_F(FailureDetectorTest, OneUnhedgedStallDoesNotEvict) {
  evidence.is_confirmed = true;
  evidence.hedge_delay = kProbeTimeout;
  EXPECT_EQ(run_probes(wire::DIAL_OUTCOME_STALLED, 1ms), Verdict::kNone);
  EXPECT_EQ(run_probes(wire::DIAL_OUTCOME_STALLED, 1ms), Verdict::kEvict);
}

TEST_F(FailureDetectorTest, OneRefusalDoesNotEvict) {
  EXPECT_EQ(run_probes(wire::DIAL_OUTCOME_REJECTED, 1ms), Verdict::kNone);
  EXPECT_EQ(run_probes(wire::DIAL_OUTCOME_REJECTED, 1ms), Verdict::kEvict);
}

TEST_F(FailureDetectorTest, NodeThatHearsNobodyWaitsForTheGracePeriod) {
  is_online = false;
  EXPECT_EQ(run_probes(wire::DIAL_OUTCOME_DROPPED), Verdict::kEvict);
  EXPECT_GT(get_elapsed_time(), kMaxGracePeriod);
}

TEST_F(FailureDetectorTest, OverloadExcusesOnlyAPeerWhoseHostAcceptsConnections) {
  evidence.is_overloaded = true;
  EXPECT_EQ(run_probes(wire::DIAL_OUTCOME_STALLED, 2min), Verdict::kNone);
  EXPECT_EQ(run_probes(wire::DIAL_OUTCOME_DROPPED, 1ms), Verdict::kEvict);
}

TEST_F(FailureDetectorTest, OverloadWithoutSlowDialsDefersOnlyAnUnconfirmedEviction) {
  evidence.is_overloaded = true;
  evidence.has_slow_dials = false;
  EXPECT_EQ(run_probes(wire::DIAL_OUTCOME_STALLED, kReportDelay), Verdict::kReport);
  EXPECT_EQ(run_probes(wire::DIAL_OUTCOME_STALLED), Verdict::kEvict);
  EXPECT_GE(get_elapsed_time(), kMaxGracePeriod);
}

TEST_F(FailureDetectorTest, DisputeExcusesAStallButNoClosedPort) {
  evidence.is_confirmed = true;
  evidence.is_disputed = true;
  EXPECT_EQ(run_probes(wire::DIAL_OUTCOME_UNANSWERED, 1ms), Verdict::kAlive);
  EXPECT_EQ(run_probes(wire::DIAL_OUTCOME_DROPPED, 1ms), Verdict::kEvict);
}

TEST_F(FailureDetectorTest, OverloadedPeerGetsNoHedgeAndIsNoSuspect) {
  evidence.is_overloaded = true;
  for (int probe_index = 0; probe_index < 3; ++probe_index) {
    const auto probe = detector.start_probe(evidence);
    EXPECT_EQ(detector.get_probe_time(), TimePoint::max());
    advance_time(kProbeTimeout);
    EXPECT_EQ(detector.finish_probe(probe, wire::DIAL_OUTCOME_STALLED, evidence), Verdict::kNone);
    EXPECT_FALSE(detector.is_suspect());
  }
}

TEST_F(FailureDetectorTest, ProbeThatSpansAnOwnPauseProvesNothing) {
  evidence.is_confirmed = true;
  const auto probe = detector.start_probe(evidence);
  advance_time(1min);
  EXPECT_EQ(detector.finish_probe(probe, wire::DIAL_OUTCOME_DROPPED, evidence), Verdict::kNone);
  EXPECT_EQ(detector.get_probe_time(), evidence.now + kRedialDelay);
}

}  // namespace
}  // namespace larkspur::membership
