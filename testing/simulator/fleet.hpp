#pragma once

#include <deque>

#include "testing/simulator/client_machine.hpp"
#include "testing/simulator/node_machine.hpp"
#include "testing/simulator/payment_observer.hpp"

namespace larkspur::simulator {

struct FleetOptions {
  sim::WorldOptions world;
  size_t dialable_count = 20;
  // In turn: dropped, rejected, behind stateful NAT, and with a wrong advertised address. A third
  // of them defeat hole punches.
  size_t undialable_count = 0;
  size_t client_count = 2;
  // The link of every node. By default each one draws a home link.
  std::optional<sim::Link> node_link;
};

using NodeList = std::vector<NodeMachine*>;
using NodePredicate = std::function<bool(const NodeMachine&)>;

// The observed machines of one Cluster: a running ledger, running and funded clients, and
// registered nodes that are not started yet.
class Fleet {
 public:
  explicit Fleet(const FleetOptions& options);

  // Both require a running ledger, and run the world until it has answered.
  NodeList add_nodes(size_t dialable_count, size_t undialable_count = 0);
  ClientMachine& add_client(sim::Link link);

  // Loses the packets from `side` to all other hosts and, unless `is_one_way`, the reverse ones.
  void start_partition(const std::vector<const sim::Host*>& side, bool is_one_way = false);
  void heal_partition() { world.get_network().set_partition({}); }

  // Returns the nodes that satisfy `predicate`, in the order of their creation.
  NodeList list_nodes(const NodePredicate& predicate);
  NodeList list_bootstrap_nodes();
  bool has_responsive_bootstrap_node();
  // Returns `count` responsive nodes that satisfy `predicate`, or all if there are fewer, in random
  // order. The first bootstrap node is never drawn, so that faults leave a way to join.
  NodeList draw_responsive_nodes(size_t count,
                                 const NodePredicate& predicate = &NodeMachine::is_responsive);
  NodeMachine& draw_responsive_node() { return *draw_responsive_nodes(1).at(0); }
  // Returns null for the key of a client or the ledger.
  NodeMachine* find_node(const PublicKey& key) const;
  const NetworkParameters& get_parameters() const { return world.get_config().parameters; }
  Random& get_random() const { return world.get_random(); }

  sim::Cluster cluster;
  sim::World& world = cluster.world;
  PaymentObserver payment_observer;
  // The nodes that have been undialable since their creation.
  NodeIdSet undialable_ids;
  std::deque<NodeMachine> nodes;
  std::deque<ClientMachine> clients;

 private:
  std::optional<sim::Link> node_link_;
  std::map<PublicKey, NodeMachine*> nodes_by_key_;
};

// Returns the short node ids, each after a space.
std::string describe_nodes(const NodeList& nodes);
std::vector<const sim::Host*> list_hosts(const NodeList& nodes);

}  // namespace larkspur::simulator
