#include "common/rpc/chunk_rpc.hpp"
#include "common/rpc/peer_transport.hpp"
#include "common/rpc/relay_rpc.hpp"
#include "testing/cluster/cluster_fixture.hpp"
#include "testing/cluster/nat_limited_transport.hpp"

namespace larkspur::sim {
namespace {

struct RelayedTransfers {
  size_t dialable_target_count = 0;
  size_t undialable_target_count = 0;
  size_t remaining_stall_count = 0;  // This many further transfers get no answer.
};

class ObservedTransport final : public ForwardingTransport {
 public:
  ObservedTransport(EventLoop& loop, std::unique_ptr<Transport> transport,
                    RelayedTransfers& transfers)
      : ForwardingTransport(*transport),
        loop_(loop),
        owned_transport_(std::move(transport)),
        transfers_(transfers) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    if (method == Rpc<wire::RelayRequest>::kMethod && options.max_response_payload_size > 0) {
      const bool is_undialable = parse_message<wire::RelayRequest>(request.body)->has_target_key();
      ++(is_undialable ? transfers_.undialable_target_count : transfers_.dialable_target_count);
      if (transfers_.remaining_stall_count > 0) {
        --transfers_.remaining_stall_count;
        co_await sleep_for(loop_, options.timeout);
        co_return make_error(ErrorCode::kTimeout, "the relay did not answer");
      }
    }
    co_return co_await owned_transport_->call(destination, method, std::move(request), options);
  }

 private:
  EventLoop& loop_;
  std::unique_ptr<Transport> owned_transport_;
  RelayedTransfers& transfers_;
};

class RelayedReadTest : public ClusterTest {
 protected:
  // The last third of the nodes is behind NAT.
  void save_chunks(size_t node_count, size_t chunk_count) {
    for (size_t index = 0; index < node_count; ++index) {
      NodeHost& node = cluster.register_node();
      if (index >= node_count * 2 / 3) node.host.firewall = Firewall::kDrop;
    }
    cluster.start_nodes();
    addresses = list_addresses(upload(*cluster.start_client(user), {"file", chunk_count}));
    world.run_for(2min);
  }

  void start_reader(NatLimits limits = {.connection_count = 256, .dial_count_per_window = 4000},
                    ClientOptions options = {}) {
    transfers = {};
    reader = cluster.start_client(
        cluster.add_user(), std::move(options), [&](NetworkContext context, const NodeIdentity&) {
          return std::make_unique<ObservedTransport>(
              context.loop,
              std::make_unique<NatLimitedTransport>(context.loop, context.transport, limits),
              transfers);
        });
  }

  Result<> read_all_chunks() {
    return world.run_task(download_file(reader->context.loop, reader->client, addresses));
  }

  static Task<bool> fetch_first_chunk(Transport& transport, const NodeHost& holder) {
    wire::FetchChunkRequest request;
    request.set_address(holder.get_replicas().begin()->first.to_bytes());
    const auto reply = co_await call_rpc(transport, get_destination(*holder.get_record()), request,
                                         {.priority = Priority::kClient,
                                          .max_response_payload_size = kMaxChunkSize,
                                          .is_idle_timeout = true});
    co_return reply.has_value();
  }

  Task<> repeat_direct_fetch() {
    while (true) {
      EXPECT_TRUE(co_await fetch_first_chunk(reader->context.transport, find_other_holder()));
      co_await sleep_for(reader->context.loop, 2s);
    }
  }

  // Returns a dialable node that is no relay of the last node.
  const NodeHost& find_other_holder() const {
    const auto relays = get_destination(*cluster.nodes.back().get_record()).route.relays;
    return *std::ranges::find_if(cluster.nodes, [&](const NodeHost& node) {
      return std::ranges::count(relays, node.get_record()->key, &RelayAddress::key) == 0;
    });
  }

  // Returns whether a fetch from the last node succeeds, and its duration.
  std::pair<bool, Duration> fetch_with_stalls(size_t stall_count, bool has_other_transfers) {
    transfers.remaining_stall_count = stall_count;
    PeerTransport transport(reader->context);
    Task<> other_transfers = repeat_direct_fetch();
    if (has_other_transfers) other_transfers.start();
    const TimePoint start_time = world.get_time();
    const bool is_fetched = world.run_task(fetch_first_chunk(transport, cluster.nodes.back()));
    return {is_fetched, world.get_time() - start_time};
  }

  std::vector<ChunkAddress> addresses;
  RelayedTransfers transfers;
  std::unique_ptr<ClientProcess> reader;
};

TEST_F(RelayedReadTest, ALargeReadPrefersDialableHolders) {
  constexpr size_t kChunkCount = 500;
  save_chunks(69, kChunkCount);
  start_reader();
  ASSERT_TRUE(read_all_chunks());
  EXPECT_EQ(transfers.dialable_target_count, 0);
  EXPECT_LT(transfers.undialable_target_count, kChunkCount / 10);

  start_reader({.connection_count = 15, .dial_count_per_window = 90});
  ASSERT_TRUE(read_all_chunks());
  EXPECT_LT(transfers.undialable_target_count, kChunkCount / 10);
}

TEST_F(RelayedReadTest, TransfersTakeRelaysOnlyWithASmallNatTable) {
  constexpr size_t kChunkCount = 300;
  constexpr NatLimits kLimits{.connection_count = 15, .dial_count_per_window = 90};
  save_chunks(69, kChunkCount);
  start_reader(kLimits);
  ASSERT_TRUE(read_all_chunks());
  EXPECT_GT(transfers.dialable_target_count, kChunkCount / 10);

  start_reader({.connection_count = 15, .dial_count_per_window = kAssumedNatEntryCount});
  ASSERT_TRUE(read_all_chunks());
  EXPECT_LT(transfers.dialable_target_count + transfers.undialable_target_count, kChunkCount / 20);
}

TEST_F(RelayedReadTest, OtherTransfersDoNotDelayTheNextRelayAfterAStall) {
  save_chunks(12, 20);
  start_reader();
  const auto [is_fetched, duration] = fetch_with_stalls(1, true);
  EXPECT_EQ(transfers.remaining_stall_count, 0);
  EXPECT_TRUE(is_fetched);
  EXPECT_LT(duration, 40s);
}

TEST_F(RelayedReadTest, OtherTransfersDoNotDelayTheErrorIfAllRelaysStall) {
  save_chunks(12, 20);
  start_reader();
  const Duration control_duration = fetch_with_stalls(SIZE_MAX, false).second;
  EXPECT_LT(control_duration, 3min);
  const auto [is_fetched, duration] = fetch_with_stalls(SIZE_MAX, true);
  EXPECT_FALSE(is_fetched);
  EXPECT_LT(duration, 3min);
}

}  // namespace
}  // namespace larkspur::sim
