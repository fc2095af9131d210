#include "platform/socket.hpp"

#include <gtest/gtest.h>

namespace larkspur::platform {
namespace {

TEST(SendWindowTest, HasCapacityIfTheKernelHidesItsCounters) {
  // Every getsockopt call fails for this socket, as some do under qemu-user.
  EXPECT_GT(SendWindow().measure_capacity(-1), 0);
}

}  // namespace
}  // namespace larkspur::platform
