#include "client/chunk_transfer/payment_fixture.hpp"
#include "common/core/async.hpp"

namespace larkspur::sim {
namespace {

TEST_F(PaymentTest, PaysTheThirdLowestPriceOfVeryUnevenGroups) {
  add_nodes(12, {10, 55, 65, 75, 85});
  const Chunks chunks = upload(*cluster.start_client(user), {"file", 300},
                               make_save_options({.max_price = {{1000}}}));
  for (const UploadedChunk& chunk : chunks) {
    EXPECT_EQ(chunk.saved.price, compute_true_price(chunk.address));
  }
  expect_one_payment_per_chunk(chunks, fetch_spent_amount(user));
  world.run_for(10s);
  for (const UploadedChunk& chunk : chunks) {
    const std::vector<NodeHost*> holders = cluster.rank_holders(chunk.address);
    for (size_t rank = 0; rank < 5; ++rank) EXPECT_TRUE(holders[rank]->has_chunk(chunk.address));
  }
}

TEST_F(PaymentTest, FaultsDoNotChangeTheCost) {
  upload_with_faults(20, {10, 55}, {"file", 2000}, 3s);
}

// A restarting node leaves its groups, which changes their true prices. Among 20 nodes with these
// prices, that alone can move the cost by 1%.
TEST_F(PaymentTest, FaultsDoNotChangeTheCostAtThreePrices) {
  upload_with_faults(60, {10, 55, 65}, {"file", 2000}, 3s);
}

TEST_F(PaymentTest, ALostPaymentResponseIsStillCountedAsCharged) {
  cluster.add_nodes(8);
  const auto process = cluster.start_client(user, {}, lose_responses<wire::PayRequest>(0.6));
  const Chunks chunks = upload(*process, {"file", 400});
  EXPECT_EQ(process->client.get_statistics().paid_chunk_count, 400);
  expect_one_payment_per_chunk(chunks, fetch_spent_amount(user));
}

TEST_F(PaymentTest, AChunkThatWasPaidButNotSavedStaysPrepaid) {
  cluster.add_nodes(8);
  const User exact_user = cluster.add_user({}, Amount{50 * 100});
  {
    size_t paid_count = 0;
    const auto process = cluster.start_client(exact_user);
    exact_user.host.link.up_bytes_per_second = 1e6;
    auto task = upload_file(exact_user.host.loop, process->client, {"file", 50}, variants,
                            {.on_paid = [&](const ChunkAddress&, Amount, bool) { ++paid_count; }});
    task.start();
    ASSERT_TRUE(world.run_until([&] { return paid_count == 50; }, 45s));
    ASSERT_LT(process->client.get_statistics().saved_chunk_count, 50);
  }
  const auto process = cluster.start_client(exact_user);
  const Chunks chunks =
      upload(*process, {"file", 50}, make_save_options({.max_price = {{1}}, .max_total = {{0}}}));
  EXPECT_EQ(process->client.get_statistics().paid_chunk_count, 0);
  EXPECT_EQ(chunks.size(), 50);
}

TEST_F(PaymentTest, ARepeatedCallHasTheQuotesOfTheCallThatPaid) {
  cluster.add_nodes(8);
  user.host.link.up_bytes_per_second = 1e6;
  const auto process = cluster.start_client(user);
  {
    auto task = upload_file(user.host.loop, process->client, {"file"}, variants);
    task.start();
    ASSERT_TRUE(world.run_until(
        [&] { return process->client.get_statistics().paid_chunk_count == 1; }, 5s, 10ms));
  }
  EXPECT_EQ(upload(*process, {"file"}).at(0).saved.quotes.size(), 5);
}

TEST_F(PaymentTest, PaymentsRunOnlySecondsAheadOfTheLink) {
  cluster.add_nodes(8);
  user.host.link.up_bytes_per_second = 2 * kMiB;
  const auto process = cluster.start_client(user);
  auto task = upload_file(user.host.loop, process->client, {"file", 1000}, variants);
  task.start();
  world.run_for(10s);
  const ClientStatistics statistics = process->client.get_statistics();
  EXPECT_GE(statistics.saved_chunk_count, 10);
  EXPECT_LE(statistics.paid_chunk_count, statistics.saved_chunk_count + 32);
}

TEST_F(PaymentTest, SmallBatchesShareJournalEntriesAndRepeatedChunksAreNotCharged) {
  cluster.add_nodes(8);
  user.host.link.up_bytes_per_second = 2 * kMiB;
  const auto process = cluster.start_client(user);
  upload(*process, {"file", 200});
  upload(*process, {"file", 200});
  EXPECT_EQ(process->client.get_statistics().paid_chunk_count, 200);
  const auto history =
      world.run_task(process->ledger.call(wire::ListHistoryRequest(), 10s)).value();
  EXPECT_LE(std::ranges::count(history.entries(), "payment", &wire::HistoryEntry::kind), 3);
}

TEST_F(PaymentTest, AnotherRunAdoptsThePaidVariantsAlthoughVariantZeroHasAPrice) {
  add_nodes(15, {82, 10, 10, 10});
  const TestFile file{"file", 100};
  const Chunks chunks = upload(*cluster.start_client(user), file);
  ASSERT_FALSE(variants.empty());
  const auto [index, variant] = *variants.begin();
  variants.clear();

  const auto process = cluster.start_client(user);
  EXPECT_EQ(list_addresses(upload(*process, file, make_save_options({.max_price = {{1000}}}))),
            list_addresses(chunks));
  EXPECT_EQ(fetch_spent_amount(user), Amount{100 * 100});
  const Payload payload = file.make_payload(index);
  const auto status = world.run_task(
      process->client.find_payment(compute_chunk_address(payload.get_bytes()), payload));
  EXPECT_TRUE(status.value().is_paid);
  EXPECT_EQ(status->reference.variant, variant);
}

TEST_F(PaymentTest, RacingClientsPayOnceInTotal) {
  cluster.add_nodes(10);
  const User other_user = cluster.add_user();
  const auto first = cluster.start_client(user);
  const auto second = cluster.start_client(other_user);
  auto task = upload_file(other_user.host.loop, second->client, {"file", 500}, variants);
  task.start();
  const Chunks chunks = upload(*first, {"file", 500});
  ASSERT_TRUE(world.run_until([&] { return task.is_done(); }, 1min));
  EXPECT_TRUE(task.await_resume());
  EXPECT_GT(first->client.get_statistics().paid_chunk_count, 0);
  EXPECT_GT(second->client.get_statistics().paid_chunk_count, 0);
  expect_one_payment_per_chunk(chunks, fetch_spent_amount(user) + fetch_spent_amount(other_user));
}

TEST_F(PaymentTest, ASurgeOfRequestsDoesNotMoveThePrice) {
  add_nodes(10, {10, 55, 65});
  std::vector<std::unique_ptr<ClientProcess>> processes(10);
  std::vector<Task<Result<Chunks>>> tasks;
  for (auto& process : processes) process = cluster.start_client(cluster.add_user());
  for (const auto& process : processes) {
    tasks.push_back(upload_file(process->context.loop, process->client,
                                {std::to_string(tasks.size()), 100}, variants));
    tasks.back().start();
  }
  for (auto& task : tasks) {
    ASSERT_TRUE(world.run_until([&] { return task.is_done(); }, 10min));
    for (const UploadedChunk& chunk : task.await_resume().value()) {
      ASSERT_EQ(chunk.saved.price, compute_true_price(chunk.address));
    }
  }
}

TEST_F(PaymentTest, AnExpensiveNetworkIsRefusedByDefault) {
  add_nodes(6, {82});
  const auto process = cluster.start_client(user);
  EXPECT_EQ(get_outcome_name(try_upload(*process, {"file", 100})), "price_too_high");
  EXPECT_EQ(get_outcome_name(world.run_task(process->client.estimate_cost(1))), "price_too_high");
  EXPECT_TRUE(variants.empty());
  EXPECT_EQ(fetch_spent_amount(user), Amount{0});
}

TEST_F(PaymentTest, ChunksOfAFewExpensiveGroupsMoveToOtherGroups) {
  add_nodes(15, {82, 10, 10, 10});
  const Chunks chunks = upload(*cluster.start_client(user), {"file", 300});
  EXPECT_FALSE(variants.empty());
  EXPECT_EQ(fetch_spent_amount(user), Amount{300 * 100});
}

TEST_F(PaymentTest, AFullNetworkTakesNoMoney) {
  add_nodes(6, {100});
  EXPECT_EQ(get_outcome_name(try_upload(*cluster.start_client(user), {"file", 20})),
            "network_full");
  EXPECT_EQ(fetch_spent_amount(user), Amount{0});
}

TEST_F(PaymentTest, TheSpendingLimitAndTheBalanceHold) {
  cluster.add_nodes(8);
  const auto limited = cluster.start_client(user);
  const SaveOptions options = make_save_options({.max_total = {{1050}}});
  EXPECT_EQ(get_outcome_name(try_upload(*limited, {"file", 300}, options)), "spending_limit");
  EXPECT_EQ(fetch_spent_amount(user), Amount{1000});

  const auto poor = cluster.start_client(cluster.add_user({}, Amount{99}));
  EXPECT_EQ(get_outcome_name(try_upload(*poor, {"other"})), "insufficient_funds");
}

TEST_F(PaymentTest, TheEstimateIsFreeAndCloseToTheCost) {
  add_nodes(12, {10, 55, 65});
  const auto process = cluster.start_client(user);
  const CostEstimate estimate = world.run_task(process->client.estimate_cost(500)).value();
  EXPECT_EQ(fetch_spent_amount(user), Amount{0});
  const Amount cost = sum_prices(upload(*process, {"file", 500}));
  EXPECT_NEAR(estimate.expected_amount.value, cost.value, 0.2 * static_cast<double>(cost.value));
}

// While `is_failing`, it answers each StoreChunk request in place of the node.
class RefusingTransport final : public ForwardingTransport {
 public:
  RefusingTransport(Transport& inner, const bool& is_failing)
      : ForwardingTransport(inner), is_failing_(is_failing) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    if (is_failing_ && method == Rpc<wire::StoreChunkRequest>::kMethod)
      co_return std::unexpected(Error{.code = ErrorCode::kDiskFull, .is_answer = true});
    co_return co_await ForwardingTransport::call(destination, method, std::move(request), options);
  }

