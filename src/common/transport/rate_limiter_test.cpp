#include "common/transport/rate_limiter.hpp"

#include <gtest/gtest.h>

#include "common/core/bytes.hpp"
#include "testing/support/virtual_loop.hpp"

namespace larkspur::transport {
namespace {

constexpr double kRate = kMiB;

// Moves as many bytes as the limiter allows.
struct GreedySender {
  GreedySender(RateLimiter& rate_limiter, bool is_background_sender)
      : limiter(rate_limiter), is_background(is_background_sender) {
    send_bytes();
  }

  void send_bytes() {
    while (const size_t size = limiter.request_allowance(
               waiter, is_background ? Priority::kBackground : Priority::kClient)) {
      limiter.charge_bytes(static_cast<int64_t>(size));
      sent_bytes += static_cast<double>(size);
    }
  }

  RateLimiter& limiter;
  bool is_background;
  double sent_bytes = 0;
  RateLimiter::Waiter waiter{[this] { send_bytes(); }};
};

TEST(RateLimiterTest, SharesRateEquallyAndBackgroundYields) {
  VirtualLoop loop;
  RateLimiter limiter(loop, kMiB);
  std::optional<GreedySender> first(std::in_place, limiter, false);
  std::optional<GreedySender> second(std::in_place, limiter, false);
  GreedySender background(limiter, true);
  loop.run_for(100s);
  EXPECT_NEAR(first->sent_bytes, 50 * kRate, 0.2 * kRate);
  EXPECT_NEAR(second->sent_bytes, 50 * kRate, 0.2 * kRate);
  EXPECT_EQ(background.sent_bytes, 0);
  first.reset();
  second.reset();
  loop.run_for(10s);
  EXPECT_NEAR(background.sent_bytes, 10 * kRate, 0.2 * kRate);
}

TEST(RateLimiterTest, TakesUnthrottledBytesFromPayloads) {
  VirtualLoop loop;
  RateLimiter limiter(loop, kMiB);
  GreedySender sender(limiter, false);
  limiter.charge_bytes(4 * kMiB);
  loop.run_for(10s);
  EXPECT_NEAR(sender.sent_bytes, 6 * kRate, 0.2 * kRate);
}

}  // namespace
}  // namespace larkspur::transport
