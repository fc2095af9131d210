// Scenarios whose faults, and the times of those, are drawn from the seed.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "testing/simulator/links.hpp"
#include "testing/simulator/scenario.hpp"

namespace larkspur::simulator {
namespace {

using Undo = std::function<void()>;

// A fault with an Undo ends after a random time; one without is permanent.
struct Fault {
  std::string_view name;
  Undo (*apply)(Simulation&, NodeMachine&);
  bool removes_node = false;
  bool needs_dialable_node = false;
};

Undo make_restart(NodeMachine& node) {
  return [&node] { node.start_process(); };
}

// Sets `field` until the Undo is called.
template <typename T>
Undo override_field(T& field, T value) {
  return [&field, previous = std::exchange(field, value)] { field = previous; };
}

Undo kill_node(Simulation& /*simulation*/, NodeMachine& node) {
  node.kill_process();
  return make_restart(node);
}

Undo cut_power(Simulation& /*simulation*/, NodeMachine& node) {
  node.cut_power();
  return make_restart(node);
}

Undo remove_node(Simulation& /*simulation*/, NodeMachine& node) {
  node.cut_power();
  return {};
}

Undo pause_node(Simulation& /*simulation*/, NodeMachine& node) {
  node.host.loop.set_paused(true);
  return [&node] { node.host.loop.set_paused(false); };
}

Undo disconnect_node(Simulation& /*simulation*/, NodeMachine& node) {
  return override_field(node.host.is_online, false);
}

Undo wipe_disk(Simulation& /*simulation*/, NodeMachine& node) {
  node.replace_disk({});
  return make_restart(node);
}

Undo restore_old_disk(Simulation& /*simulation*/, NodeMachine& node) {
  return [&node, backup = node.host.disk.content] {
    node.replace_disk(backup);
    node.start_process();
  };
}

Undo leave_network(Simulation& /*simulation*/, NodeMachine& node) {
  node.get_node().start_leaving();
  return {};
}

Undo change_address(Simulation& simulation, NodeMachine& node) {
  simulation.world.get_network().assign_new_address(node.host);
  return [] {};
}

Undo close_firewall(Simulation& simulation, NodeMachine& node) {
  const bool is_dropping = simulation.get_random().generate_below(2) == 0;
  return override_field(node.host.firewall,
                        is_dropping ? sim::Firewall::kDrop : sim::Firewall::kReject);
}

Undo degrade_link(Simulation& /*simulation*/, NodeMachine& node) {
  sim::Link link = make_link(2, 2);
  link.latency = 300ms;
  link.loss_fraction = 0.05;
  return override_field(node.host.link, link);
}

Undo fail_disk(Simulation& /*simulation*/, NodeMachine& node) {
  return override_field(node.host.disk.is_failing, true);
}

Undo stall_disk(Simulation& /*simulation*/, NodeMachine& node) {
  return override_field(node.host.disk.is_stalled, true);
}

Undo slow_disk(Simulation& /*simulation*/, NodeMachine& node) {
  return override_field(node.host.disk.sync_latency, Duration(2s));
}

Undo fill_disk(Simulation& /*simulation*/, NodeMachine& node) {
  return override_field(node.host.disk.capacity_bytes,
                        node.get_process().store.get_usage().stored_bytes + kMiB);
}

Undo corrupt_replicas(Simulation& simulation, NodeMachine& node) {
  for (int index = 0; index < 10; ++index) node.corrupt_replica(simulation.draw_saved_address());
  return [] {};
}

Undo shift_clock(Simulation& simulation, NodeMachine& node) {
  node.host.loop.set_clock_offset(draw_duration(simulation.get_random(), 1min, 24h) - 12h);
  return [] {};
}

Undo start_spare_nodes(Simulation& simulation, NodeMachine& /*node*/) {
  size_t count = 1 + simulation.get_random().generate_below(4);
  for (NodeMachine& node : simulation.nodes) {
    const bool is_spare = !node.is_running() && node.host.disk.content.values.empty();
    if (!is_spare || count == 0) continue;
    node.start_process();
    --count;
  }
  return [] {};
}

Undo partition_network(Simulation& simulation, NodeMachine& node) {
  Random& random = simulation.get_random();
  const double fraction = random.generate_fraction() / 2;
  std::vector<const sim::Host*> side = {&node.host};
  for (const sim::Host& host : simulation.world.get_network().get_hosts()) {
    if (random.generate_fraction() < fraction) side.push_back(&host);
  }
  simulation.start_partition(side, random.generate_below(3) == 0);
  return [&simulation] { simulation.heal_partition(); };
}

Undo kill_ledger(Simulation& simulation, NodeMachine& /*node*/) {
  simulation.cluster.kill_ledger();
  return [&cluster = simulation.cluster] {
    cluster.kill_ledger();
    cluster.start_ledger();
  };
}

Undo kill_client(Simulation& simulation, NodeMachine& /*node*/) {
  ClientMachine& client = simulation.clients.front();
  for (int index = 0; index < 5; ++index) client.start_upload(simulation.create_content_id());
  simulation.run_for(draw_duration(simulation.get_random(), 100ms, 4s));
  client.kill_process();
  return [&client] { client.start_process(); };
}

Undo upload_from_all_clients(Simulation& simulation, NodeMachine& /*node*/) {
  const uint64_t content_id = simulation.create_content_id();
  for (ClientMachine& client : simulation.clients) client.start_upload(content_id);
  return [] {};
}

constexpr auto kFaults = std::to_array<Fault>({
    {"kill", kill_node},
    {"power loss", cut_power},
    {"permanent failure", remove_node, true},
    {"pause", pause_node},
    {"link outage", disconnect_node},
    {"empty disk", wipe_disk},
    {"old disk", restore_old_disk},
    {"leave", leave_network, true},
    {"changed address", change_address},
    {.name = "closed firewall", .apply = close_firewall, .needs_dialable_node = true},
    {"degraded link", degrade_link},
    {"failing disk", fail_disk},
    {"stalled disk", stall_disk},
    {"slow disk", slow_disk},
    {"full disk", fill_disk},
    {"corruption", corrupt_replicas},
    {"clock skew", shift_clock},
    {"join", start_spare_nodes},
    {"partition", partition_network},
    {"ledger crash", kill_ledger},
    {"client crash", kill_client},
    {"racing uploads", upload_from_all_clients},
});

// Applies faults, at most one to a node at a time, and ends each at its time.
class FaultTimeline {
 public:
  explicit FaultTimeline(Simulation& simulation)
      : simulation_(simulation),
        removable_count_(simulation.list_nodes(&NodeMachine::is_responsive).size() -
                         simulation.get_parameters().group_size) {}

