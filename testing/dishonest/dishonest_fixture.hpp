#pragma once

#include "testing/cluster/cluster_fixture.hpp"
#include "testing/dishonest/dishonest_transport.hpp"

namespace larkspur::sim {

using dishonest::Behavior;

class DishonestTest : public ClusterTest {
 protected:
  static constexpr Amount kLowestHonestPrice{136};
  static constexpr Amount kHighestHonestPrice{244};

  // The honest nodes quote two different prices, both strictly between floor and ceiling.
  void add_nodes(size_t honest_count, const std::vector<Behavior>& behaviors) {
    for (size_t index = 0; index < honest_count; ++index) {
      cluster.register_node().set_fullness(index % 2 == 0 ? 55 : 65);
    }
    for (const Behavior behavior : behaviors) {
      const auto wrapper = [behavior](NetworkContext context, const NodeIdentity& identity) {
        return dishonest::make_transport(context, identity, behavior);
      };
      cluster.register_node({}, wrapper).set_fullness(55);
    }
    cluster.start_nodes();
  }

  void expect_honest_prices_paid_once(const Chunks& chunks) {
    for (const UploadedChunk& chunk : chunks) {
      ASSERT_GE(chunk.saved.price, kLowestHonestPrice);
      ASSERT_LE(chunk.saved.price, kHighestHonestPrice);
    }
    EXPECT_EQ(fetch_spent_amount(user), sum_prices(chunks));
  }

  void expect_upload_despite_refusals(size_t node_count, size_t chunk_count) {
    add_nodes(node_count - node_count / 20, std::vector(node_count / 20, Behavior::kRefusedQuotes));
    expect_honest_prices_paid_once(upload(*cluster.start_client(user), {"file", chunk_count}));
    ASSERT_FALSE(variants.empty());
    fmt::print("{} of {} chunks used a variant, at most variant {}\n", variants.size(), chunk_count,
               std::ranges::max_element(variants, {}, &VariantChoices::value_type::second)->second);
  }
};

}  // namespace larkspur::sim
