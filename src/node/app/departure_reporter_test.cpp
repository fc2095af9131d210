#include "node/app/departure_reporter.hpp"

#include <gtest/gtest.h>

#include "testing/support/virtual_loop.hpp"

namespace larkspur::node_app {
namespace {

class DepartureReporterTest : public testing::Test {
 protected:
  Task<Result<>> send_report(int& count) {
    co_await sleep_for(loop, is_ledger_up ? 100ms : 5s);
    if (!is_ledger_up) co_return make_error(ErrorCode::kLedgerUnavailable, "down");
    ++count;
    co_return {};
  }

  Duration measure_wait() {
    const TimePoint start_time = loop.get_time();
    loop.run_task(reporter.wait_for_report());
    return loop.get_time() - start_time;
  }

  VirtualLoop loop;
  bool is_ledger_up = true;
  bool is_handed_off = false;
  int report_count = 0;
  bool is_leaving = false;
  int return_count = 0;
  DepartureReporter::Hooks hooks{
      [this] { return is_handed_off; }, [this] { return send_report(report_count); },
      [this] { return is_leaving; }, [this] { return send_report(return_count); }};
  DepartureReporter reporter{loop, hooks, /*may_be_departed=*/false};
};

TEST_F(DepartureReporterTest, ReportsReturnOnceAfterCancellation) {
  is_handed_off = is_leaving = true;
  loop.run_for(2min);
  is_handed_off = false;
  loop.run_for(2min);
  EXPECT_EQ(return_count, 0);
  is_leaving = false;
  loop.run_for(2s);
  EXPECT_EQ(return_count, 1);
  loop.run_for(1h);
  EXPECT_EQ(return_count, 1);
}

TEST_F(DepartureReporterTest, ReportsReturnAfterRestartAndLedgerOutage) {
  is_ledger_up = false;
  const auto restarted = std::make_unique<DepartureReporter>(loop, hooks, /*may_be_departed=*/true);
  loop.run_for(1h);
  is_ledger_up = true;
  loop.run_for(10s);
  EXPECT_EQ(return_count, 1);
}

TEST_F(DepartureReporterTest, ReportsEachDepartureOnceBeforeItsVerdict) {
  for (int expected_count = 1; expected_count <= 2; ++expected_count) {
    is_handed_off = false;
    EXPECT_EQ(measure_wait(), 0s);
    is_handed_off = true;
    EXPECT_EQ(measure_wait(), 100ms);
    EXPECT_EQ(report_count, expected_count);
    loop.run_for(1h);
    EXPECT_EQ(report_count, expected_count);
  }
}

TEST_F(DepartureReporterTest, WaitsBrieflyAndRetriesWhileLedgerIsDown) {
  is_ledger_up = false;
  is_handed_off = true;
  EXPECT_EQ(measure_wait(), 2s);
  loop.run_for(10s);
  EXPECT_EQ(measure_wait(), 0s);
  is_ledger_up = true;
  loop.run_for(2min);
  EXPECT_EQ(report_count, 1);
}

}  // namespace
}  // namespace larkspur::node_app
