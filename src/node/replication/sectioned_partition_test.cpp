// Partitions of networks with several sections, whose tables may widen meanwhile.
#include <ranges>

#include "node/replication/test_network.hpp"

namespace larkspur::replication {
namespace {

using Machine = TestNetwork::Machine;
using CallFilter = std::function<bool(const sim::Host& source, const IpAddress& target)>;

// Fails the calls that pass `is_refused` at once, as a firewall that resets connections does.
class RefusingTransport final : public ForwardingTransport {
 public:
  RefusingTransport(NetworkContext context, const sim::Host& host, const CallFilter& is_refused)
      : ForwardingTransport(context.transport),
        loop_(context.loop),
        host_(host),
        is_refused_(is_refused) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    if (is_refused_(host_, destination.endpoint.address)) {
      co_await sleep_for(loop_, 10ms);
      co_return make_error(ErrorCode::kConnectionFailed, "connection refused");
    }
    co_return co_await ForwardingTransport::call(destination, method, std::move(request), options);
  }

 private:
  EventLoop& loop_;
  const sim::Host& host_;
  const CallFilter& is_refused_;
};

struct Layout {
  const char* name;
  // For each section, its numbers of nodes on the sides 0 and 1.
  std::vector<std::array<size_t, 2>> node_counts;
};

// A table widens once its section has under 32 nodes.
std::vector<Layout> list_layouts() {
  return {{"TwoSectionsThatWiden", {{17, 20}, {17, 20}}},
          {"FourSectionsThatWiden", {{15, 22}, {15, 22}, {15, 22}, {15, 22}}},
          {"TwoSectionsThatStaySeparate", {{33, 52}, {33, 52}}},
          {"TwoSectionsThatShareATable", {{10, 18}, {10, 18}}},
          {"SharedTableWithOneDividedSection", {{6, 18}, {28, 0}}},
          {"SectionOnOneSideOnly", {{0, 37}, {70, 0}}},
          {"OppositeMajorities", {{8, 30}, {30, 8}, {37, 0}, {37, 0}}}};
}

// The second parameter says whether calls across the partition are refused or dropped.
class SectionedPartition : public ::testing::TestWithParam<std::tuple<Layout, bool>> {
 protected:
  SectionedPartition() {
    auto missing_counts = layout.node_counts;
    while (missing_counts != decltype(missing_counts)(missing_counts.size())) {
      Machine& machine = network.register_machine();
      std::array<size_t, 2>& counts = missing_counts[get_section(machine.identity.id.get_prefix())];
      const size_t side = counts[0] > 0 ? 0 : 1;
      if (counts[side] == 0) continue;
      --counts[side];
      sides[machine.host.address] = side;
      machine.wrapper = [this, &machine](NetworkContext context, const NodeIdentity&) {
        return std::make_unique<RefusingTransport>(context, machine.host, is_refused);
      };
    }
    for (Machine& machine : network.nodes) {
      if (sides.contains(machine.host.address)) machine.start_node();
    }
    EXPECT_TRUE(network.wait_until_active(3min));
    network.world.run_for(2min);
    for (int count = 0; count < 64; ++count) addresses.push_back(network.make_chunk().address);
  }
  ~SectionedPartition() override {
    network.world.get_network().set_partition({});
    for (Machine& machine : network.nodes) machine.kill_node();
  }

  size_t get_section(Position position) const { return position >> (64 - section_depth); }

  void start_partition() {
    const auto is_cut = [this](const sim::Host& source, const IpAddress& target) {
      return sides.contains(source.address) && sides.contains(target) &&
             sides.at(source.address) != sides.at(target);
    };
    if (std::get<1>(GetParam())) is_refused = is_cut;
    network.world.get_network().set_partition(
        [is_cut](const sim::Host& source, const sim::Host& target) {
          return is_cut(source, target.address);
        });
  }

  // Counts the attestations by the sides that have at least `min_share` and under `max_share` of
  // the address's section.
  size_t count_attestations(double min_share, double max_share) const {
    size_t count = 0;
    for (const Machine& machine : network.nodes) {
      if (machine.get_node() == nullptr) continue;
      for (const ChunkAddress& address : addresses) {
        const auto& counts = layout.node_counts[get_section(address.get_prefix())];
        const double share = static_cast<double>(counts.at(sides.at(machine.host.address))) /
                             static_cast<double>(counts[0] + counts[1]);
        if (share >= min_share && share < max_share &&
            machine.get_replicator().check_attestation(address))
          ++count;
      }
    }
    return count;
  }

  bool wait_for_minority_attestation(Duration timeout) {
    return network.wait_until([&] { return count_attestations(0, 0.5) > 0; }, timeout);
  }

