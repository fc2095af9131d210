#include <ranges>

#include "common/rpc/chunk_rpc.hpp"
#include "common/rpc/forwarding_transport.hpp"
#include "testing/cluster/cluster_fixture.hpp"

namespace larkspur::sim {
namespace {

class DeliveryTest : public ClusterTest {
 protected:
  Duration measure_upload(const TestFile& file) {
    const TimePoint start_time = world.get_time();
    chunks = upload(*cluster.start_client(user), file);
    return world.get_time() - start_time;
  }

  Chunks chunks;
};

TEST_F(DeliveryTest, AVerySlowLinkCarriesEachByteOnce) {
  for (int index = 0; index < 8; ++index)
    cluster.register_node({.congestion_control = CongestionControl::kCubic});
  cluster.start_nodes();
  user.host.link = {5ms, 0, 16 * kKiB, 16 * kKiB, CongestionControl::kCubic};
  constexpr Duration kLinkDuration = 16 * 64s;
  EXPECT_LT(measure_upload({"file", 16}), kLinkDuration * 110 / 100);
  const TimePoint start_time = world.get_time();
  EXPECT_TRUE(download(chunks, user.host.link));
  EXPECT_LT(world.get_time() - start_time, kLinkDuration * 110 / 100);
}

TEST_F(DeliveryTest, AChunkThatWaitsForItsReceiptsReportsADelay) {
  cluster.add_nodes(8);
  const auto process = cluster.start_client(user);
  const Payload payload = TestFile{"file", 1}.make_payload(0);
  for (NodeHost& node : cluster.nodes) node.host.link.up_bytes_per_second = 20e3;
  const auto input = process->client.announce_input();
  auto task = process->client.save_chunk(compute_chunk_address(payload.get_bytes()), payload);
  task.start();
  world.run_for(9s);
  ASSERT_FALSE(task.is_done());
  EXPECT_TRUE(process->client.get_delay_reason());
}

TEST_F(DeliveryTest, LossyPathsAddOnlySecondsToAShortUpload) {
  const Link link{25ms, 0.0025, 12.5e6, 12.5e6, CongestionControl::kReno};
  for (int index = 0; index < 20; ++index) cluster.register_node(link);
  cluster.start_nodes();
  user.host.link = link;
  // One flow needs about 4 s for a chunk, and a chunk crosses two paths.
  EXPECT_LT(measure_upload({"file", 8}), 5500ms);
}

TEST_F(DeliveryTest, AMemberThatHangsDuringTheLastChunkCostsAtMostFiveSeconds) {
  for (int index = 0; index < 8; ++index) cluster.register_node({.up_bytes_per_second = 2.5e6});
  cluster.start_nodes();
  user.host.link.up_bytes_per_second = 2.5e6;
  const Duration usual_duration = measure_upload({"usual"});
  for (size_t rank = 0; rank < 5; ++rank) {
    for (const Duration fault_delay : {100ms, 400ms, 800ms}) {
      const TestFile file{fmt::format("{}/{}", rank, fault_delay / 1ms)};
      HostLoop& member =
          cluster.rank_holders(compute_chunk_address(file.make_payload(0).get_bytes()))[rank]
              ->host.loop;
      const auto process = cluster.start_client(user);
      auto task = upload_file(user.host.loop, process->client, file, variants);
      task.start();
      world.run_for(fault_delay);
      member.set_paused(true);
      ASSERT_TRUE(
          world.run_until([&] { return task.is_done(); }, usual_duration + 5s - fault_delay))
          << file.name;
      EXPECT_TRUE(task.await_resume());
      member.set_paused(false);
      world.run_for(20s);
    }
  }
}

// The first node to which the client sends a payload takes its bytes at a low, steady rate.
class SlowingTransport final : public ForwardingTransport {
 public:
  SlowingTransport(NetworkContext context, size_t bytes_per_second)
      : ForwardingTransport(context.transport),
        loop_(context.loop),
        step_size_(bytes_per_second / 10) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    const size_t size = request.payload.get_size();
    if (size > 0 && !slow_key_) slow_key_ = destination.key;
    if (size > 0 && destination.key == slow_key_) {
      const Semaphore::Permit turn = co_await link_.acquire();
      for (size_t offset = 0; offset < size; offset += step_size_) {
        sent_bytes_ += step_size_;
        co_await sleep_for(loop_, 100ms);
      }
    } else {
      sent_bytes_ += size;
    }
    co_return co_await ForwardingTransport::call(destination, method, std::move(request), options);
  }

