// The storm with years of footage stored, in the section that it hits hardest.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "node/placement/section_history.hpp"
#include "node/placement/slot_ranking.hpp"
#include "testing/simulator/figures.hpp"
#include "testing/simulator/links.hpp"
#include "testing/simulator/repair_bound.hpp"
#include "testing/simulator/scenario.hpp"

namespace larkspur::simulator {
namespace {

constexpr int kSectionDepth = 6;
constexpr double kChunkCount = 52 * 40e12 / kMaxChunkSize;
constexpr size_t kDialableCount = 20'000;
constexpr size_t kDroppedNodeCount = 1'500;
// The sections are compared on a grid of 2^20 addresses each.
constexpr int kSampleBitCount = 20;
// A cell is the addresses that differ only in so many low bits.
constexpr int kCellShift = 42;

struct Storm {
  Duration duration = 10min;
  bool spares_relayed_nodes = false;
  double year_count = 1;  // Of stored footage.
  // The bounds are compared for so many sections: those that lose the greatest share of their
  // bands.
  size_t compared_section_count = 1 << kSectionDepth;
  bool is_at_night = false;  // 30% of the nodes are off, and their chunks have been refilled.
};

// Sections share no chunk, so one of them runs as a whole network of depth 0.
class Section {
 public:
  void add_node(NodeMachine& node, bool is_dropped) {
    NodeRecord record{.id = node.identity.id};
    record.active_mask = make_position_mask(node.options.replication.position_count);
    band_count_ += record.active_mask.count_bands();
    if (is_dropped) dropped_band_count_ += record.active_mask.count_bands();
    records_.push_back(std::make_shared<const NodeRecord>(std::move(record)));
    nodes_by_id_[node.identity.id.get_prefix()] = {&node,
                                                   is_dropped ? dropped_nodes.size() : kNoFailure};
    (is_dropped ? dropped_nodes : surviving_nodes).push_back(&node);
  }

  // Returns what the storm leaves to repair of the chunks at the ascending `addresses`.
  std::vector<MissingReplica> list_missing_replicas(std::span<const ChunkAddress> addresses,
                                                    const NetworkParameters& parameters) const {
    const auto view = placement::make_listed_view(records_, parameters);
    placement::SlotRanking ranking(view);
    const auto rank_nodes = [&](const ChunkAddress& address, size_t count) {
      return ranking.rank_holders(address.get_prefix(), placement::Scope::kPresent, count);
    };
    std::vector<MissingReplica> missing;
    NodeList sources;
    for (const ChunkAddress& address : addresses) {
      sources.clear();
      for (const auto& holder : rank_nodes(address, parameters.get_copy_count())) {
        const auto& [node, failure_index] = nodes_by_id_.at(holder.node->id_prefix);
        if (failure_index == kNoFailure) sources.push_back(node);
      }
      if (sources.empty() || sources.size() >= parameters.group_size) continue;
      // A node becomes a member with the failure that leaves fewer than a group of nearer nodes.
      std::vector<size_t> nearer_indexes;
      for (const auto& holder : rank_nodes(address, kRankedNodeCount)) {
        const auto& [node, failure_index] = nodes_by_id_.at(holder.node->id_prefix);
        if (failure_index == kNoFailure && std::ranges::count(sources, node) == 0) {
          std::ranges::sort(nearer_indexes, std::greater());
          const size_t promotion_index = nearer_indexes[parameters.group_size - 1];
          if (promotion_index == kNoFailure) break;
          missing.push_back({address, node, sources, promotion_index});
        }
        nearer_indexes.push_back(failure_index);
      }
    }
    return missing;
  }

  // Returns for each cell whether an address in it may lose more holders than it has standbys.
  std::vector<bool> find_affected_cells(const NetworkParameters& parameters) const {
    const auto view = placement::make_listed_view(records_, parameters);
    placement::SlotRanking ranking(view);
    const size_t copy_count = parameters.get_copy_count();
    std::vector<bool> are_affected(Position{1} << (64 - kCellShift));
    for (Position cell = 0; cell < are_affected.size(); ++cell) {
      const auto holders =
          ranking.rank_holders(cell << kCellShift, placement::Scope::kPresent, 2 * copy_count);
      const auto is_near = [&](const auto& holder) {
        return (holder.position >> kCellShift ^ cell) <=
               (holders[copy_count - 1].position >> kCellShift ^ cell);
      };
      const size_t dropped_count = std::ranges::count_if(holders, [&](const auto& holder) {
        return is_near(holder) && nodes_by_id_.at(holder.node->id_prefix).second != kNoFailure;
      });
      are_affected[cell] =
          is_near(holders.back()) || dropped_count > copy_count - parameters.group_size;
    }
    return are_affected;
  }