  const Layout layout = std::get<0>(GetParam());
  const int section_depth = std::countr_zero(layout.node_counts.size());
  std::map<IpAddress, size_t> sides;
  CallFilter is_refused = [](const sim::Host&, const IpAddress&) { return false; };
  std::vector<ChunkAddress> addresses;
  TestNetwork network{
      0, {.parameters = {.section_depth = section_depth, .failure_domain = FailureDomain::kNode}}};
};

INSTANTIATE_TEST_SUITE_P(Layout, SectionedPartition,
                         ::testing::Combine(::testing::ValuesIn(list_layouts()), ::testing::Bool()),
                         [](const auto& info) {
                           return std::string(std::get<0>(info.param).name) +
                                  (std::get<1>(info.param) ? "Refused" : "Dropped");
                         });

TEST_P(SectionedPartition, MinorityOfASectionAttestsOnlyAfterHealing) {
  ASSERT_EQ(count_attestations(0, 2), 5 * addresses.size());
  start_partition();
  network.world.run_for(90s);
  EXPECT_FALSE(wait_for_minority_attestation(8min));
  const bool has_large_majority = std::ranges::any_of(layout.node_counts, [](const auto& counts) {
    return 2 * std::ranges::max(counts) > 3 * std::ranges::min(counts);
  });
  EXPECT_EQ(count_attestations(0.5, 2) > 0, has_large_majority);
  is_refused = [](const sim::Host&, const IpAddress&) { return false; };
  network.world.get_network().set_partition({});
  EXPECT_TRUE(
      network.wait_until([&] { return count_attestations(0, 2) == 5 * addresses.size(); }, 8min));
}

TEST_P(SectionedPartition, MinorityOfASectionWaitsFiveMinutesForSilentNodes) {
  for (Machine& machine : network.nodes) {
    if (machine.get_node() == nullptr || sides.at(machine.host.address) == 0) continue;
    machine.host.is_online = std::get<1>(GetParam());
    machine.kill_node();
  }
  network.world.run_for(90s);
  EXPECT_FALSE(wait_for_minority_attestation(200s));
  EXPECT_TRUE(
      network.wait_until([&] { return count_attestations(0, 2) == 5 * addresses.size(); }, 5min));
}

// The old nodes of section 0 remember 14 of its nodes, and the new ones fewer.
TEST(SectionsWithDifferentHistories, OnlyOneSideAttestsForASection) {
  for (const size_t new_count : {0, 3}) {
    TestNetwork network(
        0, {.parameters = {.section_depth = 1, .failure_domain = FailureDomain::kNode}});
    std::array<std::vector<Machine*>, 2> sections;
    while (sections[0].size() < 14 || sections[1].size() < 24) {
      Machine& machine = network.register_machine();
      sections.at(machine.identity.id.get_prefix() >> 63).push_back(&machine);
    }
    const auto start_nodes = [&](std::span<Machine* const> machines) {
      for (Machine* machine : machines) machine->start_node();
      ASSERT_TRUE(network.wait_until_active(7min));
      network.world.run_for(1min);
    };
    const auto old_nodes = std::span(sections[0]).first(14 - new_count);
    std::vector<Machine*> first_nodes(old_nodes.begin(), old_nodes.end());
    std::ranges::copy(std::span(sections[1]).first(4), std::back_inserter(first_nodes));
    start_nodes(first_nodes);
    old_nodes.back()->kill_node();
    network.world.run_for(7min);
    start_nodes(std::span(sections[1]).subspan(4, 20));
    start_nodes(std::span(sections[0]).subspan(old_nodes.size(), new_count));
    network.world.run_for(11min);

    const sim::Host* ledger = &network.get_ledger_host();
    const auto is_old = [&](const sim::Host& host) {
      return std::ranges::any_of(old_nodes, [&](Machine* node) { return &node->host == &host; });
    };
    network.world.get_network().set_partition([&](const sim::Host& left, const sim::Host& right) {
      return &left != ledger && &right != ledger && is_old(left) != is_old(right);
    });
    network.chunk_range = {0, 1};
    const ChunkAddress address = network.make_chunk().address;
    const auto attests_on_new_side = [&](const Machine& machine) {
      return machine.get_node() != nullptr && !is_old(machine.host) &&
             machine.get_replicator().check_attestation(address);
    };
    network.world.run_for(90s);
    EXPECT_FALSE(network.wait_until(
        [&] { return std::ranges::any_of(network.nodes, attests_on_new_side); }, 10min))
        << new_count;
    network.world.get_network().set_partition({});
  }
}

}  // namespace
}  // namespace larkspur::replication
