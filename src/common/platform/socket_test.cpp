#include "common/platform/socket.hpp"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "common/platform/socket_options.hpp"

namespace larkspur::platform {
namespace {

TEST(SendWindowTest, HasCapacityIfTheKernelHidesItsCounters) {
  // Every getsockopt call fails for this socket, as some do under qemu-user.
  EXPECT_GT(SendWindow().measure_capacity(-1), 0);
}

TEST(SendWindowTest, OnlyAcknowledgedBytesPermitLargeWrites) {
  constexpr uint64_t kWindowSize = 50'000;
  constexpr uint64_t kRoundTripMicroseconds = 100'000;
  const auto compute_limit = [](bool is_bulk, uint64_t acknowledged_size) {
    return compute_unsent_limit(is_bulk, kWindowSize, kRoundTripMicroseconds, acknowledged_size);
  };
  EXPECT_EQ(compute_unsent_watermark(kWindowSize, kRoundTripMicroseconds), 16'384);
  EXPECT_EQ(compute_limit(false, 0), 16'384);
  EXPECT_EQ(compute_limit(true, 0), 65'536);
  EXPECT_EQ(compute_limit(false, 1'000'000), 50'000);
  EXPECT_EQ(compute_limit(true, 1'000'000), 200'000);
}

TEST(SocketTest, TheTimeoutOutlastsSeveralKeepalivesOnlyWhileIdle) {
  const Socket socket = create_socket(AF_INET);
  const auto get_option = [&](int name) {
    int value = 0;
    socklen_t size = sizeof(value);
    getsockopt(socket, IPPROTO_TCP, name, &value, &size);
    return value;
  };
  enter_keepalive_mode(socket, 220);
  EXPECT_GT(get_option(TCP_USER_TIMEOUT) / 1000,
            get_option(TCP_KEEPIDLE) + (3 * get_option(TCP_KEEPINTVL)));
  leave_keepalive_mode(socket);
  EXPECT_EQ(get_option(TCP_USER_TIMEOUT), kAcknowledgementTimeoutSeconds * 1000);
  close_socket(socket);
}

}  // namespace
}  // namespace larkspur::platform