  double get_dropped_share() const { return dropped_band_count_ / band_count_; }

  NodeList surviving_nodes;
  NodeList dropped_nodes;

 private:
  static constexpr size_t kNoFailure = SIZE_MAX;
  static constexpr size_t kRankedNodeCount = 24;  // A group of them always survives.

  std::vector<RecordPtr> records_;
  double band_count_ = 0;
  double dropped_band_count_ = 0;
  // Each with its index in dropped_nodes, or kNoFailure.
  boost::unordered_flat_map<uint64_t, std::pair<NodeMachine*, size_t>> nodes_by_id_;
};

// Gives the nodes their links and weights, and returns them in the order of their failures.
NodeList draw_nodes(Simulation& simulation, const Storm& storm) {
  NodeList nodes = simulation.list_nodes(&NodeMachine::is_reachable);
  std::ranges::shuffle(nodes, simulation.get_random());
  if (storm.spares_relayed_nodes) std::ranges::partition(nodes, &NodeMachine::is_dialable);
  for (NodeMachine* node : nodes) {
    node->host.link = draw_test_bed_link(simulation.get_random());
    if (nodes.size() > kDialableCount) {
      node->options.replication.position_count = draw_position_count(
          simulation.get_random(), node->host.link, simulation.get_parameters());
    }
  }
  if (storm.is_at_night) nodes.resize(nodes.size() * 7 / 10);
  return nodes;
}

// The input of the same storm in release 0.1.0; see released_year_one.patch.
void describe_storm(Simulation& simulation) {
  simulation.figures["dropped_node_count"] = kDroppedNodeCount;
  for (const NodeMachine* node : draw_nodes(simulation, {})) {
    const sim::Link& link = node->host.link;
    simulation.figures["links"].push_back({to_seconds(link.latency), link.loss_fraction,
                                           link.up_bytes_per_second, link.down_bytes_per_second});
  }
}

Section draw_worst_section(Simulation& simulation, const Storm& storm) {
  std::vector<Section> sections(1 << kSectionDepth);
  for (size_t index = 0; NodeMachine * node : draw_nodes(simulation, storm)) {
    sections[node->identity.id.get_prefix() >> (64 - kSectionDepth)].add_node(
        *node, index++ < kDroppedNodeCount);
  }
  std::ranges::sort(sections, std::greater(), &Section::get_dropped_share);
  sections.resize(storm.compared_section_count);
  std::vector<ChunkAddress> samples(1 << kSampleBitCount);
  for (uint64_t index = 0; index < samples.size(); ++index) {
    const Position position =
        index << (64 - kSampleBitCount) | simulation.get_random()() >> kSampleBitCount;
    std::ranges::copy(encode_big_endian(position), samples[index].bytes.begin());
  }
  std::vector<double> bounds_s;
  bounds_s.reserve(sections.size());
  for (const Section& section : sections) {
    bounds_s.push_back(compute_bound_s(
        simulation, section.list_missing_replicas(samples, simulation.get_parameters())));
  }
  return sections[std::ranges::max_element(bounds_s) - bounds_s.begin()];
}

// A whole section would take 99 GB, so this stores only the chunks that will need repair.
std::vector<MissingReplica> preload_affected_chunks(Simulation& simulation, const Section& section,
                                                    double chunk_count) {
  constexpr size_t kMaxBatchSize = 1 << 21;
  std::vector<MissingReplica> missing;
  const std::vector<bool> affected_cells = section.find_affected_cells(simulation.get_parameters());
  for (auto count = static_cast<size_t>(chunk_count) >> kSectionDepth; count > 0;) {
    std::vector<std::pair<ChunkAddress, uint64_t>> contents;
    for (; count > 0 && contents.size() < kMaxBatchSize; --count) {
      const uint64_t content_id = simulation.create_content_id();
      const ChunkAddress address = compute_chunk_address(make_chunk(content_id).get_bytes());
      if (affected_cells[address.get_prefix() >> kCellShift])
        contents.emplace_back(address, content_id);
    }
    std::ranges::sort(contents, {}, [](const auto& content) { return content.first.get_prefix(); });
    std::vector<ChunkAddress> addresses(contents.size());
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

// Returns the least seconds after the last of `failure_count` failures, `interval` apart, that the
// links need if each transfer starts with the failure that calls for it.
double compute_remaining_bound_s(const Simulation& simulation, std::vector<MissingReplica> missing,
                                 size_t failure_count, Duration interval) {
  double bound_s = 0;
  for (size_t index = 0; index < failure_count; ++index) {
    std::erase_if(missing, [&](const auto& replica) { return replica.failure_index < index; });
    const double elapsed_s = to_seconds(interval) * static_cast<double>(failure_count - 1 - index);
    bound_s = std::max(bound_s, compute_bound_s(simulation, missing) - elapsed_s);
  }
  return bound_s;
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

  const std::vector<MissingReplica> missing =
      preload_affected_chunks(simulation, section, storm.year_count * kChunkCount);
  const double bound_s = compute_bound_s(simulation, missing);
  const Duration interval = storm.duration / std::ssize(section.dropped_nodes);
  spdlog::warn("{} replicas will be missing; the bound is {:.0f} s", missing.size(), bound_s);
  Json& figures = simulation.figures;
  figures["section_node_count"] = nodes.size();
  figures["dropped_node_count"] = section.dropped_nodes.size();
  figures["dropped_band_share"] = section.get_dropped_share();
  figures["bound_s"] = bound_s;
  figures["remaining_bound_s"] =
      compute_remaining_bound_s(simulation, missing, section.dropped_nodes.size(), interval);
  const auto missing_bytes = static_cast<double>(missing.size() * kMaxChunkSize);

  simulation.workload = {1, 1};
  for (NodeMachine* node : section.dropped_nodes) {
    if (interval > 0s) simulation.run_for(interval);
    node->cut_power();
  }
  const double repair_s = measure_repair_s(simulation, missing);
  if (simulation.undialable_ids.empty()) {
    check_repair_time(simulation, repair_s, bound_s);
  } else {
    figures["relayed_ratio"] = static_cast<double>(sum_relayed_bytes(section)) / missing_bytes;
    simulation.expect_that(repair_s <= to_seconds(kRepairTimeout), "repair ends within 10 minutes");
  }
  simulation.expect_that(figures["traffic_ratio"] <= 1.1,
                         "repair moves at most 1.1 times the missing bytes");
  simulation.workload = {};
  simulation.wait_for_clients();
}

void use_all_nodes(FleetOptions& options, Random& /*random*/) {
  options.world.parameters.section_depth = 0;
  // The refill of standbys is not part of the measured repair, however long that takes.
  options.world.parameters.standby_refill_delay = 24h;
}

template <size_t ExtraStandbyCount, size_t SlotCount = 0>
void use_new_network(FleetOptions& options, Random& random) {
  NetworkParameters& parameters = options.world.parameters =
      NetworkParameters::make_for_new_network();
  parameters.failure_domain = FailureDomain::kNode;
  parameters.extra_standby_count = ExtraStandbyCount;
  if (SlotCount != 0) parameters.slot_count = SlotCount;
  use_all_nodes(options, random);
}

template <bool IsAtNight>
void run_year_five(Simulation& simulation) {
  run_storm(simulation, {.year_count = 5, .compared_section_count = 8, .is_at_night = IsAtNight});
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
    {"year-one-links", "only prints the links of year-one, in the order of the failures",
     describe_storm, kDialableCount, kDialableCount, use_dialable_nodes},
    {"year-one-nat", "1,500 of 30,000 nodes with unequal disks, a third of them relayed, drop",
     [](Simulation& simulation) { run_storm(simulation, {}); }, kDialableCount, kDialableCount,
     use_all_nodes},
    {"year-one-nat-dialable", "the same, but all 1,500 are dialable",
     [](Simulation& simulation) { run_storm(simulation, {.spares_relayed_nodes = true}); },
     kDialableCount, kDialableCount, use_all_nodes},
    {"month-18-nat", "year-one-nat with 1.5 times the footage",
     [](Simulation& simulation) { run_storm(simulation, {.year_count = 1.5}); }, kDialableCount,
     kDialableCount, use_all_nodes},
    {"year-two-nat", "year-one-nat with twice the footage",
     [](Simulation& simulation) { run_storm(simulation, {.year_count = 2}); }, kDialableCount,
     kDialableCount, use_all_nodes},
    {"year-five",
     "year-one-nat on a new network with five years of footage, disks up to 16 TiB and an extra "
     "standby",
     run_year_five<false>, kDialableCount, kDialableCount, use_new_network<1>},
    {"year-five-upgraded", "the same with the 1,024 slots of an older network",
     run_year_five<false>, kDialableCount, kDialableCount, use_new_network<1, kVersion2SlotCount>},
    {"year-five-night", "year-five while 30% of the nodes are off, so that 1,500 of 21,000 drop",
     run_year_five<true>, kDialableCount, kDialableCount, use_new_network<1>},
    {"year-five-night-nine", "the same with nine copies", run_year_five<true>, kDialableCount,
     kDialableCount, use_new_network<2>},
});

}  // namespace

std::span<const Scenario> list_year_one_scenarios() { return kScenarios; }

}  // namespace larkspur::simulator
