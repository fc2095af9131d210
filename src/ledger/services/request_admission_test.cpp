#include "common/rpc/ledger_client.hpp"
#include "ledger/services/ledger_fixture.hpp"

namespace larkspur::ledger {
namespace {

// The parameter is the number of subnets in which the keys without an account are.
class RequestAdmissionTest : public LedgerTest, public testing::WithParamInterface<size_t> {};

TEST_P(RequestAdmissionTest, KeysWithoutAccountCannotFillTheTransactionQueue) {
  constexpr size_t kKeyCount = 200;
  const Destination destination{sim::get_endpoint(ledger_host),
                                world.get_ledger_key_pair().public_key};
  std::vector<sim::Host*> hosts(GetParam());
  for (sim::Host*& host : hosts) host = &world.add_host();
  std::deque<sim::Process> processes;
  while (processes.size() < kKeyCount) {
    processes.emplace_back(world, *hosts[processes.size() % hosts.size()],
                           world.generate_key_pair().public_key, std::nullopt);
  }
  processes.emplace_back(world, caller_host, payer, std::nullopt);
  for (sim::Process& process : processes) {
    ASSERT_THAT(world.run_task(call_rpc(process.transport, destination, wire::GetBeaconRequest())),
                succeeds());
  }
  ledger_host.loop.set_paused(true);
  std::deque<Task<Result<Reply<wire::ListHistoryResponse>>>> reads;
  for (size_t index = 0; index < 30 * kKeyCount; ++index) {
    reads.push_back(
        call_rpc(processes[index % kKeyCount].transport, destination, wire::ListHistoryRequest()));
    reads.back().start();
  }
  world.run_for(500ms);
  auto payment = call_rpc(processes.back().transport, destination, make_batch(1));
  payment.start();
  world.run_for(500ms);
  ledger_host.loop.set_paused(false);
  world.run_for(20s);
  ASSERT_TRUE(payment.is_done());
  EXPECT_THAT(payment.await_resume(), succeeds());
  EXPECT_THAT(world.run_task(
                  call_rpc(processes.front().transport, destination, wire::ListHistoryRequest())),
              succeeds());
}

INSTANTIATE_TEST_SUITE_P(, RequestAdmissionTest, testing::Values(1, 40));

TEST_F(LedgerTest, ARateLimitedCallerLearnsTheCauseAndTheRetryDelay) {
  world.get_config().parameters.failure_domain = FailureDomain::kSubnet;
  sim::Process process(world, caller_host, payer, std::nullopt);
  LedgerClient client(process.context, process.transport, world.get_config());
  Error error;
  for (int index = 0; index < 21; ++index) {
    error = world.run_task(client.call(wire::RegisterNodeRequest(), 5s)).error();
  }
  EXPECT_THAT(error.message, testing::StartsWith("the ledger refuses the request for now: subnet"));
  EXPECT_GT(error.retry_delay, 5s);
}

TEST_F(LedgerTest, UnknownCallersInAnyNumberOfSubnetsLeaveSlotsToAnAccountWithFunds) {
  const Destination destination{sim::get_endpoint(ledger_host),
                                world.get_ledger_key_pair().public_key};
  std::deque<sim::Process> unknown_peers;
  while (unknown_peers.size() < 400) {
    unknown_peers.emplace_back(world, world.add_host(), world.generate_key_pair().public_key,
                               std::nullopt);
  }
  sim::Process client(world, caller_host, payer, std::nullopt);
  Task<Result<Reply<wire::PayResponse>>> payment;
  // The first round connects, and the second one makes the ledger load the known keys.
  for (const int request_count : {1, 20, 20}) {
    ledger_host.loop.set_paused(true);
    std::deque<Task<Result<Reply<wire::ListHistoryResponse>>>> reads;
    for (size_t index = 0; index < request_count * unknown_peers.size(); ++index) {
      reads
          .emplace_back(call_rpc(unknown_peers[index % unknown_peers.size()].transport, destination,
                                 wire::ListHistoryRequest()))
          .start();
    }
    world.run_for(500ms);
    payment = call_rpc(client.transport, destination, make_batch(1));
    payment.start();
    world.run_for(500ms);
    ledger_host.loop.set_paused(false);
    world.run_for(10s);
  }
  ASSERT_TRUE(payment.is_done());
  EXPECT_THAT(payment.await_resume(), succeeds());
}

}  // namespace
}  // namespace larkspur::ledger
