#include <gtest/gtest.h>

#include "node/storage/store_fixture.hpp"

namespace larkspur::storage {
namespace {

// Forwards to a VirtualLoop, and can withhold one offloaded function, as a stalled disk does.
class StallingLoop final : public EventLoop {
 public:
  explicit StallingLoop(VirtualLoop& loop) : loop_(loop) {}

  TimePoint get_time() const override { return loop_.get_time(); }
  UnixTime get_unix_time() const override { return loop_.get_unix_time(); }
  TimerId schedule_timer(Duration delay, Callback callback) override {
    return loop_.schedule_timer(delay, std::move(callback));
  }
  void cancel_timer(TimerId id) override { loop_.cancel_timer(id); }
  void offload_work(WorkKind kind, Callback work, Callback completion) override {
    loop_.schedule_timer(
        std::exchange(next_work_delay_, 0s),
        [this, kind, work = std::move(work), completion = std::move(completion)]() mutable {
          loop_.offload_work(kind, std::move(work), std::move(completion));
        });
  }

  void delay_next_work(Duration delay) { next_work_delay_ = delay; }

 private:
  VirtualLoop& loop_;
  Duration next_work_delay_ = 0s;
};

class StalledWriterTest : public StoreFixture {
 protected:
  void SetUp() override {
    store = SegmentStore::open(stalling_loop, options).value();
    for (const NewChunk& chunk : {corrupt, intact}) ASSERT_TRUE(put_chunk(chunk));
    overwrite_bytes(list_segments().at(0), 9000, "damage");
  }

  void TearDown() override {
    store.reset();
    loop.run_for(1h);
  }

  void stall_writer(Duration duration) {
    stalling_loop.delay_next_work(duration);
    ASSERT_FALSE(loop.run_task(run_with_timeout(loop, 1ms, store->probe_disk())));
  }

  StallingLoop stalling_loop{loop};
  const NewChunk corrupt = make_chunk(1);
  const NewChunk intact = make_chunk(2);
};

TEST_F(StalledWriterTest, CorruptReadsWaitForOneTimeoutInTotal) {
  stall_writer(10min);
  const TimePoint start_time = loop.get_time();
  for (int count = 0; count < 40; ++count)
    EXPECT_EQ(get_chunk(corrupt).error().code, ErrorCode::kIoError);
  expect_readable(intact);
  EXPECT_EQ(loop.get_time() - start_time, 5s);

  loop.run_for(10min);
  EXPECT_EQ(get_chunk(corrupt).error().code, ErrorCode::kCorruptData);
  expect_exact_content({intact});
}

TEST_F(StalledWriterTest, CorruptReadWaitsForASlowWriter) {
  stall_writer(4s);
  EXPECT_EQ(get_chunk(corrupt).error().code, ErrorCode::kCorruptData);
  expect_exact_content({intact});
}

}  // namespace
}  // namespace larkspur::storage
