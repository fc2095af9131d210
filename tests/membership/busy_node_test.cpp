// Nodes that lack CPU time or bandwidth, while their failed calls make them check their peers.
#include <spdlog/sinks/ringbuffer_sink.h>

#include <ranges>
#include <regex>

#include "testing/support/known_bug.hpp"
#include "tests/membership/fixture.hpp"

namespace larkspur::membership_sim {
namespace {

class BusyNodeTest : public RouterFixture {
 protected:
  BusyNodeTest() {
    spdlog::set_default_logger(std::make_shared<spdlog::logger>("evictions", sink_));
    sink_->set_pattern("%v");
  }
  ~BusyNodeTest() override { spdlog::set_default_logger(old_logger_); }

  // Every third member is relayed.
  void start_mixed_network(size_t node_count) {
    world.get_config().parameters.allows_relayed_nodes = true;
    for (size_t index = 0; index < node_count; ++index)
      network.start_new_member(index % 3 == 2 ? sim::Firewall::kReject : sim::Firewall::kOpen);
    ASSERT_TRUE(network.wait_until_converged(1min));
    world.run_for(2min);
  }

  void report_random_failure(const Member& member) {
    const std::vector<RecordPtr> peers = member.get_router().list_peers();
    if (!peers.empty())
      member.get_router().report_failure(
          peers[world.get_random().generate_below(peers.size())]->id);
  }

  // Returns the reason of each logged eviction, by the id of its subject.
  std::multimap<std::string, std::string> parse_evictions() const {
    const std::regex format(R"(^evicting peer ([0-9a-f]{64}) at \S+ reason=([a-z_]+): )");
    std::multimap<std::string, std::string> evictions;
    for (const std::string& line : sink_->last_formatted()) {
      if (std::smatch match; std::regex_search(line, match, format))
        evictions.emplace(match[1], match[2]);
    }
    return evictions;
  }

  // A quarter of 120 nodes on three cores fail. Returns the number of evictions of the others.
  size_t count_live_evictions_under_churn(Duration handshake_time) {
    start_mixed_network(120);
    for (size_t first = 0; first < 120; first += 40) {
      sim::Processor& core = world.add_processor(
          {.handshake = (first == 0 ? 2 : 1) * handshake_time, .message = 300us});
      for (size_t index = first; index < first + 40; ++index)
        network.members[index].host.loop.set_processor(core);
    }
    std::vector<std::string> failed_ids;
    for (size_t second = 0; second < 300; ++second) {
      if (second % 3 == 0 && second < 90) {
        Member& member = network.members[1 + second / 3 * 4];
        failed_ids.push_back(member.identity.id.to_hex());
        second % 4 == 0 ? RouterNetwork::power_off(member) : network.start_member(member);
      }
      for (const Member& member : network.members) {
        if (member.running && world.get_random().generate_below(20) == 0)
          report_random_failure(member);
      }
      world.run_for(1s);
    }
    auto evictions = parse_evictions();
    EXPECT_GT(evictions.size(), 500);
    for (const std::string& id : failed_ids) evictions.erase(id);
    return evictions.size();
  }

 private:
  std::shared_ptr<spdlog::logger> old_logger_ = spdlog::default_logger();
  std::shared_ptr<spdlog::sinks::ringbuffer_sink_mt> sink_ =
      std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(20'000);
};

TEST_F(BusyNodeTest, LogNamesTheSubjectAndTheReasonOfEachEviction) {
  start_network(8);
  network.members[1].running.reset();
  RouterNetwork::power_off(network.members[2]);
  world.run_for(60s);
  const auto evictions = parse_evictions();
  ASSERT_EQ(evictions.size(), 12);
  for (const auto& [id, reason] : evictions) {
    const bool is_killed = id == network.members[1].identity.id.to_hex();
    EXPECT_TRUE(is_killed || id == network.members[2].identity.id.to_hex());
    EXPECT_TRUE(is_killed ? reason == "refused" : reason == "dropped" || reason == "silent");
  }
}

// A handshake on such a link takes longer than a probe waits.
TEST_F(BusyNodeTest, NodesOnCongestedLinksEvictNoHealthyPeer) {
  start_mixed_network(45);
  const auto congested = network.members | std::views::drop(3) | std::views::take(9);
  for (const Member& member : congested) member.host.link.latency = 2500ms;
  for (int second = 0; second < 170; ++second) {
    for (const Member& member : congested) report_random_failure(member);
    world.run_for(1s);
  }
  auto evictions = parse_evictions();
  for (const Member& member : congested) evictions.erase(member.identity.id.to_hex());
  EXPECT_EQ(evictions.size(), 0);
}

TEST_F(BusyNodeTest, ChurnOnSaturatedCoresEvictsNoLivePeer) {
  EXPECT_EQ(count_live_evictions_under_churn(10ms), 0);
}

TEST_F(BusyNodeTest, ChurnOnCoresThatAreOverloadedSeveralTimesEvictsNoLivePeer) {
  EXPECT_KNOWN_BUG(count_live_evictions_under_churn(30ms) == 0);
}

}  // namespace
}  // namespace larkspur::membership_sim