  void apply_fault(const Fault& fault) {
    NodeList candidates = simulation_.draw_responsive_nodes(SIZE_MAX);
    std::erase_if(candidates, [&](NodeMachine* node) {
      return affected_nodes_.contains(node) || (fault.needs_dialable_node && !node->is_dialable());
    });
    if (candidates.empty() || (fault.removes_node && removable_count_ == 0)) return;
    NodeMachine* node = candidates.front();
    spdlog::info("fault: {}, drawn for {}", fault.name, node->get_name());
    removable_count_ -= fault.removes_node ? 1 : 0;
    affected_nodes_.insert(node);
    Undo undo = fault.apply(simulation_, *node);
    if (!undo) return;
    const TimePoint end_time =
        simulation_.world.get_time() + draw_duration(simulation_.get_random(), 1s, 6min);
    ends_.emplace(end_time, End{fault.name, node, std::move(undo)});
  }

  void run_until(TimePoint time) {
    while (!ends_.empty() && ends_.begin()->first <= time) end_next_fault();
    simulation_.run_for(time - simulation_.world.get_time());
  }

  void end_all_faults() {
    while (!ends_.empty()) end_next_fault();
  }

 private:
  struct End {
    std::string_view fault_name;
    NodeMachine* node;
    Undo undo;
  };

  void end_next_fault() {
    const auto entry = ends_.extract(ends_.begin());
    simulation_.run_for(entry.key() - simulation_.world.get_time());
    const End& end = entry.mapped();
    spdlog::info("end of fault: {}, drawn for {}", end.fault_name, end.node->get_name());
    end.undo();
    affected_nodes_.erase(end.node);
  }

  Simulation& simulation_;
  size_t removable_count_;
  std::set<NodeMachine*> affected_nodes_;
  std::multimap<TimePoint, End> ends_;
};

void run_random_faults(Simulation& simulation) {
  Random& random = simulation.get_random();
  start_loaded_network(simulation);
  FaultTimeline timeline(simulation);
  simulation.add_nodes(simulation.nodes.size() / 4, 1);

  // A run that repeats a few kinds of fault reaches deeper states than one that mixes all.
  std::vector<Fault> faults(kFaults.begin(), kFaults.end());
  std::ranges::shuffle(faults, random);
  faults.resize(2 + random.generate_below(faults.size() - 1));
  for (size_t count = 4 + random.generate_below(16); count > 0; --count) {
    timeline.apply_fault(faults[random.generate_below(faults.size())]);
    timeline.run_until(simulation.world.get_time() + draw_duration(random, 100ms, 1min));
  }
  timeline.end_all_faults();
  simulation.verify_recovery();
}

void draw_parameters(FleetOptions& options, Random& random) {
  NetworkParameters& parameters = options.world.parameters;
  parameters.position_count = std::array{1, 2, 4, 16}.at(random.generate_below(4));
  parameters.standby_count = random.generate_below(3);
  parameters.standby_refill_delay = draw_duration(random, 10s, 1h);
}

void remove_undialable_nodes(FleetOptions& options, Random& /*random*/) {
  options.undialable_count = 0;
}

constexpr auto kScenarios = std::to_array<Scenario>({
    {"random-faults", "random faults under uploads and reads", run_random_faults, 12, 30},
    {"random-parameters", "the same with random positions, standbys and refill delay",
     run_random_faults, 12, 50, draw_parameters},
    {"tiny-network", "random faults on 5 to 10 nodes", run_random_faults, 5, 10,
     remove_undialable_nodes},
});

}  // namespace

std::span<const Scenario> list_random_scenarios() { return kScenarios; }

}  // namespace larkspur::simulator
