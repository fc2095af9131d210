#include "client/chunk_transfer/payer.hpp"

#include <gtest/gtest.h>

#include "common/core/async.hpp"
#include "common/rpc/forwarding_transport.hpp"
#include "testing/world/world.hpp"

namespace larkspur::chunk_transfer {
namespace {

// Answers after `round_trip` that no chunk is paid.
class ScriptedLedger final : public ForwardingTransport {
 public:
  explicit ScriptedLedger(const NetworkContext& context)
      : ForwardingTransport(context.transport), loop_(context.loop) {}

  Task<Result<CallResult>> call(Destination /*destination*/, MethodId /*method*/, Message message,
                                CallOptions /*options*/) override {
    ++request_count;
    CO_ASSIGN_OR_RETURN(const auto request, parse_message<wire::PayRequest>(message.body));
    co_await sleep_for(loop_, round_trip);
    wire::PayResponse response;
    while (response.results_size() < request.chunks_size())
      response.add_results()->set_error_code(std::to_underlying(ErrorCode::kNotFound));
    response.set_batch_interval_ms(batch_interval_ms);
    co_return CallResult{{response.SerializeAsString(), {}}, {}};
  }

  Duration round_trip = 350ms;
  uint32_t batch_interval_ms = 0;
  int request_count = 0;

 private:
  EventLoop& loop_;
};

class PayerTest : public testing::Test {
 protected:
  PayerTest() { world.get_config().ledger_endpoints = {sim::get_host_port(world.add_host())}; }

  Task<> order_chunk() {
    const TimePoint start_time = world.get_time();
    EXPECT_TRUE(co_await payer.pay_chunk({world.get_random().generate_id<ChunkAddress>()}, 10ms));
    max_latency = std::max(max_latency, world.get_time() - start_time);
  }

  // Orders `rate` chunks a second for 10 s.
  Task<> order_chunks(int rate) {
    TaskScope orders(host.loop);
    for (int index = 0; index < 10 * rate; ++index) {
      orders.spawn(order_chunk());
      co_await sleep_for(host.loop, Duration(1s) / rate);
    }
    co_await orders.wait_for_all();
  }

  sim::World world{{}};
  sim::Host& host = world.add_host();
  sim::Process process{world, host, world.generate_key_pair().public_key, std::nullopt};
  ScriptedLedger ledger{process.context};
  LedgerClient client{process.context, ledger, world.get_config()};
  ClientOptions options;
  DelayLog delays{host.loop};
  ClientStatistics statistics;
  Payer payer{{process.context, options, client, delays, statistics}};
  Duration max_latency{};
};

TEST_F(PayerTest, NoChunkWaitsForAnEarlierBatchUpToTenGigabits) {
  for (const int rate : {5, 100, 1200}) {
    world.run_task(order_chunks(rate));
    EXPECT_LT(max_latency, ledger.round_trip * 3 / 2) << rate;
  }
}

TEST_F(PayerTest, HintDelaysOnlyBatchesThatAreNotFull) {
  ledger.batch_interval_ms = 1000;
  world.run_task(order_chunk());
  world.run_task(order_chunks(1200));
  EXPECT_LE(max_latency, ledger.round_trip + 1010ms);
  ledger.request_count = 0;
  world.run_task(order_chunks(20));
  EXPECT_LE(ledger.request_count, 11);
}

}  // namespace
}  // namespace larkspur::chunk_transfer
