#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "common/protocol/chunk_store.hpp"
#include "common/protocol/state_store.hpp"
#include "common/rpc/network_file_exchange.hpp"
#include "ledger/log/log_store.hpp"
#include "node/membership/router.hpp"
#include "node/services/node_status.hpp"
#include "node/services/replicator.hpp"

namespace larkspur {

struct NodeOptions {
  RouterOptions routing;
  ReplicatorOptions replication;
  uint64_t uplink_bytes_per_second = 0;  // As configured or measured; 0 if unknown.
  // The volunteer has limited the traffic, so the node does not attract chunks that it does not
  // hold.
  bool is_metered = false;
  std::string contact{};  // Only the ledger learns it.
  NetworkUpdateHandler on_network_update{};
};

// A storage node. From its construction until its destruction it takes part in the network and is
// the handler of `context.transport`, whose key is that of `identity`.
class Node {
 public:
  // The stores must outlive the Node.
  Node(NetworkContext context, NodeIdentity identity, ChunkStore& chunk_store,
       StateStore& state_store, ledger_log::LogStore& log_store, NodeOptions options);
  ~Node();

  NodeStatus get_status();
  // Returns the routing table.
  std::vector<RecordPtr> list_peers() const;
  Membership& get_membership();
  Replicator& get_replicator();

  // These forward to the Router.
  AddressRange get_sibling_range() const;
  void set_advertised_endpoint(std::optional<Endpoint> endpoint);
  void recheck_reachability();
  Task<> announce_shutdown();

  // These forward to the Replicator.
  void start_leaving();
  void cancel_leaving();

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace larkspur
