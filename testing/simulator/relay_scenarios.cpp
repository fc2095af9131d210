// Nodes behind NAT as the only holders, and faults of their relays.
#include <algorithm>

#include "common/core/async.hpp"
#include "common/rpc/forwarding_transport.hpp"
#include "common/rpc/relay_rpc.hpp"
#include "testing/simulator/scenario.hpp"

namespace larkspur::simulator {
namespace {

enum class RelayFault : uint8_t { kNone, kDrop, kDelay, kCorrupt };

// Returns what happens to a call that is relayed to the node with this key.
using FaultSelector = std::function<RelayFault(const PublicKey&)>;

class FaultyRelayTransport final : public ForwardingTransport {
 public:
  FaultyRelayTransport(NetworkContext context, FaultSelector select_fault)
      : ForwardingTransport(context.transport),
        context_(context),
        select_fault_(std::move(select_fault)) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    const bool is_relayed = method == Rpc<wire::DeliverRequest>::kMethod ||
                            method == Rpc<wire::DialBackRequest>::kMethod;
    const RelayFault fault = is_relayed ? select_fault_(*destination.key) : RelayFault::kNone;
    if (fault == RelayFault::kDrop) co_await std::suspend_always();
    if (fault == RelayFault::kDelay) co_await sleep_for(context_.loop, 4s);
    if (fault == RelayFault::kCorrupt) corrupt_payload(request);
    auto result = co_await context_.transport.call(destination, method, request, options);
    if (result && fault == RelayFault::kCorrupt) corrupt_payload(result->message);
    co_return result;
  }

 private:
  static void corrupt_payload(Message& message) {
    if (message.payload.get_size() > 0) message.payload = make_chunk(0);
  }

