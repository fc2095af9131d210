// A full-size simulation for `make replication-campaign`. It takes minutes and 4 GB.
#include "node/replication/comparison_fixture.hpp"

namespace larkspur::replication {
namespace {

TEST(CatchUp, AnIdenticalNeighborCostsNoMoreAtFullSize) {
  EXPECT_LE(measure_comparison_bytes(700'000), 4 * kKiB);
}

}  // namespace
}  // namespace larkspur::replication
