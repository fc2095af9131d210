#include "tests/membership/fixture.hpp"

namespace larkspur::membership_sim {
namespace {

class SharedCoreTest : public RouterFixture {
 protected:
  void start_members(size_t core_count, size_t member_count_per_core, const sim::CpuCosts& costs) {
    for (size_t core_index = 0; core_index < core_count; ++core_index) {
      sim::Processor& core = world.add_processor(costs);
      for (size_t index = 0; index < member_count_per_core; ++index) {
        network.start_new_member().host.loop.set_processor(core);
      }
    }
  }
};

// The handshakes alone need 65 s of each core. Without DialWindow they queue past their timeouts,
// and the repeated dials keep the cores saturated for over 5 minutes.
TEST_F(SharedCoreTest, StartThatSaturatesTheCoresDoesNotCollapse) {
  start_network(5);
  start_members(3, 33, {.handshake = 10ms, .message = 300us});
  EXPECT_TRUE(world.run_until([&] { return network.has_final_states(); }, 3min, 1s));
  world.run_for(1min);
  EXPECT_EQ(count_evictions(), 0);
  EXPECT_TRUE(network.wait_until_converged(0s));
}

}  // namespace
}  // namespace larkspur::membership_sim
