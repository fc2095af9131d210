// The storm with a year of footage stored, in the section that it hits hardest.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "placement/section_history.hpp"
#include "placement/slot_ranking.hpp"
#include "testing/simulator/figures.hpp"
#include "testing/simulator/links.hpp"
#include "testing/simulator/repair_bound.hpp"
#include "testing/simulator/scenario.hpp"

namespace larkspur::simulator {
namespace {

constexpr int kSectionDepth = 6;
constexpr double kChunkCount = 52 * 40e12 / kMaxChunkSize;
constexpr size_t kDialableCount = 20'000;
constexpr double kDroppedNodeCount = 1'500;
// The sections are compared on a grid of 2^20 addresses each.
constexpr int kSampleBitCount = 20;

struct Storm {
  Duration duration = 10min;
  bool spares_relayed_nodes = false;
  double year_count = 1;  // Of stored footage.
};

// Sections share no chunk, so one of them runs as a whole network of depth 0.
class Section {
 public:
  void add_node(NodeMachine& node, bool is_dropped) {
    NodeRecord record{.id = node.identity.id};
    record.active_mask = make_position_mask(node.options.replication.position_count);
    records_.push_back(std::make_shared<const NodeRecord>(std::move(record)));
    if (!is_dropped) surviving_records_.push_back(records_.back());
    nodes_by_id_[node.identity.id.get_prefix()] = {&node, is_dropped};
    (is_dropped ? dropped_nodes : surviving_nodes).push_back(&node);
  }

  // Returns what the storm leaves to repair of the chunks at the ascending `addresses`.
  std::vector<MissingReplica> list_missing_replicas(std::span<const ChunkAddress> addresses,
                                                    const NetworkParameters& parameters) const {
    const auto view_before = placement::make_listed_view(records_, parameters);
    const auto view_after = placement::make_listed_view(surviving_records_, parameters);
    placement::SlotRanking before(view_before);
    placement::SlotRanking after(view_after);
    std::vector<MissingReplica> missing;
    NodeList sources;
    for (const ChunkAddress& address : addresses) {
      sources.clear();
      for (const auto& holder : before.rank_holders(
               address.get_prefix(), placement::Scope::kPresent, parameters.get_copy_count())) {
        const auto& [node, is_dropped] = nodes_by_id_.at(holder.node->id_prefix);
        if (!is_dropped) sources.push_back(node);
      }
      if (sources.empty() || sources.size() >= parameters.group_size) continue;
      for (const auto& member : after.rank_holders(address.get_prefix(), placement::Scope::kPresent,
                                                   parameters.group_size)) {
        const NodeMachine* node = nodes_by_id_.at(member.node->id_prefix).first;
        if (std::ranges::count(sources, node) == 0) missing.push_back({address, node, sources});
      }
    }
    return missing;
  }

  NodeList surviving_nodes;
  NodeList dropped_nodes;

