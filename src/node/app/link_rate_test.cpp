#include "node/app/link_rate.hpp"

#include <gtest/gtest.h>

#include "testing/support/virtual_loop.hpp"

namespace larkspur::node_app {
namespace {

// A first-in first-out link. Each request also takes 400 ms for its round trips.
struct Uplink {
  Task<Result<>> send_bytes(size_t byte_count) {
    idle_time =
        std::max(idle_time, loop.get_time()) + from_seconds(static_cast<double>(byte_count) / rate);
    co_await sleep_for(loop, idle_time - loop.get_time() + 400ms);
    co_return {};
  }

  double rate;
  VirtualLoop loop;
  TimePoint idle_time;
};

TEST(UplinkTest, MeasuresEveryRateThatAffectsTheBandCountWithin20Seconds) {
  for (const double megabit_rate : {1, 5, 20, 64}) {
    Uplink link{.rate = megabit_rate * 1e6 / 8};
    const auto rate = link.loop.run_task(
        measure_link(link.loop, [&](size_t byte_count) { return link.send_bytes(byte_count); }));
    EXPECT_NEAR(static_cast<double>(rate.value()) / link.rate, 0.9, 0.1) << megabit_rate;
    EXPECT_LT(link.loop.get_time().time_since_epoch(), 20s);
  }
}

TEST(UplinkTest, SubtractsTheRoundTripsOnFastLinks) {
  for (const double megabit_rate : {100, 256, 1000}) {
    Uplink link{.rate = megabit_rate * 1e6 / 8};
    const auto rate = link.loop.run_task(
        measure_link(link.loop, [&](size_t byte_count) { return link.send_bytes(byte_count); }));
    EXPECT_NEAR(static_cast<double>(rate.value()) / link.rate, 1, 0.06) << megabit_rate;
  }
}

}  // namespace
}  // namespace larkspur::node_app
