#include "common/rpc/peer_health.hpp"

#include <gtest/gtest.h>

#include "common/rpc/peer_error.hpp"

namespace larkspur {
namespace {

Error make_answer(ErrorCode code, Duration retry_delay = 0s) {
  return make_peer_error(code, "", retry_delay).error();
}

Error make_timeout(CallPhase phase) {
  return {.code = ErrorCode::kTimeout, .message = "", .timeout_phase = phase};
}

TEST(ErrorClass, DependsOnWhoReportedTheCode) {
  EXPECT_EQ(classify_error(make_busy_error("").error()), ErrorClass::kLocal);
  EXPECT_EQ(classify_error(make_answer(ErrorCode::kBusy)), ErrorClass::kBusy);
  EXPECT_EQ(classify_error({ErrorCode::kHashMismatch, ""}), ErrorClass::kFaulty);
  EXPECT_EQ(classify_error(make_answer(ErrorCode::kHashMismatch)), ErrorClass::kRejected);
  EXPECT_EQ(classify_error({ErrorCode::kUnsupportedVersion, ""}), ErrorClass::kUnreachable);
  EXPECT_EQ(classify_error(make_answer(ErrorCode::kUnsupportedVersion)), ErrorClass::kUnsupported);
}

TEST(ErrorClass, OnlyATimeoutAfterTheConnectIsCausedByLoad) {
  EXPECT_FALSE(is_caused_by_load(make_timeout(CallPhase::kConnect)));
  EXPECT_TRUE(is_caused_by_load(make_timeout(CallPhase::kHandshake)));
}

TEST(PeerHealth, ConcurrentFailuresLengthenTheBackoffOnce) {
  PeerHealth health;
  for (const Duration time : {0ms, 10ms, 1000ms, 1010ms}) {
    health.record_error(make_timeout(CallPhase::kRequest), TimePoint(time));
  }
  EXPECT_EQ(health.get_failure_count(), 2);
  EXPECT_EQ(health.get_retry_time(), TimePoint(3s));
  health.record_error(make_answer(ErrorCode::kNotFound), TimePoint(2s));
  EXPECT_FALSE(health.is_backing_off(TimePoint(2s)));
}

TEST(PeerHealth, BusyPeerGetsABoundedDelayAndNoFailure) {
  PeerHealth health;
  health.record_error(make_busy_error("a local bound").error(), {});
  EXPECT_FALSE(health.is_backing_off({}));
  health.record_error(make_answer(ErrorCode::kBusy, 1h), {});
  EXPECT_EQ(health.get_retry_time(), TimePoint(2s));
  EXPECT_EQ(health.get_failure_count(), 0);
}

TEST(PeerHealthTable, ForgetsOnlyTheLeastRecentlyUsedPeers) {
  PeerHealthTable<int> table(2);
  for (const int key : {1, 2, 3, 1, 4, 5}) {
    table.update_health(key).record_error(make_timeout(CallPhase::kConnect), {});
  }
  EXPECT_TRUE(table.get_health(1).is_backing_off({}));
  EXPECT_FALSE(table.get_health(2).is_backing_off({}));
}

}  // namespace
}  // namespace larkspur