  NetworkContext context_;
  FaultSelector select_fault_;
};

// Takes effect at the next start_process.
void inject_relay_fault(NodeMachine& relay, const FaultSelector& select_fault) {
  relay.wrap_transport([select_fault](NetworkContext context, const NodeIdentity&) {
    return std::make_unique<FaultyRelayTransport>(context, select_fault);
  });
}

bool is_undialable(const NodeMachine& node) { return !node.is_dialable(); }

bool lists_peer(const NodeMachine& node, const NodeMachine& peer) {
  return node.get_node().get_membership().find_peer(peer.identity.id) != nullptr;
}

// Requires for `duration` that `nodes` stay in the table of the first node, which has no fault.
void expect_no_eviction(Simulation& simulation, const NodeList& nodes, Duration duration) {
  const auto is_one_evicted = [&] {
    return std::ranges::any_of(nodes, [&](const NodeMachine* node) {
      return !lists_peer(simulation.nodes.front(), *node);
    });
  };
  simulation.expect_that(!simulation.run_until(is_one_evicted, duration),
                         "no node with a working relay is evicted");
}

NodeList list_nodes_with_other_relay(Simulation& simulation, const NodeList& faulty_relays) {
  return simulation.list_nodes([&](const NodeMachine& node) {
    return node.is_running() &&
           std::ranges::any_of(node.get_record()->route.relays, [&](const RelayAddress& relay) {
             return std::ranges::count(faulty_relays, simulation.find_node(relay.key)) == 0;
           });
  });
}

void run_relayed_survivor(Simulation& simulation) {
  start_loaded_network(simulation);
  simulation.wait_for_repair();
  simulation.run_for(kViewDelay);
  ChunkAddress address;
  NodeList group;
  while (group.empty()) {
    address = simulation.draw_saved_address();
    group = simulation.get_truth().get_group(address);
    std::erase_if(group, std::mem_fn(&NodeMachine::is_dialable));
  }
  for (NodeMachine& node : simulation.nodes) {
    if (&node == group.front() || !node.has_replica(address)) continue;
    if (&node == &simulation.nodes.front()) {
      node.corrupt_replica(address);
    } else {
      node.cut_power();
    }
  }
  simulation.clients.front().start_read(address);
  simulation.verify_recovery();
}

void run_relayed_group(Simulation& simulation) {
  simulation.start_network();
  simulation.run_for(30s);
  for (int count = 0; count < 5;) {
    const uint64_t content_id = simulation.create_content_id();
    const ChunkAddress address = compute_chunk_address(make_chunk(content_id).get_bytes());
    if (std::ranges::any_of(simulation.get_truth().get_group(address), &NodeMachine::is_dialable)) {
      continue;
    }
    simulation.clients.front().start_upload(content_id);
    ++count;
  }
  simulation.verify_recovery();
}

void run_busiest_relays(Simulation& simulation) {
  start_loaded_network(simulation);
  NodeList relays = simulation.draw_responsive_nodes(SIZE_MAX, &NodeMachine::is_dialable);
  std::ranges::sort(relays, std::greater(), [](const NodeMachine* node) {
    return node->get_node().get_status().routing.relayed_node_count;
  });
  relays.resize(relays.size() / 4);
  const NodeList connected_nodes = list_nodes_with_other_relay(simulation, relays);
  for (NodeMachine* relay : relays) relay->cut_power();
  expect_no_eviction(simulation, connected_nodes, 2min);
  simulation.verify_recovery();
}

void run_faulty_relays(Simulation& simulation) {
  const auto fault = std::make_shared<RelayFault>();
  NodeList relays = simulation.list_nodes(&NodeMachine::is_dialable);
  // Each relayed node keeps one relay without the fault.
  relays.erase(relays.begin(), relays.end() - (kMaxRelayCount - 1));
  for (NodeMachine* relay : relays) {
    inject_relay_fault(*relay, [fault](const PublicKey&) { return *fault; });
  }
  start_loaded_network(simulation);
  *fault = static_cast<RelayFault>(1 + simulation.get_random().generate_below(3));
  for (NodeMachine* node : simulation.draw_responsive_nodes(3, is_undialable)) node->cut_power();
  expect_no_eviction(simulation, list_nodes_with_other_relay(simulation, relays), 3min);
  simulation.verify_recovery();
}

void run_blocked_relays(Simulation& simulation) {
  NodeMachine& node = simulation.nodes.back();
  for (NodeMachine* relay : simulation.list_nodes(&NodeMachine::is_dialable)) {
    inject_relay_fault(*relay, [&node](const PublicKey& key) {
      const bool is_blocked = key == node.identity.key_pair.public_key && !node.has_relay_access;
      return is_blocked ? RelayFault::kDrop : RelayFault::kNone;
    });
  }
  start_loaded_network(simulation);
  node.has_relay_access = false;
  simulation.run_for(2min);
  const auto is_listed = [&] {
    return node.get_record()->state != NodeState::kUnreachable ||
           std::ranges::any_of(simulation.nodes,
                               [&](const NodeMachine& other) { return lists_peer(other, node); });
  };
  simulation.expect_that(!simulation.run_until(is_listed, 2min),
                         "the node without relays is unreachable and in no table");
  node.has_relay_access = true;
  simulation.verify_recovery();
}

void run_restarted_relays(Simulation& simulation) {
  start_loaded_network(simulation);
  simulation.run_for(kViewDelay);
  NodeMachine& node = simulation.nodes.back();
  const bool keeps_disks = simulation.get_random().generate_below(2) == 0;
  NodeList observers = simulation.list_nodes(
      [&](const NodeMachine& other) { return other.is_running() && lists_peer(other, node); });
  const RecordPtr record = node.get_record();
  for (const RelayAddress& address : record->route.relays) {
    NodeMachine* relay = simulation.find_node(address.key);
    std::erase(observers, relay);
    keeps_disks ? relay->kill_process() : relay->replace_disk({});
    relay->start_process();
  }
  for (const NodeMachine* observer : observers)
    observer->get_node().get_membership().report_failure(node.identity.id);
  const auto is_evicted = [&] {
    return std::ranges::any_of(
        observers, [&](const NodeMachine* observer) { return !lists_peer(*observer, node); });
  };
  simulation.expect_that(!simulation.run_until(is_evicted, 2min, 100ms),
                         "the node whose relays restart is not evicted");
  simulation.verify_recovery();
}

void use_mostly_relayed_nodes(FleetOptions& options, Random& /*random*/) {
  options.undialable_count = 2 * options.dialable_count;
  options.world.parameters.allows_relayed_nodes = true;
}

constexpr auto kScenarios = std::to_array<Scenario>({
    {"relayed-survivor", "the only surviving holder of a chunk is behind NAT", run_relayed_survivor,
     10, 14, use_mostly_relayed_nodes},
    {"relayed-group", "chunks are uploaded to groups without a dialable member", run_relayed_group,
     8, 10, use_mostly_relayed_nodes},
    {"busiest-relays", "the busiest quarter of the relays lose power", run_busiest_relays, 10, 14,
     use_mostly_relayed_nodes},
    {"faulty-relays", "two relays drop, delay or corrupt what they carry", run_faulty_relays, 8, 10,
     use_mostly_relayed_nodes},
    {"blocked-relays", "no relay delivers to one node for 4 minutes", run_blocked_relays, 8, 10,
     use_mostly_relayed_nodes},
    {"restarted-relays", "all relays of one node restart at once", run_restarted_relays, 8, 10,
     use_mostly_relayed_nodes},
});

}  // namespace

std::span<const Scenario> list_relay_scenarios() { return kScenarios; }

}  // namespace larkspur::simulator
