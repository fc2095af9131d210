#pragma once

#include "common/rpc/chunk_rpc.hpp"
#include "common/rpc/forwarding_transport.hpp"
#include "testing/cluster/cluster_fixture.hpp"
#include "testing/cluster/test_accounting.hpp"

namespace larkspur::sim {

// Lets the peer handle each request of one method, and loses a fraction of the responses.
class LossyTransport final : public ForwardingTransport {
 public:
  LossyTransport(NetworkContext context, MethodId method, double loss_fraction)
      : ForwardingTransport(context.transport),
        context_(context),
        method_(method),
        loss_fraction_(loss_fraction) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    auto result =
        co_await context_.transport.call(destination, method, std::move(request), options);
    if (method != method_ || context_.random.generate_fraction() >= loss_fraction_)
      co_return result;
    co_return make_error(ErrorCode::kTimeout, "the response was lost");
  }

 private:
  NetworkContext context_;
  MethodId method_;
  double loss_fraction_;
};

template <typename Request>
TransportWrapper lose_responses(double fraction) {
  return [fraction](NetworkContext context, const NodeIdentity&) {
    return std::make_unique<LossyTransport>(context, Rpc<Request>::kMethod, fraction);
  };
}

// The nodes' positions and prices before any fault.
class PriceOracle {
 public:
  explicit PriceOracle(Cluster& cluster) {
    for (NodeHost& node : cluster.nodes) {
      records_.push_back(node.get_node()->get_membership().get_own_record());
      prices_[node.identity.id] = node.get_node()->get_status().price;
    }
  }

  // Returns whether `price` is the true one while some of `absent_ids` are in no group.
  bool is_possible_price(const ChunkAddress& address, Amount price,
                         const std::set<NodeId>& absent_ids) const {
    std::set<std::vector<Amount>> partial_groups{std::vector<Amount>()};
    for (const RecordPtr& node :
         rank_nodes(records_, address.get_prefix(), records_.size(), FailureDomain::kNode)) {
      for (std::vector<Amount> prices : std::exchange(partial_groups, {})) {
        if (absent_ids.contains(node->id)) partial_groups.insert(prices);
        prices.push_back(prices_.at(node->id));
        std::ranges::sort(prices);
        if (prices.size() == 5 && prices[2] == price) return true;
        if (prices.size() < 5) partial_groups.insert(prices);
      }
    }
    return false;
  }

 private:
  std::vector<RecordPtr> records_;
  std::map<NodeId, Amount> prices_;
};

class PaymentTest : public ClusterTest {
 protected:
  // Adds nodes whose fullness cycles through `percents`.
  void add_nodes(size_t count, const std::vector<uint64_t>& percents,
                 const TransportWrapper& wrapper = {}) {
    for (size_t index = 0; index < count; ++index) {
      cluster.register_node({}, wrapper).set_fullness(percents[index % percents.size()]);
    }
    cluster.start_nodes();
  }

  Amount compute_true_price(const ChunkAddress& address) {
    std::vector<Amount> prices;
    for (const NodeHost* node : cluster.rank_holders(address)) {
      if (prices.size() < 5) prices.push_back(node->get_node()->get_status().price);
    }
    std::ranges::sort(prices);
    return prices.at(2);
  }

  void expect_one_payment_per_chunk(const Chunks& chunks, Amount spent_amount) {
    EXPECT_EQ(spent_amount, sum_prices(chunks));
    EXPECT_TRUE(sim::check_accounts(cluster.get_database()));
  }

  // Kills the client every `run_duration` and restarts a node with each run, until it finishes.
  void upload_with_faults(size_t node_count, const std::vector<uint64_t>& percents,
                          const TestFile& file, Duration run_duration) {
    add_nodes(node_count, percents, lose_responses<wire::GetAttestationRequest>(0.2));
    Amount fault_free_cost;
    for (size_t index = 0; index < file.chunk_count; ++index) {
      fault_free_cost +=
          compute_true_price(compute_chunk_address(file.make_payload(index, 0).get_bytes()));
    }
    const PriceOracle oracle(cluster);
    std::set<NodeId> restarted_ids;
    std::optional<Result<Chunks>> chunks;
    int run_count = 0;
    for (; !chunks; ++run_count) {
      const auto process = cluster.start_client(user, {}, lose_responses<wire::PayRequest>(0.2));
      auto task = upload_file(user.host.loop, process->client, file, variants);
      task.start();
      // Each run has to check the chunks of the earlier ones first, so it gets more time.
      const TimePoint kill_time = world.get_time() + run_duration * (run_count + 1);
      while (!chunks && world.get_time() < kill_time) {
        NodeHost& node = cluster.nodes[world.get_random().generate_below(cluster.nodes.size())];
        restarted_ids.insert(node.identity.id);
        node.kill_node();
        world.run_for(2s);
        node.start_node();
        if (world.run_until([&] { return task.is_done(); }, 3s)) chunks = task.await_resume();
      }
    }
    ASSERT_TRUE(*chunks) << chunks->error().message;
    EXPECT_GE(run_count, 3);
    const Amount spent_amount = fetch_spent_amount(user);
    expect_one_payment_per_chunk(**chunks, spent_amount);
    EXPECT_LE(spent_amount.value, fault_free_cost.value * 101 / 100);
    // Among fewer nodes, one that restarts changes the true prices by more than that.
    if (node_count >= 60) EXPECT_GE(spent_amount.value, fault_free_cost.value * 99 / 100);
    EXPECT_EQ(std::ranges::count_if(**chunks,
                                    [&](const UploadedChunk& chunk) {
                                      return !oracle.is_possible_price(
                                          chunk.address, chunk.saved.price, restarted_ids);
                                    }),
              0);
    EXPECT_TRUE(download(**chunks));
    fmt::print("{} chunks in {} runs cost {}, without faults {}; {} chunks used a variant\n",
               file.chunk_count, run_count, spent_amount.value, fault_free_cost.value,
               variants.size());
  }
};

}  // namespace larkspur::sim