  TransportStatistics get_statistics() const override {
    TransportStatistics statistics = ForwardingTransport::get_statistics();
    statistics.sent_payload_bytes = sent_bytes_;
    return statistics;
  }

 private:
  EventLoop& loop_;
  size_t step_size_;
  Semaphore link_{loop_, 1};
  std::optional<PublicKey> slow_key_;
  uint64_t sent_bytes_ = 0;
};

// The latency in milliseconds, the slow rate in KiB/s, and the number of chunks.
class SlowReceiverTest : public DeliveryTest,
                         public testing::WithParamInterface<std::tuple<int, int, size_t>> {};

TEST_P(SlowReceiverTest, DoesNotSetTheDurationOfASmallUpload) {
  const auto [latency_ms, rate, chunk_count] = GetParam();
  user.host.link.latency = latency_ms * 1ms;
  cluster.add_nodes(7);
  const auto process =
      cluster.start_client(user, {}, [&](NetworkContext context, const NodeIdentity&) {
        return std::make_unique<SlowingTransport>(context, rate * kKiB);
      });
  const TimePoint start_time = world.get_time();
  upload(*process, {"file", chunk_count});
  EXPECT_LT((world.get_time() - start_time) / 1s, 20);
}

INSTANTIATE_TEST_SUITE_P(Links, SlowReceiverTest,
                         testing::Combine(testing::Values(1, 40), testing::Values(3, 7, 20),
                                          testing::Values(1, 2, 6)));

TEST_F(DeliveryTest, AFastStandbyCoordinatesForSlowMembers) {
  for (int index = 0; index < 7; ++index) {
    const double rate = index == 0 ? 12.5e6 : 125e3;
    cluster.register_node({.up_bytes_per_second = rate}).options.uplink_bytes_per_second =
        static_cast<uint64_t>(rate);
  }
  cluster.start_nodes();
  // A slow member would need 17 s for the two copies of a majority.
  const auto process = cluster.start_client(user);
  const auto input = process->client.announce_input();
  for (int index = 0; index < 12; ++index) {
    const TimePoint start_time = world.get_time();
    upload(*process, {std::to_string(index)});
    EXPECT_LT(world.get_time() - start_time, 4s) << index;
  }
}

TEST_F(DeliveryTest, AFastNodeForwardsTheChunksOfOthersUnlessItIsMetered) {
  NodeHost& fast = cluster.register_node();
  fast.options.uplink_bytes_per_second = 100 * kMiB;
  for (int index = 0; index < 19; ++index)
    cluster.register_node({.up_bytes_per_second = kMiB}).options.uplink_bytes_per_second = kMiB;
  for (const bool is_metered : {false, true}) {
    fast.options.is_metered = is_metered;
    fast.kill_node();
    cluster.start_nodes();
    const size_t stored_count = fast.get_replicas().size();
    measure_upload({is_metered ? "metered" : "unmetered", 30});
    world.run_for(30s);
    const size_t received_count =
        fast.get_node()->get_status().transport.received_payload_bytes / kMaxChunkSize;
    EXPECT_EQ(received_count > fast.get_replicas().size() - stored_count + 1, !is_metered);
  }
}

// Like the real transport for a call of under a second, it reports no progress.
class ProgressHidingTransport final : public ForwardingTransport {
 public:
  using ForwardingTransport::ForwardingTransport;

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    request.progress_count = nullptr;
    return ForwardingTransport::call(destination, method, std::move(request), options);
  }
};

TEST_F(DeliveryTest, ATransferWhoseBlocksArriveIsNotStalled) {
  cluster.add_nodes(8);
  user.host.link = {20ms, 0, kMiB, kMiB, CongestionControl::kBbr};
  const auto process =
      cluster.start_client(user, {}, [](NetworkContext context, const NodeIdentity&) {
        return std::make_unique<ProgressHidingTransport>(context.transport);
      });
  upload(*process, {"file", 8});
  EXPECT_LT(process->context.transport.get_statistics().sent_payload_bytes, 9 * kMiB);
}

