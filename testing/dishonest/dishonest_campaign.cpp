// Full-size simulations for `make datapath-campaign`.
#include "testing/dishonest/dishonest_fixture.hpp"

namespace larkspur::sim {
namespace {

TEST_F(DishonestTest, 80000ChunksCompleteWhileFivePercentOfTheNodesRefuseQuotes) {
  expect_upload_despite_refusals(60, 80'000);
}

}  // namespace
}  // namespace larkspur::sim
