#include "client/network_session/retry_policy.hpp"

#include <gtest/gtest.h>

#include "testing/support/virtual_loop.hpp"

namespace larkspur {
namespace {

class RetryPolicyTest : public testing::Test {
 protected:
  Task<Result<>> fail_until(TimePoint end_time, ErrorCode code) {
    if (loop.get_time() >= end_time) co_return {};
    co_return make_error(code, "outage");
  }

  static Task<bool> return_value(bool value) { co_return value; }

  Result<> run_through_outage(RetryPolicy& policy, Duration duration,
                              ErrorCode code = ErrorCode::kNetworkUnreachable) {
    const TimePoint start_time = loop.get_time();
    Result<> result = loop.run_task(policy.run_with_retries(
        [&] { return fail_until(start_time + duration, code); }, ErrorCode::kNoAgreement));
    elapsed = loop.get_time() - start_time;
    return result;
  }

  VirtualLoop loop;
  SeededRandom random{1};
  Duration elapsed{};
};

TEST_F(RetryPolicyTest, SurvivesOutagesShorterThanRetryDuration) {
  RetryPolicy policy(loop, random, 1h);
  EXPECT_TRUE(run_through_outage(policy, 59min));
  EXPECT_TRUE(run_through_outage(policy, 59min));
  EXPECT_FALSE(policy.get_delay_reason());
  EXPECT_FALSE(run_through_outage(policy, 2h));
  EXPECT_NEAR(to_seconds(elapsed), 3600, 5);
}

TEST_F(RetryPolicyTest, RetriesByDefaultOnlyAfterFirstSuccess) {
  RetryPolicy policy(loop, random, std::nullopt);
  EXPECT_FALSE(run_through_outage(policy, 1min));
  EXPECT_TRUE(run_through_outage(policy, 0s));
  EXPECT_TRUE(run_through_outage(policy, 1min));
  EXPECT_FALSE(run_through_outage(policy, RetryPolicy::kDefaultDuration + 1min));
}

TEST_F(RetryPolicyTest, WaitsTwelveHoursOnlyWhileOffline) {
  RetryPolicy policy(loop, random, std::nullopt);
  bool is_offline = true;
  policy.enable_offline_wait([&] { return return_value(is_offline); });
  EXPECT_TRUE(run_through_outage(policy, 0s));
  EXPECT_TRUE(run_through_outage(policy, 11h + 59min));
  EXPECT_FALSE(policy.get_offline_reason());
  EXPECT_FALSE(run_through_outage(policy, 13h));
  EXPECT_TRUE(policy.get_offline_reason());
  is_offline = false;
  EXPECT_FALSE(run_through_outage(policy, RetryPolicy::kDefaultDuration + 1min));
}

TEST_F(RetryPolicyTest, DoesNotCountTimeInWhichProcessWasStopped) {
  RetryPolicy policy(loop, random, 1min);
  Timer stop(loop);
  stop.schedule(10s, [this] { loop.skip_time(1h); });
  EXPECT_TRUE(run_through_outage(policy, 1h + 30s));
}

Task<> record_successes(EventLoop& loop, RetryPolicy& policy) {
  while (true) {
    policy.record_success();
    co_await sleep_for(loop, 1s);
  }
}

// Waits in a queue for a minute, and then fails once a second.
Task<Result<Payload>> fetch_lost_chunk(EventLoop& loop, RetryFilter may_retry) {
  const Error error{ErrorCode::kUnavailable, "lost"};
  co_await sleep_for(loop, 1min);
  while (may_retry(error)) co_await sleep_for(loop, 1s);
  co_return std::unexpected(error);
}

TEST_F(RetryPolicyTest, OtherSuccessesDoNotExtendTheTimeoutOfAFetch) {
  RetryPolicy policy(loop, random, 20s);
  TaskScope others(loop);
  others.spawn(record_successes(loop, policy));
  const TimePoint start_time = loop.get_time();
  std::vector<Duration> overdue_times;
  EXPECT_FALSE(loop.run_task(
      policy.run_fetch(std::bind_front(fetch_lost_chunk, std::ref(loop)),
                       {3s, [&] { overdue_times.push_back(loop.get_time() - start_time); }, 20s})));
  EXPECT_EQ(overdue_times.at(0), 1min + 3s);
  EXPECT_EQ(loop.get_time() - start_time, 1min + 20s);
}

// Without `is_answer`, most holders are silent.
Task<Result<Payload>> fail_fetch(EventLoop& loop, bool is_answer, RetryFilter may_retry) {
  const Error error{.code = ErrorCode::kUnavailable, .message = "absent", .is_answer = is_answer};
  const TimePoint end_time = loop.get_time() + 20s;
  while (may_retry(error) && loop.get_time() < end_time) co_await sleep_for(loop, 1s);
  co_return std::unexpected(error);
}

TEST_F(RetryPolicyTest, OnlyTheFirstChunkThatItsHoldersLackGetsATimeout) {
  RetryPolicy policy(loop, random, 10min);
  const auto measure_fetch = [&](bool is_answer) {
    EXPECT_TRUE(loop.run_task(policy.run_fetch(
        [](const RetryFilter&) -> Task<Result<Payload>> { co_return Payload(); }, {})));
    const TimePoint start_time = loop.get_time();
    EXPECT_FALSE(loop.run_task(policy.run_fetch(
        std::bind_front(fail_fetch, std::ref(loop), is_answer), {20s, [] {}, std::nullopt})));
    return loop.get_time() - start_time;
  };
  EXPECT_GT(measure_fetch(false), 9min);
  EXPECT_GT(measure_fetch(true), 9min);
  EXPECT_EQ(measure_fetch(true), 0s);
  EXPECT_GT(measure_fetch(false), 9min);
}

class ProgressScopeTest : public RetryPolicyTest {
 protected:
  using Operation = RetryPolicy::Operation;