 private:
  std::vector<RecordPtr> records_;
  std::vector<RecordPtr> surviving_records_;
  std::unordered_map<uint64_t, std::pair<NodeMachine*, bool>> nodes_by_id_;
};

// A disk of 0.5 to 8 TB gives 4 to 64 positions, but a node takes at most one per Mbit/s of uplink.
uint32_t draw_position_count(Random& random, const sim::Link& link) {
  return std::min(4U << random.generate_below(5),
                  static_cast<uint32_t>(link.up_bytes_per_second / 125e3));
}

Section draw_worst_section(Simulation& simulation, const Storm& storm) {
  NodeList nodes = simulation.list_nodes(&NodeMachine::is_reachable);
  std::ranges::shuffle(nodes, simulation.get_random());
  if (storm.spares_relayed_nodes) std::ranges::partition(nodes, &NodeMachine::is_dialable);
  std::vector<Section> sections(1 << kSectionDepth);
  for (size_t index = 0; index < nodes.size(); ++index) {
    NodeMachine& node = *nodes[index];
    node.host.link = draw_test_bed_link(simulation.get_random());
    if (nodes.size() > kDialableCount) {
      node.options.replication.position_count =
          draw_position_count(simulation.get_random(), node.host.link);
    }
    sections[node.identity.id.get_prefix() >> (64 - kSectionDepth)].add_node(
        node, static_cast<double>(index) < kDroppedNodeCount);
  }
  std::vector<ChunkAddress> samples(1 << kSampleBitCount);
  for (uint64_t index = 0; index < samples.size(); ++index) {
    const Position position =
        index << (64 - kSampleBitCount) | simulation.get_random()() >> kSampleBitCount;
    std::ranges::copy(encode_big_endian(position), samples[index].bytes.begin());
  }
  std::vector<double> bounds_s;
  bounds_s.reserve(sections.size());
  for (const Section& section : sections) {
    bounds_s.push_back(
        compute_bound_s(section.list_missing_replicas(samples, simulation.get_parameters()),
                        simulation.world.get_network().get_hosts().size()));
  }
  return sections[std::ranges::max_element(bounds_s) - bounds_s.begin()];
}

// A whole section would take 99 GB, so this stores only the chunks that will need repair.
std::vector<MissingReplica> preload_affected_chunks(Simulation& simulation, const Section& section,
                                                    double chunk_count) {
  constexpr size_t kBatchSize = 1 << 18;
  std::vector<MissingReplica> missing;
  for (size_t count = 0; static_cast<double>(count) < chunk_count / (1 << kSectionDepth);
       count += kBatchSize) {
    std::vector<std::pair<ChunkAddress, uint64_t>> contents(kBatchSize);
    for (auto& [address, content_id] : contents) {
      content_id = simulation.create_content_id();
      address = compute_chunk_address(make_chunk(content_id).get_bytes());
    }
    std::ranges::sort(contents, {}, [](const auto& content) { return content.first.get_prefix(); });
    std::vector<ChunkAddress> addresses(kBatchSize);
    std::ranges::transform(contents, addresses.begin(),
                           [](const auto& content) { return content.first; });
    for (MissingReplica& replica :
         section.list_missing_replicas(addresses, simulation.get_parameters())) {
      if (missing.empty() || missing.back().address != replica.address) {
        simulation.preload_chunk(
            contents[std::ranges::lower_bound(addresses, replica.address) - addresses.begin()]
                .second);
      }
      missing.push_back(std::move(replica));
    }
  }
  simulation.run_for(1min);
  return missing;
}

uint64_t sum_relayed_bytes(const Section& section) {
  uint64_t byte_count = 0;
  for (const NodeMachine* node : section.surviving_nodes) {
    byte_count += node->get_node().get_status().routing.relayed_payload_bytes;
  }
  return byte_count;
}

void run_storm(Simulation& simulation, const Storm& storm) {
  Section section = draw_worst_section(simulation, storm);
  std::ranges::partition(section.surviving_nodes, &NodeMachine::is_dialable);
  std::vector<HostPort>& endpoints = simulation.world.get_config().bootstrap_endpoints;
  for (size_t index = 0; index < endpoints.size(); ++index) {
    endpoints[index] = sim::get_host_port(section.surviving_nodes[index]->host);
  }
  NodeList nodes = section.surviving_nodes;
  nodes.insert(nodes.end(), section.dropped_nodes.begin(), section.dropped_nodes.end());
  simulation.start_nodes({nodes.begin(), nodes.begin() + std::ssize(endpoints)});
  simulation.start_nodes({nodes.begin() + std::ssize(endpoints), nodes.end()}, 1min);
  simulation.wait_for_convergence();
  simulation.run_for(2min);

  std::vector<MissingReplica> missing =
      preload_affected_chunks(simulation, section, storm.year_count * kChunkCount);
  const double bound_s =
      compute_bound_s(missing, simulation.world.get_network().get_hosts().size());
  spdlog::info("{} replicas will be missing; the bound is {:.0f} s", missing.size(), bound_s);
  Json& figures = simulation.figures;
  figures["section_node_count"] = nodes.size();
  figures["dropped_node_count"] = section.dropped_nodes.size();
  figures["missing_replica_count"] = missing.size();
  figures["bound_s"] = bound_s;
  const auto missing_bytes = static_cast<double>(missing.size() * kMaxChunkSize);

  simulation.workload = {1, 1};
  for (NodeMachine* node : section.dropped_nodes) {
    if (storm.duration > 0s) simulation.run_for(storm.duration / std::ssize(section.dropped_nodes));
    node->cut_power();
  }
  const TimePoint start_time = simulation.world.get_time();
  const auto is_repaired = [&] {
    while (!missing.empty() && missing.back().receiver->has_replica(missing.back().address))
      missing.pop_back();
    return missing.empty();
  };
  simulation.expect_that(simulation.run_until(is_repaired, 6h, 5s), "repair ends");
  const double repair_s = to_seconds(simulation.world.get_time() - start_time);
  const double traffic_ratio =
      static_cast<double>(simulation.checker.get_repair_traffic().sent_bytes) / missing_bytes;
  figures["repair_s"] = repair_s;
  figures["traffic_ratio"] = traffic_ratio;
  if (simulation.undialable_ids.empty()) {
    check_repair_time(simulation, repair_s, bound_s);
  } else {
    figures["relayed_ratio"] = static_cast<double>(sum_relayed_bytes(section)) / missing_bytes;
    simulation.expect_that(repair_s <= to_seconds(kRepairTimeout), "repair ends within 10 minutes");
  }
  simulation.expect_that(traffic_ratio <= 1.1, "repair moves at most 1.1 times the missing bytes");
  simulation.workload = {};
  simulation.wait_for_clients();
}

void use_all_nodes(FleetOptions& options, Random& /*random*/) {
  options.world.parameters.section_depth = 0;
  // The refill of standbys is not part of the measured repair, however long that takes.
  options.world.parameters.standby_refill_delay = 24h;
}

void use_dialable_nodes(FleetOptions& options, Random& random) {
  use_all_nodes(options, random);
  options.undialable_count = 0;
}

constexpr auto kScenarios = std::to_array<Scenario>({
    {"year-one",
     "1,500 of 20,000 nodes with 730 GB each drop in 10 minutes; the worst of 64 sections",
     [](Simulation& simulation) { run_storm(simulation, {}); }, kDialableCount, kDialableCount,
     use_dialable_nodes},
    {"year-one-instant", "the same, but they drop at once",
     [](Simulation& simulation) { run_storm(simulation, {.duration = 0s}); }, kDialableCount,
     kDialableCount, use_dialable_nodes},
    {"year-one-nat", "1,500 of 30,000 nodes with unequal disks, a third of them relayed, drop",
     [](Simulation& simulation) { run_storm(simulation, {}); }, kDialableCount, kDialableCount,
     use_all_nodes},
    {"year-one-nat-dialable", "the same, but all 1,500 are dialable",
     [](Simulation& simulation) { run_storm(simulation, {.spares_relayed_nodes = true}); },
     kDialableCount, kDialableCount, use_all_nodes},
    {"year-two-nat", "year-one-nat with twice the footage",
     [](Simulation& simulation) { run_storm(simulation, {.year_count = 2}); }, kDialableCount,
     kDialableCount, use_all_nodes},
});

}  // namespace

std::span<const Scenario> list_year_one_scenarios() { return kScenarios; }

}  // namespace larkspur::simulator
