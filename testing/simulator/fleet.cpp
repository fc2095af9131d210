#include "testing/simulator/fleet.hpp"

#include <algorithm>

#include "testing/simulator/links.hpp"

namespace larkspur::simulator {
namespace {

void make_undialable(NodeMachine& node, size_t kind_index) {
  constexpr std::array kFirewalls = {sim::Firewall::kDrop, sim::Firewall::kReject,
                                     sim::Firewall::kStatefulNat, sim::Firewall::kOpen};
  node.host.firewall = kFirewalls.at(kind_index % kFirewalls.size());
  node.host.has_symmetric_nat = kind_index % 3 == 2;
  if (node.host.firewall != sim::Firewall::kOpen) return;
  // Each host has a subnet of its own, so no machine has the next address.
  node.options.routing.advertised_endpoint = {
      IpAddress::from_v4(sim::get_v4_bits(node.host.address) + 1), sim::kListenPort};
}

}  // namespace

Fleet::Fleet(const FleetOptions& options)
    : cluster(options.world),
      payment_observer(options.world.parameters.get_majority()),
      node_link_(options.node_link) {
  cluster.get_ledger_host().observer = &payment_observer;
  add_nodes(options.dialable_count, options.undialable_count);
  while (clients.size() < options.client_count) add_client(draw_client_link(get_random()));
}

NodeList Fleet::add_nodes(size_t dialable_count, size_t undialable_count) {
  NodeList new_nodes;
  for (size_t index = 0; index < dialable_count + undialable_count; ++index) {
    NodeMachine& node = nodes.emplace_back(cluster.register_node(), undialable_ids,
                                           get_parameters().allows_relayed_nodes);
    node.host.link = node_link_ ? *node_link_ : draw_home_link(get_random());
    if (index >= dialable_count) {
      make_undialable(node, index);
      undialable_ids.insert(node.identity.id.get_prefix());
    }
    nodes_by_key_[node.identity.key_pair.public_key] = &node;
    new_nodes.push_back(&node);
  }
  return new_nodes;
}

ClientMachine& Fleet::add_client(sim::Link link) {
  ClientMachine& client = clients.emplace_back(cluster, cluster.add_user(link));
  client.start_process();
  return client;
}

void Fleet::start_partition(const std::vector<const sim::Host*>& side, bool is_one_way) {
  boost::unordered_flat_set<size_t> indexes;
  for (const sim::Host* host : side) indexes.insert(host->index);
  world.get_network().set_partition(
      [indexes = std::move(indexes), is_one_way](const sim::Host& source, const sim::Host& target) {
        const bool is_from_side = indexes.contains(source.index);
        return is_from_side != indexes.contains(target.index) && (is_from_side || !is_one_way);
      });
}

NodeList Fleet::list_nodes(const NodePredicate& predicate) {
  NodeList matches;
  for (NodeMachine& node : nodes) {
    if (predicate(node)) matches.push_back(&node);
  }
  return matches;
}

NodeList Fleet::list_bootstrap_nodes() {
  const std::vector<HostPort>& endpoints = world.get_config().bootstrap_endpoints;
  NodeList bootstrap_nodes;
  for (size_t index = 0; index < endpoints.size(); ++index) {
    if (endpoints[index] == sim::get_host_port(nodes[index].host)) {
      bootstrap_nodes.push_back(&nodes[index]);
    }
  }
  return bootstrap_nodes;
}

bool Fleet::has_responsive_bootstrap_node() {
  return std::ranges::any_of(list_bootstrap_nodes(), [](const NodeMachine* node) {
    return node->is_alive() && node->is_dialable();
  });
}

NodeList Fleet::draw_responsive_nodes(size_t count, const NodePredicate& predicate) {
  NodeList drawn =
      list_nodes([&](const NodeMachine& node) { return node.is_responsive() && predicate(node); });
  std::erase(drawn, &nodes.front());
  std::ranges::shuffle(drawn, get_random());
  drawn.resize(std::min(count, drawn.size()));
  return drawn;
}

NodeMachine* Fleet::find_node(const PublicKey& key) const {
  const auto entry = nodes_by_key_.find(key);
  return entry == nodes_by_key_.end() ? nullptr : entry->second;
}

std::string describe_nodes(const NodeList& nodes) {
  std::string text;
  for (const NodeMachine* node : nodes) text += fmt::format(" {:.8}", node->identity.id.to_hex());
  return text;
}

std::vector<const sim::Host*> list_hosts(const NodeList& nodes) {
  std::vector<const sim::Host*> hosts;
  for (const NodeMachine* node : nodes) hosts.push_back(&node->host);
  return hosts;
}

}  // namespace larkspur::simulator
