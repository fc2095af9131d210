#pragma once

#include <map>

#include "client/chunk_transfer/group_view.hpp"
#include "client/chunk_transfer/peer_selector.hpp"

namespace larkspur::chunk_transfer {

// Lists the nodes that could collect the quotes of a chunk: its members, and connected nodes of its
// section. Such an outsider saves the client a dial.
class CoordinatorPool {
 public:
  explicit CoordinatorPool(const NetworkContext& context) : context_(context) {}

  // Adds a node that has just coordinated a request.
  void add_node(const RecordPtr& node) { nodes_[node->id.get_prefix()] = node; }
  // Lists no outsider if the view has no member.
  std::vector<PeerSelector::Choice> list_choices(const GroupView& view);

 private:
  std::vector<RecordPtr> sample_outsiders(const ChunkAddress& address);

  NetworkContext context_;
  std::map<uint64_t, RecordPtr> nodes_;  // By the prefix of the id, which begins with the section.
};

}  // namespace larkspur::chunk_transfer
