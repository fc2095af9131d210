#pragma once

#include "common/rpc/chunk_rpc.hpp"
#include "common/rpc/forwarding_transport.hpp"
#include "ledger/services/network_fixture.hpp"

namespace larkspur::ledger {

// Makes a node fail the challenges for the addresses that `is_dropped` selects.
class DroppingTransport final : public ForwardingTransport, RequestHandler {
 public:
  using Selector = std::function<bool(const ChunkAddress&)>;

  DroppingTransport(Transport& inner, Selector is_dropped)
      : ForwardingTransport(inner), is_dropped_(std::move(is_dropped)) {}

  void set_handler(RequestHandler* handler) override {
    node_ = handler;
    ForwardingTransport::set_handler(handler == nullptr ? nullptr : this);
  }

  Task<Result<Message>> handle_request(IncomingRequest& request) override {
    const auto [method, body] = dishonest::unwrap_request(request.method, request.body);
    if (method == Rpc<wire::ProvePossessionRequest>::kMethod) {
      const auto challenge = parse_message<wire::ProvePossessionRequest>(body).value();
      if (is_dropped_(*ChunkAddress::from_bytes(challenge.address()))) {
        co_return make_error(ErrorCode::kUnavailable, "the node has no copy");
      }
    }
    co_return co_await node_->handle_request(request);
  }

 private:
  Selector is_dropped_;
  RequestHandler* node_ = nullptr;
};

inline Task<> fetch_forever(sim::Process& reader, EventLoop& loop, Destination node,
                            ChunkAddress address) {
  wire::FetchChunkRequest request;
  request.set_address(address.to_bytes());
  while (true) {
    std::ignore = co_await call_rpc(reader.transport, node, request,
                                    {.timeout = 5min, .max_response_payload_size = kMaxChunkSize});
    co_await sleep_for(loop, 200ms);
  }
}

class SuspensionFixture : public NetworkTest {
 protected:
  // All of the ledger's periods are scaled to a day of `day`. With a `seed`, every third node
  // from the fourth on is behind NAT, so three consecutive seeds put each of them there.
  explicit SuspensionFixture(Duration day, std::optional<uint64_t> seed = {})
      : NetworkTest(day, seed.value_or(sim::WorldOptions().seed)) {
    is_behind_nat = [seed](size_t index) { return seed && index >= 3 && (index + *seed) % 3 == 0; };
    NetworkParameters& parameters = world.get_config().parameters;
    parameters.standby_refill_delay = day / 24;
    parameters.price_floor = parameters.price_ceiling = {5000};
    // About 50 challenges per node and day, as in a large network.
    ledger_options.audit_interval = day / 100;
    ledger_options.suspension_grace_period = 2 * day;
    start_ledger();
    start_nodes(10);
  }

  void start_standby_dropper() {
    start_nodes(1, [&](NetworkContext context, const NodeIdentity& identity) {
      return std::make_unique<DroppingTransport>(
          context.transport, [&](const ChunkAddress& address) {
            const auto ranking = rank_hosts(address);
            return is_dropping &&
                   std::ranges::find(ranking, identity.id, &NodeRecord::id) >= ranking.begin() + 5;
          });
    });
  }

  // The last node gets the slowest DSL link and a disk that reads 4 chunks a second. It is off for
  // 10 of 24 hours, in which `nightly_chunk_count` chunks are uploaded, and catches up while 16
  // readers fill its uplink. Returns its audit counts.
  wire::GetEarningsResponse run_slow_node(int day_count, size_t nightly_chunk_count) {
    const Duration day = world.get_config().parameters.epoch_duration;
    const Duration flood_duration = std::min<Duration>(1h, day / 2);
    sim::NodeHost& node = hosts.back();
    node.host.link = {.latency = 50ms,
                      .loss_fraction = 0.005,
                      .up_bytes_per_second = 5e6 / 8,
                      .down_bytes_per_second = 30e6 / 8,
                      .has_fair_queueing = false};
    node.host.disk.read_duration = 250ms;
    node.host.disk.sync_latency = 1s;
    EXPECT_THAT(deposit(user.account_key.public_key, 100 * kBalance, "nights"), succeeds());
    upload_file("clip", 60, kMiB);
    std::deque<sim::Process> readers;
    while (readers.size() < 16)
      readers.emplace_back(world, caller_host, world.generate_key_pair().public_key, std::nullopt);
    EXPECT_TRUE(world.run_until([&] { return node.get_replicas().size() >= readers.size(); }, day));
    for (int index = 0; index < day_count; ++index) {
      node.kill_node();
      world.run_for(day * 10 / 24);
      upload_file(fmt::format("night {}", index), nightly_chunk_count, kMiB);
      node.start_node();
      TaskScope flood(caller_host.loop);
      auto replica = node.get_replicas().begin();
      for (sim::Process& reader : readers) {
        flood.spawn(fetch_forever(reader, caller_host.loop, {sim::get_endpoint(node.host), {}},
                                  (replica++)->first));
      }
      world.run_for(flood_duration);
      flood.cancel_all();
      world.run_for(day * 14 / 24 - flood_duration);
    }
    return get_earnings(node);
  }

  std::vector<size_t> list_suspended_indexes() {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < hosts.size(); ++index) {
      if (!get_earnings(hosts[index]).suspension_reason().empty()) indexes.push_back(index);
    }
    return indexes;
  }

  // Returns the fewest copies that any of `chunks` has on the nodes from `first_index` to 9.
  int64_t count_fewest_copies(const std::vector<sim::UploadedChunk>& chunks, int first_index = 0) {
    int64_t fewest_count = std::ssize(hosts);
    for (const sim::UploadedChunk& chunk : chunks) {
      const auto has_copy = [&](const sim::NodeHost& host) {
        return host.has_chunk(chunk.address);
      };
      fewest_count = std::min(
          fewest_count, std::count_if(hosts.begin() + first_index, hosts.begin() + 10, has_copy));
    }
    return fewest_count;
  }

  int count_sanctions() { return call(payer, wire::ListRevocationsRequest())->revocations_size(); }

  bool is_dropping = true;
};

}  // namespace larkspur::ledger
