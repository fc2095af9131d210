#include "node/replication/monitored_store.hpp"

#include <gtest/gtest.h>

#include "testing/world/world.hpp"

namespace larkspur::replication {
namespace {

// The disk finishes none of the writes that the fixture starts.
class StalledWrites : public ::testing::Test {
 protected:
  StalledWrites() {
    host.disk.is_stalled = true;
    for (int index = 0; index < 3; ++index) {
      writes.push_back(store.put_chunk(world.get_random().generate_id<ChunkAddress>(), {}));
      writes.back().start();
    }
  }

  // Lets the process run for 1 s in every 4 s.
  void run_starved(Duration duration) {
    for (const TimePoint end_time = world.get_time() + duration; world.get_time() < end_time;) {
      host.loop.set_paused(true);
      world.run_for(3s);
      host.loop.set_paused(false);
      world.run_for(1s);
    }
  }

  sim::World world{{}};
  sim::Host& host = world.add_host();
  sim::SimulatedStore disk{host.loop, world.get_random(), host.disk};
  int health_change_count = 0;
  MonitoredStore store{
      host.loop, disk, {.on_write = [] {}, .on_health_change = [this] { ++health_change_count; }}};
  std::vector<Task<Result<>>> writes;
};

TEST_F(StalledWrites, FailTheDiskAfterTheTimeout) {
  world.run_for(30s);
  EXPECT_FALSE(store.get_failure());
  world.run_for(5s);
  EXPECT_EQ(store.get_failure(), "a test write has not finished after 30 s");
}

TEST_F(StalledWrites, DoNotFailTheDiskOfAProcessWithoutCpuTime) {
  run_starved(2min);
  host.disk.is_stalled = false;
  run_starved(1min);
  EXPECT_EQ(health_change_count, 0);
}

TEST_F(StalledWrites, FailTheDiskEvenIfTheProcessStaysWithoutCpuTime) {
  run_starved(20min);
  EXPECT_TRUE(store.get_failure());
}

TEST_F(StalledWrites, DoNotFailADiskThatFinishesEarlierWrites) {
  for (int index = 0; index < 5; ++index) {
    world.run_for(20s);
    host.disk.content.replicas[world.get_random().generate_id<ChunkAddress>()] = {};
  }
  host.disk.is_stalled = false;
  world.run_for(1min);
  EXPECT_EQ(health_change_count, 0);
}

}  // namespace
}  // namespace larkspur::replication
