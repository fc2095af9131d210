#include "client/transfer_window.hpp"

#include <gtest/gtest.h>

namespace larkspur::client {
namespace {

// The two uploads of `full-scale` needed 130 and 204 MiB beside their chunks.
TEST(TransferWindowTest, ChunksLeaveMemoryForLargeNetwork) {
  EXPECT_LE(compute_gigabit_memory(6, 448) / kMiB + 130, 490);
  EXPECT_LE(compute_gigabit_memory(6, 3584) / kMiB + 204, 490);
  EXPECT_EQ(compute_gigabit_memory(3, 448) / kMiB, 384);
}

}  // namespace
}  // namespace larkspur::client
