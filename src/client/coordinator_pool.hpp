#pragma once

#include <map>
#include <unordered_map>

#include "client/group_view.hpp"
#include "client/peer_selector.hpp"

namespace larkspur::client {

// Lists the nodes that could coordinate a chunk: its holders, and connected nodes of its section.
// Such an outsider costs the network one more copy, and saves the client a dial.
class CoordinatorPool {
 public:
  explicit CoordinatorPool(const NetworkContext& context) : context_(context) {}

  // Adds a node that has just coordinated a request.
  void add_node(const RecordPtr& node) { nodes_[node->id.get_prefix()] = node; }
  // Records what a node claims. 0 stands for an unknown rate.
  void set_send_rate(const NodeId& id, uint32_t kib_per_second) {
    send_rates_[id] = kib_per_second * kKiB;
  }
  // Both list no outsider if the view has no member.
  std::vector<PeerSelector::Choice> list_choices(const GroupView& view);
  // Adds the standbys, and the time that each node's uplink needs for the members' copies.
  std::vector<PeerSelector::Choice> list_transfer_choices(const GroupView& view);

 private:
  std::vector<RecordPtr> sample_outsiders(const ChunkAddress& address);

  NetworkContext context_;
  std::map<uint64_t, RecordPtr> nodes_;  // By the prefix of the id, which begins with the section.
  std::unordered_map<NodeId, uint64_t> send_rates_;  // In bytes per second.
};

}  // namespace larkspur::client