// Each admitted transfer pauses in mid-payload, as during the retransmission timeouts of a link
// that has too many flows.
class StallingTransport final : public ForwardingTransport {
 public:
  explicit StallingTransport(NetworkContext context)
      : ForwardingTransport(context.transport), loop_(context.loop) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    if (const size_t size = request.payload.get_size(); size > 0) {
      sent_bytes_ += size;
      if (request.progress_count) ++*request.progress_count;
      co_await sleep_for(loop_, 15s);
    }
    co_return co_await ForwardingTransport::call(destination, method, std::move(request), options);
  }

  TransportStatistics get_statistics() const override {
    TransportStatistics statistics = ForwardingTransport::get_statistics();
    statistics.sent_payload_bytes = sent_bytes_;
    return statistics;
  }

 private:
  EventLoop& loop_;
  uint64_t sent_bytes_ = 0;
};

TEST_F(DeliveryTest, StallsOfAllTransfersDoNotMultiplyTheSentBytes) {
  cluster.add_nodes(30);
  user.host.link = {20ms, 0, 2.5e6, 2.5e6};
  const StallingTransport* transport = nullptr;
  const auto process =
      cluster.start_client(user, {}, [&](NetworkContext context, const NodeIdentity&) {
        auto wrapper = std::make_unique<StallingTransport>(context);
        transport = wrapper.get();
        return wrapper;
      });
  upload(*process, {"file", 64});
  EXPECT_LE(transport->get_statistics().sent_payload_bytes / kMaxChunkSize, 64 * 3 / 2);
}

TEST_F(DeliveryTest, AfterAFailedDeliveryChunksAvoidGroupsWithSilentMembers) {
  cluster.add_nodes(30);
  user.host.link = {5ms, 0, 8 * kMiB, 8 * kMiB, CongestionControl::kBbr};
  const auto process = cluster.start_client(user);
  const TestFile first{"first"};
  const auto holders =
      cluster.rank_holders(compute_chunk_address(first.make_payload(0).get_bytes()));
  const auto pause_majority = [&](const ChunkAddress&, Amount, bool) {
    for (size_t rank = 0; rank < 3; ++rank) holders[rank]->host.loop.set_paused(true);
  };
  auto task =
      upload_file(user.host.loop, process->client, first, variants, {.on_paid = pause_majority});
  task.start();
  ASSERT_TRUE(
      world.run_until([&] { return process->client.get_statistics().retry_count > 0; }, 1min));
  for (NodeHost* holder : holders) holder->host.loop.set_paused(false);
  ASSERT_TRUE(world.run_until([&] { return task.is_done(); }, 30s));
  holders[4]->host.loop.set_paused(true);
  for (const UploadedChunk& chunk : upload(*process, {"second", 40}))
    EXPECT_EQ(
        std::ranges::count(cluster.rank_holders(chunk.address) | std::views::take(5), holders[4]),
        0);
}

TEST_F(DeliveryTest, SlowPathsGetANewConnectionForEachCopy) {
  const Link link{25ms, 0.0025, 50e6, 50e6, CongestionControl::kReno};
  for (int index = 0; index < 7; ++index) cluster.register_node(link);
  cluster.start_nodes();
  const auto count_dials = [&] {
    uint64_t dial_count = 0;
    for (NodeHost& node : cluster.nodes) {
      const TransportStatistics statistics = node.get_node()->get_status().transport;
      dial_count += statistics.dial_count - statistics.port_check_count;
    }
    return dial_count;
  };
  const auto process = cluster.start_client(user);
  const auto input = process->client.announce_input();
  const uint64_t initial_count = count_dials();
  for (int index = 0; index < 20; ++index) upload(*process, {std::to_string(index), 4});
  // Pooled connections would need a few dials for each of the 42 pairs.
  EXPECT_GT(count_dials() - initial_count, 300);
}

// Refuses the first offers that rely on credit, as if other clients had spent it.
class CreditRefusingTransport final : public ForwardingTransport {
 public:
  using ForwardingTransport::ForwardingTransport;

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    if (method == Rpc<wire::StoreChunkRequest>::kMethod &&
        parse_message<wire::StoreChunkRequest>(request.body)->uses_credit() &&
        ++offer_count_ <= 4) {
      co_return std::unexpected(Error{.code = ErrorCode::kBusy, .is_answer = true});
    }
    co_return co_await ForwardingTransport::call(destination, method, std::move(request), options);
  }

 private:
  int offer_count_ = 0;
};

TEST_F(DeliveryTest, OutdatedCreditFailsNoAttempt) {
  cluster.add_nodes(8);
  const auto process =
      cluster.start_client(user, {}, [](NetworkContext context, const NodeIdentity&) {
        return std::make_unique<CreditRefusingTransport>(context.transport);
      });
  const auto input = process->client.announce_input();
  upload(*process, {"file"});
  EXPECT_EQ(process->client.get_statistics().retry_count, 0);
}

