#include "node/membership/failure_detector.hpp"

#include <gtest/gtest.h>

namespace larkspur::membership {
namespace {

using enum ProbeOutcome;
using Action = FailureDetector::Action;
using Load = FailureDetector::Load;
using Reports = FailureDetector::Reports;

struct FailureDetectorTest : testing::Test {
  Action run_probe(ProbeOutcome outcome) {
    advance_time(kRedialDelay);
    const auto probe = detector.start_probe(evidence);
    const bool is_timeout = outcome == kDropped || outcome == kStalled || outcome == kUnanswered;
    advance_time(is_timeout ? probe.timeout : 100ms);
    return detector.finish_probe(probe, outcome, evidence);
  }

  // Runs probes one after another. Returns whether one causes `action` within `timeout`.
  bool run_until(Action action, ProbeOutcome outcome, Duration timeout = 10min) {
    for (const TimePoint end_time = evidence.now + timeout; evidence.now < end_time;) {
      const Action result = run_probe(outcome);
      if (result == action) return true;
      EXPECT_NE(result, Action::kEvict);
    }
    return false;
  }

  void advance_time(Duration duration) {
    evidence.now += duration;
    if (is_online) evidence.contact_time = evidence.now;
    if (is_peer_sending) detector.record_message(evidence.now);
  }

  Duration get_elapsed_time() const { return evidence.now.time_since_epoch(); }

  FailureDetector detector;
  FailureDetector::Evidence evidence;
  bool is_online = true;
  bool is_peer_sending = false;
};

TEST_F(FailureDetectorTest, ReportsASilentPeerBeforeItEvictsIt) {
  EXPECT_TRUE(run_until(Action::kReport, kDropped));
  EXPECT_GE(get_elapsed_time(), kReportDelay);
  EXPECT_EQ(run_probe(kDropped), Action::kEvict);
  EXPECT_LE(get_elapsed_time(), kEvictionDelay + kProbeTimeout);
}

TEST_F(FailureDetectorTest, ReportsOfOthersEvictOnlyWithAnOwnFailure) {
  evidence.reports = Reports::kConfirmed;
  EXPECT_EQ(run_probe(kAnswered), Action::kKeep);
  EXPECT_EQ(run_probe(kDropped), Action::kEvict);
}

TEST_F(FailureDetectorTest, ConfirmedStallEvictsUnderSaturationOnlyAfterTheGracePeriod) {
  evidence.reports = Reports::kConfirmed;
  evidence.load = Load::kSaturated;
  EXPECT_TRUE(run_until(Action::kEvict, kStalled, kMaxGracePeriod + kProbeTimeout));
  EXPECT_GE(get_elapsed_time(), kMaxGracePeriod);
}

TEST_F(FailureDetectorTest, OneRefusalDoesNotEvict) {
  EXPECT_EQ(run_probe(kRefused), Action::kNone);
  EXPECT_EQ(run_probe(kRefused), Action::kEvict);
}

TEST_F(FailureDetectorTest, NodeThatHearsNobodyWaitsForTheGracePeriod) {
  is_online = false;
  EXPECT_FALSE(run_until(Action::kReport, kDropped, kMaxGracePeriod));
  EXPECT_EQ(run_probe(kDropped), Action::kEvict);
}

TEST_F(FailureDetectorTest, SaturationExemptsOnlyAPeerWhoseHostAcceptsConnections) {
  evidence.load = Load::kSaturated;
  EXPECT_FALSE(run_until(Action::kReport, kStalled, 2min));
  EXPECT_EQ(run_probe(kDropped), Action::kReport);
  evidence.reports = Reports::kConfirmed;
  EXPECT_EQ(run_probe(kDropped), Action::kEvict);
}

TEST_F(FailureDetectorTest, StallUnderOverloadEvictsASiblingOnlyOnceItIsConfirmed) {
  evidence.load = Load::kOverloaded;
  EXPECT_TRUE(run_until(Action::kReport, kStalled, kReportDelay));
  EXPECT_FALSE(run_until(Action::kEvict, kStalled));
  evidence.reports = Reports::kConfirmed;
  EXPECT_EQ(run_probe(kStalled), Action::kEvict);
}

TEST_F(FailureDetectorTest, StallUnderOverloadEvictsABucketEntryAfterTheGracePeriod) {
  evidence.load = Load::kOverloaded;
  evidence.reports = Reports::kUnavailable;
  EXPECT_TRUE(run_until(Action::kEvict, kStalled, kMaxGracePeriod + kProbeTimeout));
  EXPECT_GE(get_elapsed_time(), kMaxGracePeriod);
}

TEST_F(FailureDetectorTest, DisputeExemptsAStallButNoClosedPort) {
  evidence.reports = Reports::kDisputed;
  EXPECT_EQ(run_probe(kUnanswered), Action::kKeep);
  EXPECT_EQ(run_probe(kDropped), Action::kEvict);
}

TEST_F(FailureDetectorTest, MessageExemptsAMissingAnswerOnlyUnderLoad) {
  is_peer_sending = true;
  EXPECT_EQ(run_probe(kStalled), Action::kKeep);
  EXPECT_EQ(run_probe(kUnanswered), Action::kNone);
  evidence.load = Load::kOverloaded;
  EXPECT_EQ(run_probe(kUnanswered), Action::kKeep);
}

TEST_F(FailureDetectorTest, MessageExemptsAMissingAnswerOnASlowLink) {
  is_peer_sending = true;
  evidence.is_link_slow = true;
  EXPECT_EQ(run_probe(kUnanswered), Action::kKeep);
}

TEST_F(FailureDetectorTest, LastMessageOfAStoppedPeerDoesNotExemptALongProbe) {
  evidence.load = Load::kOverloaded;
  const auto probe = detector.start_probe(evidence);
  advance_time(1s);
  detector.record_message(evidence.now);
  advance_time(probe.timeout + 1s);
  EXPECT_EQ(detector.finish_probe(probe, kStalled, evidence), Action::kReport);
}

TEST_F(FailureDetectorTest, SaturatedPeerGetsNoHedgeAndIsNoSuspect) {
  evidence.load = Load::kSaturated;
  for (int probe_index = 0; probe_index < 3; ++probe_index) {
    const auto probe = detector.start_probe(evidence);
    EXPECT_EQ(detector.get_probe_time(), TimePoint::max());
    advance_time(kProbeTimeout);
    EXPECT_EQ(detector.finish_probe(probe, kStalled, evidence), Action::kNone);
    EXPECT_FALSE(detector.is_suspect());
  }
}

TEST_F(FailureDetectorTest, ProbeThatSpansAnOwnPauseProvesNothing) {
  evidence.reports = Reports::kConfirmed;
  const auto probe = detector.start_probe(evidence);
  advance_time(1min);
  EXPECT_EQ(detector.finish_probe(probe, kDropped, evidence), Action::kNone);
  EXPECT_EQ(detector.get_probe_time(), evidence.now + kRedialDelay);
}

}  // namespace
}  // namespace larkspur::membership
