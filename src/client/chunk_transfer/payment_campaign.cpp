// Full-size simulations for `make datapath-campaign`.
#include "client/chunk_transfer/payment_fixture.hpp"

namespace larkspur::sim {
namespace {

TEST_F(PaymentTest, FaultsDoNotChangeTheCostOf80000Chunks) {
  upload_with_faults(60, {10, 55, 65}, {"file", 80'000, 256 * kKiB}, 15s);
}

}  // namespace
}  // namespace larkspur::sim
