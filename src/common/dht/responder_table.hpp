#pragma once

#include <map>
#include <vector>

#include "common/dht/record_index.hpp"
#include "common/rpc/network_context.hpp"

namespace larkspur::dht {

// Chooses the nodes that a client asks about a section, regardless of the target's nearest cached
// nodes, which could be colluders that confirm each other. It keeps them for later lookups, which
// saves dials, and now and then replaces the oldest.
class ResponderTable {
 public:
  // `cache` outlives this object.
  ResponderTable(NetworkContext context, const RecordIndex& cache)
      : context_(context), cache_(cache) {}

  // Returns members of the section of `target`, or nodes of other sections that can name some.
  // Returns nothing if only the bootstrap nodes can.
  std::vector<RecordPtr> select_nodes(Position target);
  // Keeps a member that has answered. One that another member named only completes a pair.
  void add_responder(const RecordPtr& record, bool is_independent);
  // Replaces the responders of the section of `target`. Later ones are drawn from `seeds`, instead
  // of being named by the bootstrap nodes.
  void set_seeds(Position target, std::vector<RecordPtr> seeds);
  void erase_responder(const NodeId& id);

 private:
  AddressRange get_section(Position position) const;
  // Adds random cached nodes of `range` until `nodes` has `count`.
  void add_random_nodes(std::vector<RecordPtr>& nodes, size_t count, AddressRange range);

  NetworkContext context_;
  const RecordIndex& cache_;
  std::map<AddressRange, std::vector<RecordPtr>> responders_by_section_;  // Oldest first.
  std::map<AddressRange, std::vector<RecordPtr>> seeds_by_section_;
};

}  // namespace larkspur::dht