 private:
  const bool& is_failing_;
};

TransportWrapper refuse_transfers(const bool& is_failing) {
  return [&is_failing](NetworkContext context, const NodeIdentity&) {
    return std::make_unique<RefusingTransport>(context.transport, is_failing);
  };
}

TEST_F(PaymentTest, PaymentsStopWhileTransfersFail) {
  cluster.add_nodes(8);
  bool is_failing = true;
  const auto process = cluster.start_client(user, {}, refuse_transfers(is_failing));
  auto task = upload_file(user.host.loop, process->client, {"file", 200}, variants);
  task.start();
  world.run_for(1min);
  EXPECT_LE(process->client.get_statistics().paid_chunk_count, 64);
  is_failing = false;
  ASSERT_TRUE(world.run_until([&] { return task.is_done(); }, 5min));
  expect_one_payment_per_chunk(task.await_resume().value(), fetch_spent_amount(user));
}

// The ledger may have been restored, and would then accept another variant.
TEST_F(PaymentTest, ARepeatedCallKeepsItsAddressWithoutAskingTheLedger) {
  cluster.add_nodes(8);
  bool is_failing = true;
  std::vector<ChunkAddress> paid_addresses;
  const SaveOptions options{.on_paid = [&](const ChunkAddress& address, Amount, bool) {
    paid_addresses.push_back(address);
  }};
  const auto process = cluster.start_client(user, {}, refuse_transfers(is_failing));
  ASSERT_FALSE(try_upload(*process, {"file"}, options));
  is_failing = false;
  const Chunks chunks = upload(*process, {"file"}, options);
  EXPECT_EQ(paid_addresses, std::vector{chunks.at(0).address});
}

TEST_F(PaymentTest, AnUploadSucceedsWhileHalfOfTheGroupsAreTooExpensive) {
  add_nodes(12, {82, 10});
  for (int run_index = 0; run_index < 10; ++run_index) {
    const auto process = cluster.start_client(user);
    EXPECT_EQ(world.run_task(process->client.estimate_cost(20)).value().expected_amount,
              Amount{2000});
    EXPECT_EQ(sum_prices(upload(*process, {std::to_string(run_index), 20})), Amount{2000});
  }
}

TEST_F(PaymentTest, SettledStatisticsIncludeTheBatchesOfCancelledCalls) {
  cluster.add_nodes(8);
  const auto process = cluster.start_client(user);
  Client& client = process->client;
  const SaveOptions options;
  {
    auto task = upload_file(user.host.loop, client, {"file", 50}, variants, options);
    task.start();
    ASSERT_TRUE(
        world.run_until([&] { return options.budget->unconfirmed_amount > Amount(); }, 5s, 1ms));
  }
  world.run_task(client.settle_payments(*options.budget, 30s));
  EXPECT_EQ(options.budget->paid_amount, client.get_statistics().paid_amount);
  EXPECT_GT(client.get_statistics().paid_amount, Amount());
  EXPECT_EQ(client.get_statistics().paid_amount, fetch_spent_amount(user));
}

TEST_F(PaymentTest, CheckOfAGroupNeedsAMajority) {
  add_nodes(5, {10});
  const auto process = cluster.start_client(user);
  for (const size_t index : {4, 3, 2}) {
    EXPECT_TRUE(world.run_task(process->client.check_group({})));
    cluster.nodes[index].host.loop.set_paused(true);
  }
  EXPECT_FALSE(world.run_task(process->client.check_group({})));
}

TEST_F(PaymentTest, TheRefusalOfAFullMemberCountsAsTheCeiling) {
  add_nodes(5, {10, 10, 55, 55, 100});
  EXPECT_EQ(sum_prices(upload(*cluster.start_client(user), {"file", 20})), Amount{20 * 136});
}

}  // namespace
}  // namespace larkspur::sim