TEST_F(DeliveryTest, AChunkOfAnOlderJobPassesTheBacklogOfANewerOne) {
  cluster.add_nodes(8);
  user.host.link = {5ms, 0, kMiB, kMiB, CongestionControl::kBbr};
  const auto process = cluster.start_client(user);
  auto newer_job = upload_file(user.host.loop, process->client, {"newer", 200}, variants,
                               {.budget = std::make_shared<Budget>(Budget{.rank = 1})});
  newer_job.start();
  world.run_for(15s);
  const TimePoint start_time = world.get_time();
  upload(*process, {"older"});
  EXPECT_LT((world.get_time() - start_time) / 1s, 20) << "the backlog takes 96 s";
}

// Makes every transfer fail once its payload has been sent.
class CorruptingTransport final : public ForwardingTransport {
 public:
  using ForwardingTransport::ForwardingTransport;

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    if (const size_t size = request.payload.get_size(); size > 0)
      request.payload = Payload::make_size_only("wrong", size);
    return ForwardingTransport::call(destination, method, std::move(request), options);
  }
};

TEST_F(DeliveryTest, ChunksAreRarelySentAgainWhileNoneGetsSaved) {
  cluster.add_nodes(8);
  const auto process =
      cluster.start_client(user, {}, [](NetworkContext context, const NodeIdentity&) {
        return std::make_unique<CorruptingTransport>(context.transport);
      });
  auto task = upload_file(user.host.loop, process->client, {"file", 16}, variants);
  task.start();
  world.run_for(20s);
  const uint64_t sent_bytes = process->context.transport.get_statistics().sent_payload_bytes;
  world.run_for(40s);
  ASSERT_FALSE(task.is_done());
  EXPECT_LT(process->context.transport.get_statistics().sent_payload_bytes, sent_bytes + 25 * kMiB);
}

// Sends another nonce than the client chose, so that every receipt is like a replayed one.
class StaleNonceTransport final : public ForwardingTransport {
 public:
  using ForwardingTransport::ForwardingTransport;

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    replace_nonce<wire::GetAttestationRequest>(method, request.body);
    replace_nonce<wire::CollectAttestationsRequest>(method, request.body);
    replace_nonce<wire::StoreChunkRequest>(method, request.body);
    replace_nonce<wire::CollectReceiptsRequest>(method, request.body);
    return ForwardingTransport::call(destination, method, std::move(request), options);
  }

 private:
  template <typename Request>
  static void replace_nonce(MethodId method, std::string& body) {
    if (method != Rpc<Request>::kMethod) return;
    Request request = parse_message<Request>(body).value();
    request.set_nonce("earlier");
    body = request.SerializeAsString();
  }
};

TEST_F(DeliveryTest, AChunkWhoseHoldersGiveNoReceiptsGoesToOneOutsider) {
  const TestFile file{"file"};
  cluster.add_nodes(14);
  const auto holders =
      cluster.rank_holders(compute_chunk_address(file.make_payload(0).get_bytes()));
  for (NodeHost& node : cluster.nodes) {
    const uint64_t rate = std::ranges::count(holders, &node) > 0 ? kMiB : 100 * kMiB;
    node.options.uplink_bytes_per_second = rate;
    node.kill_node();
  }
  cluster.start_nodes();
  const auto process =
      cluster.start_client(user, {}, [](NetworkContext context, const NodeIdentity&) {
        return std::make_unique<StaleNonceTransport>(context.transport);
      });
  ASSERT_TRUE(world.run_task(process->client.estimate_cost(1000)));  // Meets the fast nodes.
  const auto input = process->client.announce_input();
  ASSERT_FALSE(try_upload(*process, file));
  EXPECT_EQ(process->context.transport.get_statistics().sent_payload_bytes / kMaxChunkSize, 1);
}

TEST_F(DeliveryTest, ReceiptsForAnotherNonceDoNotSaveAChunk) {
  cluster.add_nodes(5);
  measure_upload({"file"});
  const auto process =
      cluster.start_client(user, {}, [](NetworkContext context, const NodeIdentity&) {
        return std::make_unique<StaleNonceTransport>(context.transport);
      });
  EXPECT_EQ(get_outcome_name(try_upload(*process, {"file"})), "unavailable");
}

}  // namespace
}  // namespace larkspur::sim