  Task<> repeat_success(RetryPolicy& policy, Operation operation) {
    while (true) {
      std::ignore = co_await policy.run_with_retries(policy.get_scope(operation), [&] {
        return fail_until(loop.get_time(), ErrorCode::kUnavailable);
      });
      co_await sleep_for(loop, 1s);
    }
  }

  // Returns whether a query survives an outage of ten timeouts while `operation` succeeds.
  bool survives_beside(Operation operation, bool has_independent_requests) {
    RetryPolicy policy(loop, random, 1min, has_independent_requests);
    TaskScope others(loop);
    others.spawn(repeat_success(policy, operation));
    return run_through_outage(policy, 10min).has_value();
  }
};

TEST_F(ProgressScopeTest, OnlyWorkOfTheSameKindAndRequestIsProgress) {
  EXPECT_TRUE(survives_beside(Operation::kQuery, false));
  EXPECT_FALSE(survives_beside(Operation::kLedgerCall, false));
  EXPECT_FALSE(survives_beside(Operation::kQuery, true));
}

TEST_F(ProgressScopeTest, OtherLedgerCallsAreNoProgress) {
  RetryPolicy policy(loop, random, 1min);
  TaskScope others(loop);
  others.spawn(repeat_success(policy, Operation::kLedgerCall));
  const TimePoint end_time = loop.get_time() + 10min;
  EXPECT_FALSE(loop.run_task(policy.run_with_retries(policy.get_scope(Operation::kLedgerCall), [&] {
    return fail_until(end_time, ErrorCode::kTimeout);
  })));
}

TEST_F(ProgressScopeTest, LaterCallsGetNoNewTimeoutUntilOneSucceeds) {
  RetryPolicy policy(loop, random, 1min);
  EXPECT_FALSE(run_through_outage(policy, 1h));
  EXPECT_FALSE(run_through_outage(policy, 1h));
  EXPECT_LT(elapsed, 5s);
  EXPECT_TRUE(run_through_outage(policy, 0s));
  EXPECT_TRUE(run_through_outage(policy, 50s));
}

TEST_F(ProgressScopeTest, TimeWithoutFailingCallIsNoPartOfTheTimeout) {
  RetryPolicy policy(loop, random, 1min);
  EXPECT_FALSE(run_through_outage(policy, 1h, ErrorCode::kNoAgreement));
  loop.run_for(1h);
  EXPECT_TRUE(run_through_outage(policy, 50s));
}

TEST_F(RetryPolicyTest, ReturnsPermanentAndFinalErrorsAtOnce) {
  RetryPolicy policy(loop, random, 1h);
  for (const ErrorCode code : {ErrorCode::kInsufficientFunds, ErrorCode::kNoAgreement}) {
    EXPECT_EQ(run_through_outage(policy, 1min, code).error().code, code);
    EXPECT_EQ(elapsed, 0s);
  }
}

}  // namespace
}  // namespace larkspur
