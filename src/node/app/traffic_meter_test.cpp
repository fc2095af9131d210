#include "node/app/traffic_meter.hpp"

#include <gtest/gtest.h>

#include "testing/support/virtual_loop.hpp"

namespace larkspur::node_app {
namespace {

constexpr uint64_t kLimit = 1024 * kGiB;
constexpr uint64_t kLinkRate = 100 * kMiB;

// The virtual clock starts at 08:00 on 15 January, so the month ends after 736 hours.
class TrafficMeterTest : public testing::Test, StateStore {
 protected:
  void SetUp() override { restart_node(); }

  void restart_node() { ASSERT_TRUE(try_restart_node()); }

  Result<> try_restart_node() {
    process_bytes = 0;
    meter.emplace(loop, config, static_cast<StateStore&>(*this),
                  TrafficMeter::Hooks{[this] { return process_bytes; },
                                      [this](TrafficRates new_rates) { rates = new_rates; }});
    return loop.run_task(meter->start_metering());
  }

  // Transfers all that the rates and `demand` allow, and returns the number of bytes.
  uint64_t transfer_for(Duration duration, TrafficRates demand = {kLinkRate, kLinkRate}) {
    const uint64_t initial_bytes = process_bytes;
    for (constexpr Duration kStep = 5s; duration > 0s; duration -= kStep) {
      process_bytes +=
          kStep / 1s *
          (std::min(rates.upload, demand.upload) + std::min(rates.download, demand.download));
      loop.run_for(kStep);
    }
    return process_bytes - initial_bytes;
  }

  Task<Result<std::string>> load_value(std::string name) override { co_return saved_values[name]; }
  Task<Result<>> save_value(std::string name, std::string value) override {
    saved_values[name] = value;
    co_return {};
  }

  VirtualLoop loop;
  NodeConfig config{.monthly_traffic_limit = kLimit, .traffic_reset_day = 15};
  std::map<std::string, Result<std::string>> saved_values;
  uint64_t process_bytes = 0;
  TrafficRates rates;
  std::optional<TrafficMeter> meter;
};

TEST_F(TrafficMeterTest, EndlessDemandAndDailyCrashesNeitherExceedTheLimitNorEndTheService) {
  uint64_t total_bytes = 0;
  for (int day = 0; day < 31; ++day) {
    const uint64_t day_bytes = transfer_for(day == 0 ? 16h - 10s : 24h);
    EXPECT_GT(day_bytes, kLimit / 31 / 5) << day;
    EXPECT_TRUE(meter->is_pacing());
    total_bytes += day_bytes;
    restart_node();
  }
  EXPECT_LT(total_bytes, kLimit / 100 * 92);
  EXPECT_GT(total_bytes, kLimit / 100 * 89);

  transfer_for(1min, {});
  EXPECT_FALSE(meter->is_pacing());
  EXPECT_EQ(transfer_for(1min), 120 * kLinkRate);
}

TEST_F(TrafficMeterTest, ACatchUpLeavesTheFullRateToReaders) {
  transfer_for(24h, {.download = kLinkRate});
  EXPECT_LT(rates.download, kMiB);
  EXPECT_GT(rates.upload, kLinkRate);
}

TEST_F(TrafficMeterTest, ALimitThatIsSetLaterCountsTheEarlierTraffic) {
  config.monthly_traffic_limit.reset();
  rates = {kLinkRate, kLinkRate};
  ASSERT_GT(transfer_for(2h), kLimit);
  config.monthly_traffic_limit = kLimit;
  restart_node();
  EXPECT_EQ(transfer_for(1h), 0);
  transfer_for(31 * 24h, {});
  EXPECT_EQ(transfer_for(1min), 120 * kLinkRate);
}

TEST_F(TrafficMeterTest, TheCountSurvivesAWrongClockAndStillEndsWithItsMonth) {
  transfer_for(2h, {kMiB, kMiB});
  for (const bool should_restart : {false, true}) {
    for (const int day_count : {31, 35, -35, 4000, -20000}) {
      const uint64_t initial_bytes = meter->get_used_bytes();
      loop.step_unix_time(day_count * 24h);
      const uint64_t added_bytes = transfer_for(2h, {kKiB, kKiB});
      ASSERT_TRUE(loop.run_task(meter->save_count()));
      loop.step_unix_time(-day_count * 24h);
      if (should_restart) restart_node();
      transfer_for(1min, {});
      EXPECT_EQ(meter->get_used_bytes(), initial_bytes + added_bytes * 11 / 10) << day_count;
    }
  }
  transfer_for(31 * 24h, {});
  EXPECT_EQ(meter->get_used_bytes(), 0);
}

TEST_F(TrafficMeterTest, AReadErrorDoesNotResetTheCountOfALimit) {
  saved_values["traffic"] = make_error(ErrorCode::kIoError, "input/output error");
  EXPECT_FALSE(try_restart_node());
  config.monthly_traffic_limit.reset();
  EXPECT_TRUE(try_restart_node());
}

TEST_F(TrafficMeterTest, KeepsTheRateSettings) {
  config.upload_limit = kMiB;
  restart_node();
  EXPECT_EQ(rates.upload, kMiB);
}

}  // namespace
}  // namespace larkspur::node_app
