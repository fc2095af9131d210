#pragma once

#include <map>

#include "common/core/task_scope.hpp"
#include "common/dht/group_finder.hpp"
#include "common/dht/record_index.hpp"

namespace larkspur::chunk_transfer {

// Keeps the node lists of the sections that a client uses often, so that it can rank an address
// without a lookup. A list is the union of those of two independent responders.
class SectionLists {
 public:
  SectionLists(const NetworkContext& context, GroupFinder& finder)
      : context_(context), finder_(finder), loads_(context.loop) {}

  // Returns the members and standbys of `target` by its section's list, nearest first, or nothing
  // without a current list. Repeated calls load or renew that list in the background.
  std::vector<RecordPtr> rank_holders(Position target);
  // Corrects the list so that it ranks `target` as a lookup did. Repeated corrections renew it.
  void apply_lookup(Position target, const std::vector<RecordPtr>& holders);

 private:
  struct Section {
    dht::RecordIndex nodes;
    TimePoint expiry_time;
    // The calls since `miss_start_time` for which the list was absent, old or wrong.
    size_t miss_count = 0;
    TimePoint miss_start_time;
    TimePoint next_load_time;
  };

  Section& get_section(Position target);
  std::vector<RecordPtr> rank_section(const Section& section, Position target) const;
  void record_miss(Section& section, Position target);
  Task<> load_list(Section& section, Position target);
  // Frees the expired lists, and returns the number of records in the others.
  size_t prune_lists();

  NetworkContext context_;
  GroupFinder& finder_;
  std::map<AddressRange, Section> sections_;
  TaskScope loads_;
};

}  // namespace larkspur::chunk_transfer
